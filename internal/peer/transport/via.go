package transport

import (
	"bytes"
	"math/rand/v2"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// SendVia is SendBulk by way of a given relay, for a message that may be small.
func (t *Transport) SendVia(hop, to roster.RelayID, ch Channel, parts [][]byte, urgency Urgency) {
	if size := newSource(ch, parts, 0).size; size+labelSize > MaxControlSize {
		t.SendBulk(hop, forwardChannel, append([][]byte{label{t.self.id, to, ch, manner(urgency)}.append(nil)}, parts...), urgency)
	} else {
		t.SendUrgent(hop, forwardChannel, append(label{t.self.id, to, ch, urgentControl}.append(nil), bytes.Join(parts, nil)...))
	}
}

// SomeHop draws a relay that might pass a message on to a peer: one of this region if near is set and there is any.
func (t *Transport) SomeHop(to roster.RelayID, near bool) (hop roster.RelayID, found bool) {
	var all, nearby []roster.RelayID
	for _, p := range *t.peers.Load() {
		if p.ID != to && p.current() != nil && !p.repairOnly.Load() {
			if all = append(all, p.ID); !p.far {
				nearby = append(nearby, p.ID)
			}
		}
	}
	if near && len(nearby) > 0 {
		all = nearby
	}
	if len(all) == 0 {
		return 0, false
	}
	return all[rand.IntN(len(all))], true //nolint:gosec // only spreads the tries
}
