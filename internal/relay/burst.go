package relay

import "time"

const (
	// A quiet auction replicates two bids in this long, and a burst a dozen.
	burstWindow = 100 * time.Millisecond
	burstBids   = 7
)

// burstDetector tells a burst from the rate of replicated bids, since it may come
// anywhere in a slot. It is used under the driver's lock.
type burstDetector struct {
	since time.Duration
	bids  int
}

// count notes a bid, and reports whether it shows that a burst is on.
func (b *burstDetector) count(now time.Duration) bool {
	if now-b.since > burstWindow {
		b.since, b.bids = now, 0
	}
	b.bids++
	return b.bids == burstBids
}
