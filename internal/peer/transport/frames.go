package transport

import (
	"encoding/binary"
	"math/bits"

	"github.com/tollgate-relay/tollgate/internal/peer/erasure"
)

// A sealed packet holds one frame, whose first byte is its kind.
const (
	frameMessages byte = iota // whole control messages; with none, a ping
	frameShard                // a share of a message too large for one packet
	frameProbe                // asks what a bulk message still lacks
	frameReport               // answers shards and probes
)

const (
	messageHeaderSize = 3
	maxWholeMessage   = maxFrameSize - 1 - messageHeaderSize
)

func appendMessage(frame []byte, ch Channel, msg []byte) []byte {
	frame = append(frame, byte(ch))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(msg)))
	return append(frame, msg...)
}

func cutMessage(body []byte) (ch Channel, msg, rest []byte, ok bool) {
	if len(body) < messageHeaderSize {
		return 0, nil, nil, false
	}
	end := messageHeaderSize + int(binary.BigEndian.Uint16(body[1:]))
	if ch = Channel(body[0]); ch >= channelCount || end > len(body) {
		return 0, nil, nil, false
	}
	return ch, body[messageHeaderSize:end], body[end:], true
}

// stamp is a time in microseconds on the sender's clock. It wraps, so only differences matter.
type stamp uint32

// envelope describes a sharded message. Every shard repeats it, so any may arrive first.
type envelope struct {
	channel Channel
	id      uint32
	size    int
}

// shardID names a shard. Indexes from erasure.MaxShards up are parity rows.
type shardID struct{ block, index uint8 }

func parityShard(block, row int) shardID {
	return shardID{uint8(block), uint8(erasure.MaxShards + row%erasure.MaxShards)}
}

func (s shardID) parityRow() (row int, ok bool) {
	return int(s.index) - erasure.MaxShards, s.index >= erasure.MaxShards
}

const shardHeaderSize = 16

// shardHeader begins a shard frame, and is all of a probe frame, where index counts rounds of repair.
type shardHeader struct {
	kind byte
	envelope
	shardID
	sent stamp
}

func (h shardHeader) append(dst []byte) []byte {
	dst = append(dst, h.kind, byte(h.channel), h.block, h.index)
	dst = binary.BigEndian.AppendUint32(dst, h.id)
	dst = binary.BigEndian.AppendUint32(dst, uint32(h.size))
	return binary.BigEndian.AppendUint32(dst, uint32(h.sent))
}

func parseShard(frame []byte) (h shardHeader, shard []byte, ok bool) {
	if len(frame) < shardHeaderSize {
		return h, nil, false
	}
	h = shardHeader{
		kind:     frame[0],
		shardID:  shardID{frame[2], frame[3]},
		envelope: envelope{Channel(frame[1]), binary.BigEndian.Uint32(frame[4:]), int(binary.BigEndian.Uint32(frame[8:]))},
		sent:     stamp(binary.BigEndian.Uint32(frame[12:])),
	}
	shard = frame[shardHeaderSize:]
	if h.channel >= channelCount || h.size < 0 || h.size > MaxMessageSize {
		return h, nil, false
	}
	if h.kind == frameProbe {
		return h, nil, len(shard) == 0
	}
	l := layoutOf(h.size)
	return h, shard, h.kind == frameShard && len(shard) == l.shardSize && l.has(h.shardID)
}

// shardSet is a set of one block's data shards.
type shardSet [erasure.MaxShards / 64]uint64

func (s *shardSet) add(i int)      { s[i/64] |= 1 << (i % 64) }
func (s *shardSet) has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }
func (s *shardSet) count() int     { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// gap names data shards that would complete a block.
type gap struct {
	block  uint8
	shards shardSet
}

// tally is a receiver's running totals for a peer's bulk lane. They wrap.
type tally struct {
	sent     uint32 // the highest packet counter seen
	received uint32
	bytes    uint32
	busy     uint32 // microseconds between shards of one message
}

// progress is what a report says about a message.
type progress uint8

const (
	arriving progress = iota // nothing yet: the report is sent for its tally
	lacking                  // the answer to a probe; with no gaps, the receiver has no room for now
	complete
)

const (
	reportHeaderSize = 27
	gapSize          = 17
	maxGaps          = (maxFrameSize - reportHeaderSize) / gapSize
)

type report struct {
	progress progress
	round    uint8
	id       uint32
	echo     stamp // of the packet that prompted the report
	tally    tally
	gaps     []gap
}

func (r report) append(dst []byte) []byte {
	dst = append(dst, frameReport, byte(r.progress), r.round)
	for _, word := range [...]uint32{r.id, uint32(r.echo), r.tally.sent, r.tally.received, r.tally.bytes, r.tally.busy} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	for _, g := range r.gaps {
		dst = append(dst, g.block)
		dst = binary.BigEndian.AppendUint64(dst, g.shards[0])
		dst = binary.BigEndian.AppendUint64(dst, g.shards[1])
	}
	return dst
}

func parseReport(frame []byte) (report, bool) {
	if len(frame) < reportHeaderSize || frame[0] != frameReport || (len(frame)-reportHeaderSize)%gapSize != 0 {
		return report{}, false
	}
	word := func(i int) uint32 { return binary.BigEndian.Uint32(frame[3+4*i:]) }
	r := report{
		progress: progress(frame[1]), round: frame[2], id: word(0), echo: stamp(word(1)),
		tally: tally{sent: word(2), received: word(3), bytes: word(4), busy: word(5)},
	}
	for rest := frame[reportHeaderSize:]; len(rest) > 0; rest = rest[gapSize:] {
		r.gaps = append(r.gaps, gap{rest[0], shardSet{binary.BigEndian.Uint64(rest[1:]), binary.BigEndian.Uint64(rest[9:])}})
	}
	return r, r.progress <= complete
}
