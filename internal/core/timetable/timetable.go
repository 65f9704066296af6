// Package timetable says when a relay's background work may run: after an auction has
// closed, after the retention period, and away from the peak of bidding. Times count from genesis.
package timetable

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// liveSlots are the newest slots, whose blocks may yet be delivered. Retention counts from before them.
const liveSlots = 3

// Settling is how long after a slot has closed its last bids may take to reach the disks.
const Settling = 4 * time.Second

// Timetable is one chain's. A Retention of zero keeps every bid.
type Timetable struct {
	SlotDuration, Retention time.Duration
	Retimings               auction.Retimings
}

func (t Timetable) cadence() auction.Cadence { return t.Retimings.After(t.SlotDuration) }

// slotsIn counts by the shortest, so that what is kept for a period is never deleted early.
func (t Timetable) slotsIn(period time.Duration) auction.Slot {
	return auction.Slot(max(period, 0) / t.cadence().Shortest())
}

func (t Timetable) slotAt(now time.Duration) auction.Slot { return t.cadence().SlotAt(now) }

func (t Timetable) lengthAt(now time.Duration) time.Duration {
	return t.cadence().LengthOf(t.slotAt(now))
}

// LastClosed returns the last slot for which no more bids or blocks are taken, in any fork.
func (t Timetable) LastClosed(now time.Duration) auction.Slot {
	return t.slotAt(now - t.lengthAt(now)/3)
}

// SettledBelow returns the slot before which no bid is acknowledged any more, so that those slots can be recorded.
// Newest is the last that has gone on sale, so that a clock far ahead cannot end an auction.
func (t Timetable) SettledBelow(now time.Duration, newest auction.Slot) auction.Slot {
	return min(t.LastClosed(now-Settling)+1, newest)
}

// KeepFrom returns the first slot that retention keeps. Newest must be one that the
// chain has reached, so that a clock far ahead cannot delete bids early.
func (t Timetable) KeepFrom(newest auction.Slot) auction.Slot {
	if t.Retention == 0 {
		return 0
	}
	return newest - min(newest, t.slotsIn(t.Retention)+liveSlots)
}

// IsLive reports whether a slot is too recent for any retention to delete.
func IsLive(slot, newest auction.Slot) bool { return slot >= newest-min(newest, liveSlots) }

// SlotsBeyond returns by how many slots a period outlasts retention.
func (t Timetable) SlotsBeyond(period time.Duration) auction.Slot {
	return t.slotsIn(period - t.Retention)
}

// UntilLull returns what is left of the time around a slot's start, when bids peak and the proposer calls.
func (t Timetable) UntilLull(now time.Duration) time.Duration {
	margin := min(time.Second, t.lengthAt(now)/6)
	peak := t.startOf(t.slotAt(now + margin))
	if left := peak + margin - now; left > 0 && left <= 2*margin {
		return left
	}
	return 0
}
