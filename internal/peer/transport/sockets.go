package transport

import (
	"errors"
	"io"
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

// sockets has, on one port, a socket that reads each class and one that writes it. Where a port cannot be split they are all the same.
type sockets struct {
	conns   [classCount]*net.UDPConn
	writers [classCount]*udp.Writer
	opened  []io.Closer
}

// packetWriter is a udp.Writer, or a test's link.
type packetWriter interface {
	Write(runs ...udp.Run) (refused int)
}

// socketOptions are for both of a class's sockets, since the kernel may ask either whether to coalesce.
var socketOptions = [classCount]func(*net.UDPConn){
	controlClass: udp.Prioritize,
	bulkClass: func(conn *net.UDPConn) {
		udp.Coalesce(conn)
		_ = conn.SetWriteBuffer(bulkSendBuffer) // a larger one works too
	},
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
		udp.Coalesce(control)
		return sockets{
			[classCount]*net.UDPConn{control, control}, [classCount]*udp.Writer{udp.NewWriter(control), udp.NewWriter(control)}, []io.Closer{control},
		}, nil
	}
	s := sockets{conns: [classCount]*net.UDPConn{controlClass: control, bulkClass: bulk}, opened: []io.Closer{control, bulk}}
	udp.Observe(control)
	for class, setOptions := range socketOptions {
		setOptions(s.conns[class])
		writer, outlet, err := udp.NewOutlet(control, setOptions)
		if err != nil {
			return sockets{}, errors.Join(err, s.close())
		}
		s.writers[class], s.opened = writer, append(s.opened, outlet)
	}
	return s, nil
}

func (s *sockets) split() bool { return s.conns[controlClass] != s.conns[bulkClass] }

func (s *sockets) close() (err error) {
	for _, socket := range s.opened {
		err = errors.Join(err, socket.Close())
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
	if _, err := t.sockets.conns[controlClass].WriteToUDP(packet, addr); err != nil {
		t.counters.sendErrors.Add(1)
	}
}
