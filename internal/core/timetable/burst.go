package timetable

import "time"

const (
	// A quiet auction replicates two bids in burstWindow, and a burst at least burstBids.
	burstWindow = 100 * time.Millisecond
	burstBids   = 7
	// BurstPause is how long background work should yield at each sign of a burst.
	BurstPause = 3 * burstWindow
)

// Burst tells a burst from the rate of replicated bids, since one may come anywhere in a slot.
type Burst struct {
	since time.Duration
	bids  int
}

// Count notes a bid at a monotonic time, and reports whether it shows that a burst is on.
func (b *Burst) Count(now time.Duration) bool {
	if now-b.since > burstWindow {
		b.since, b.bids = now, 0
	}
	b.bids++
	return b.bids == burstBids
}
