package transport

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The protocol finds the way round a cut link, and routes its own messages. All
// else follows its table of next hops here: payloads, repair, calls, and the reports on them.

// HopLife is how long a next hop is used after it was last given. The protocol repeats them in every round.
const HopLife = 250 * time.Millisecond

// nextHop is the relay through which a peer is reached.
type nextHop struct {
	id    roster.RelayID
	until time.Time
}

// SetHops sends what is for each of some peers through another, for a short while.
func (t *Transport) SetHops(hops map[roster.RelayID]roster.RelayID) {
	until := time.Now().Add(HopLife)
	for to, hop := range hops {
		if p := t.peer(to); p != nil {
			p.hop.Store(&nextHop{hop, until})
		}
	}
}

// label precedes a message on forwardChannel.
type label struct {
	from, to roster.RelayID
	channel  Channel
	manner   manner
}

// manner is how a message was sent, so that the hop can send it on alike: as bulk of an urgency, or as control.
type manner uint8

const (
	plainControl = manner(Background) + 1 + iota
	urgentControl

	labelSize = 6
)

func (l label) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(l.from))
	dst = binary.BigEndian.AppendUint16(dst, uint16(l.to))
	return append(dst, byte(l.channel), byte(l.manner))
}

// detour returns the next hop to a peer and the label for it, or nil if the message should go directly.
func (t *Transport) detour(to roster.RelayID, ch Channel, how manner) (hop roster.RelayID, header []byte) {
	p := t.peer(to)
	if p == nil || ch == Protocol || ch == forwardChannel {
		return to, nil
	}
	if next := p.hop.Load(); next != nil && time.Now().Before(next.until) {
		return next.id, label{t.self.id, to, ch, how}.append(nil)
	}
	return to, nil
}

// receiveForwarded takes a message that is for this relay, and passes on one that came straight from its sender.
func (t *Transport) receiveForwarded(hop roster.RelayID, msg []byte) {
	if len(msg) < labelSize {
		return
	}
	l := label{roster.RelayID(binary.BigEndian.Uint16(msg)), roster.RelayID(binary.BigEndian.Uint16(msg[2:])), Channel(msg[4]), manner(msg[5])}
	switch from := t.peer(l.from); {
	case from == nil || l.channel >= forwardChannel:
	case l.to == t.self.id:
		t.handle(from, l.channel, msg[labelSize:])
	case l.from != hop:
	case l.manner < plainControl:
		t.sendBulk(l.to, forwardChannel, [][]byte{msg}, newErrand(context.Background(), l.channel, Urgency(l.manner), nil))
	default:
		t.send(l.to, forwardChannel, msg, l.manner == urgentControl)
	}
}
