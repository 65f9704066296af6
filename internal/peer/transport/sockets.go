package transport

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"

	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// bulkSendBuffer is small, so that bulk waits in our queue and not in the network
	// interface's, where control packets would wait behind it.
	bulkSendBuffer    = 128 << 10
	wantReceiveBuffer = 4 << 20
)

// sockets is a socket for each class, on one port. Where a port cannot be split they are the same.
type sockets [classCount]*net.UDPConn

// packetWriter is a udp.Writer, or a test's link.
type packetWriter interface {
	Write(runs ...udp.Run) (refused int)
}

func openSockets(address string, log *slog.Logger) (sockets, error) {
	control, err := udp.Listen(address)
	if err != nil {
		return sockets{}, err
	}
	if size := udp.ReceiveBuffer(control); size > 0 && size < wantReceiveBuffer {
		log.Warn("the UDP receive buffer is small, so payloads may need repairs: raise net.core.rmem_max",
			"bytes", size, "recommended", wantReceiveBuffer)
	}
	bulk, err := udp.Split(control, byte(packetBulk))
	if err != nil {
		log.Info("control and bulk packets share one socket", "reason", err)
		bulk = control
	} else {
		udp.Prioritize(control)
		_ = bulk.SetWriteBuffer(bulkSendBuffer) // a larger one works too
	}
	udp.Coalesce(bulk)
	return sockets{controlClass: control, bulkClass: bulk}, nil
}

func (s sockets) split() bool { return s[controlClass] != s[bulkClass] }

func (s sockets) close() error {
	err := s[controlClass].Close()
	if s.split() {
		err = errors.Join(err, s[bulkClass].Close())
	}
	return err
}

// resolve finds the peer's address. A host name is looked up in the background.
func (t *Transport) resolve(p *peer) {
	if literal, err := netip.ParseAddrPort(p.Address); err == nil {
		p.addr.Store(net.UDPAddrFromAddrPort(literal))
		return
	}
	if p.resolving.Swap(true) {
		return
	}
	go func() {
		defer p.resolving.Store(false)
		addr, err := net.ResolveUDPAddr("udp", p.Address)
		if err != nil {
			t.complain(p, "cannot resolve the peer's address", "error", err)
			return
		}
		p.addr.Store(addr)
	}()
}

// beginPacket appends a header to dst. The caller appends a frame, then calls seal.
func (t *Transport) beginPacket(dst []byte, p *peer, s *session, l class) []byte {
	return header{class: l, counter: p.counters[l].Add(1), from: t.self.id, sessionID: s.id}.append(dst)
}

// seal encrypts, in place, the packet that takes up buffer from start on.
func (s *session) seal(buffer []byte, start int) []byte {
	frame := start + headerSize
	return s.send.Seal(buffer[:frame], buffer[start:frame], buffer[frame:], nil)
}

// sendFrameNow sends one frame as control traffic, ahead of any queue.
func (t *Transport) sendFrameNow(p *peer, s *session, frame []byte) {
	packet := t.beginPacket(make([]byte, 0, len(frame)+sealOverhead), p, s, controlClass)
	t.writeNow(p, s.seal(append(packet, frame...), 0))
}

func (t *Transport) writeNow(p *peer, packet []byte) {
	addr := p.addr.Load()
	if addr == nil {
		return
	}
	t.counters.sent(p, len(packet))
	if _, err := t.sockets[controlClass].WriteToUDP(packet, addr); err != nil {
		t.counters.sendErrors.Add(1)
	}
}
