package transport

import (
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// WireVersion is in every greeting, and never changes again: later versions are agreed inside the handshake.
const WireVersion = 6

// BasePacketSize is the largest UDP payload sent until a path is known to take more. It fits the usual tunnels: an MTU of
// 1,400 bytes over IPv4, and WireGuard's 1,420 over IPv6.
const BasePacketSize = 1372

// packetType is the first byte of a packet.
type packetType uint8

const (
	packetHello packetType = 1 + iota
	packetWelcome
	packetControl
	packetBulk
)

// class is one of the two streams of sealed packets. Each has its own counters and queues.
type class uint8

const (
	controlClass class = iota
	bulkClass
	classCount
)

const (
	headerSize   = 12
	tagSize      = 16
	sealOverhead = headerSize + tagSize
	maxFrameSize = BasePacketSize - sealOverhead
	counterMask  = 1<<56 - 1
)

// header begins a sealed packet. It is also the packet's nonce, which authenticates it.
type header struct {
	class     class
	counter   uint64
	from      roster.RelayID
	sessionID uint16
}

func (h header) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(packetControl+packetType(h.class))<<56|h.counter)
	dst = binary.BigEndian.AppendUint16(dst, uint16(h.from))
	return binary.BigEndian.AppendUint16(dst, h.sessionID)
}

func parseHeader(packet []byte) (header, bool) {
	if len(packet) <= sealOverhead || len(packet) > packetSizes[len(packetSizes)-1] {
		return header{}, false
	}
	h := header{
		class:     class(packetType(packet[0]) - packetControl),
		counter:   binary.BigEndian.Uint64(packet) & counterMask,
		from:      roster.RelayID(binary.BigEndian.Uint16(packet[8:])),
		sessionID: binary.BigEndian.Uint16(packet[10:]),
	}
	return h, h.class < classCount
}

const greetingHeaderSize = 6

// greeting is a hello or a welcome. Every wire version must keep its first four bytes, so that a
// mismatch can be named.
type greeting struct {
	kind    packetType
	version uint8
	from    roster.RelayID
	session uint16
	noise   []byte
}

func (g greeting) append(dst []byte) []byte {
	dst = append(dst, byte(g.kind), g.version)
	dst = binary.BigEndian.AppendUint16(dst, uint16(g.from))
	dst = binary.BigEndian.AppendUint16(dst, g.session)
	return append(dst, g.noise...)
}

func parseGreeting(packet []byte) (greeting, bool) {
	if len(packet) < greetingHeaderSize || len(packet) > BasePacketSize {
		return greeting{}, false
	}
	g := greeting{
		kind:    packetType(packet[0]),
		version: packet[1],
		from:    roster.RelayID(binary.BigEndian.Uint16(packet[2:])),
		session: binary.BigEndian.Uint16(packet[4:]),
		noise:   packet[greetingHeaderSize:],
	}
	return g, g.kind == packetHello || g.kind == packetWelcome
}
