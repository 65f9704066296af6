package relay

import "time"

const (
	// A quiet auction launches two bids in this long, and a burst a dozen.
	burstWindow   = 100 * time.Millisecond
	burstLaunches = 7
)

// burstDetector tells a burst from the rate of launches, since it may come
// anywhere in a slot. It is used under the driver's lock.
type burstDetector struct {
	since    time.Duration
	launches int
}

// launched counts a launch, and reports whether it shows that a burst is on.
func (b *burstDetector) launched(now time.Duration) bool {
	if now-b.since > burstWindow {
		b.since, b.launches = now, 0
	}
	b.launches++
	return b.launches == burstLaunches
}
