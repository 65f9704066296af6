package admission

import "time"

// Further copies cost too much once bids are delayed, on average, by queueingDelay more than byteDelay for each byte.
// Dropping them adds about as much to the floor. See journal/sooner-dates.md.
const queueingDelay, byteDelay = 25 * time.Millisecond, 25 * time.Nanosecond

// crowdedMemory outlasts the quiet before the next slot's burst.
const crowdedMemory = 15 * time.Second

// room judges whether a region can afford more copies than a bid needs. It is slow to say yes again, since a holder that came and went would need every piece anew.
type room struct{ meanDelay, noneUntil time.Duration }

func (r *room) note(now, delay time.Duration, bytes int) {
	// A small bid that is very late has met a fault, which is what spares are for.
	usual := time.Duration(bytes) * byteDelay
	if r.meanDelay += (min(delay-usual, 3*queueingDelay, 8*usual) - r.meanDelay) / 16; r.meanDelay > queueingDelay {
		r.fill(now)
	}
}

func (r *room) fill(now time.Duration) { r.noneUntil = now + crowdedMemory }
