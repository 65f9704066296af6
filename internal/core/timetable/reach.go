package timetable

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// catchUp is how many times faster than the chain a Reach may move.
const catchUp = 2

// Reach follows the slot from which retention counts. Clocks and beacon nodes can name any slot, and a deletion
// cannot be undone. So it starts from a block, and never moves much faster than the monotonic clock.
type Reach struct {
	timetable Timetable
	// limit is the furthest that the chain may have got, as a time since genesis, at the monotonic instant at.
	limit, at time.Duration
}

// NewReach starts from the slot of a beacon node's head.
func (t Timetable) NewReach(head auction.Slot, now time.Duration) *Reach {
	return &Reach{timetable: t, limit: t.startOf(head + 1), at: now}
}

func (t Timetable) startOf(slot auction.Slot) time.Duration {
	return t.cadence().Start(slot)
}

// Follow returns as much of the newest auction's slot as can be believed. The wall time is this relay's, since genesis.
func (r *Reach) Follow(newest auction.Slot, wall, now time.Duration) auction.Slot {
	t := r.timetable
	claimed := min(newest, t.slotAt(wall)+1)
	// Time that passes without a claim is not saved up for a later leap.
	if room := t.startOf(claimed+1) - r.limit; room > 0 {
		r.limit += min(room, catchUp*(now-r.at))
	}
	r.at = now
	return min(claimed, t.slotAt(r.limit))
}
