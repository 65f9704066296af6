package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Spare copies cost too much once bids are delayed, on average, by queueingDelay more than byteDelay for each byte. See journal/spare-region.md.
const queueingDelay, byteDelay = 9 * time.Millisecond, 25 * time.Nanosecond

// room judges whether a region can afford spare copies. It is slow to say yes again, since a holder that came and went would need every piece anew.
type room struct{ meanDelay, scarceUntil, noneUntil time.Duration }

func (r *room) note(now, delay time.Duration, bytes int, large bool) {
	// A small bid that is very late has met a fault, which is what spares are for.
	usual := time.Duration(bytes) * byteDelay
	if r.meanDelay += (min(delay-usual, 3*queueingDelay, 8*usual) - r.meanDelay) / 16; r.meanDelay > queueingDelay {
		r.noneUntil = now + delayMemory
	}
	if large {
		r.scarceUntil = now + delayMemory
	}
}

func (r *room) at(now time.Duration) message.Room {
	switch {
	case now < r.noneUntil:
		return message.NoRoom
	case now < r.scarceUntil:
		return message.Scarce
	}
	return message.Ample
}
