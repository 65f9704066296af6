package admission

import (
	"math"
	"time"
)

const (
	// The window is windowBytes while bids are stored usualDelay later than the links explain, and twice that at half the delay.
	windowBytes, usualDelay = 1 << 19, 16 * time.Millisecond
	// With a whole window in flight, grants are windowGap apart.
	windowGap = 30 * time.Millisecond
	// The delay counts as leastDelay at least, since an idle network says little of what a busy one can take. Past
	// mostDelay it counts only while the cores are full. Otherwise the cause is a fault or slow syncs, which fewer bids do not cure.
	leastDelay, mostDelay, mostDelayWhenFull = usualDelay / 4, 2 * usualDelay, lostAfter
	// A quick bid shows room for at most bidsShown of its size, so small ones do not open the window to a burst of large ones.
	bidsShown = 3
	// A bid counts as in flight for lostFactor times the delay, and for lostAfter at least.
	lostFactor, lostAfter = 4, 1500 * time.Millisecond
	// usualLateness is how late a timer fires with cores to spare.
	// Later ones stretch the delay up to mostStretch.
	usualLateness, mostStretch = time.Millisecond, 400 * time.Millisecond
	// delayMemory outlasts the quiet between slots, each of which opens with payloads that no holder has.
	delayMemory = time.Minute
)

// gauge sizes a region's window by how much later than the links explain its bids are stored. A queue at any link, core or
// disk on their way shows there. That is counted from when a bid has left whole, so no builder can add to it by uploading slowly.
type gauge struct {
	delay, measuredAt time.Duration
	// lateness is that of this relay's timers, if the load is its cause.
	lateness time.Duration
	// A loss was noticed at suspectFrom. Bids that leave from then until suspectUntil show whether that was only a stall.
	suspectFrom, suspectUntil time.Duration
	// usualBytes is what the latest bids sent.
	usualBytes int
}

// measure takes a geometric mean, so that a stall is forgotten in as few bids as it took to notice.
func (g *gauge) measure(now, delay time.Duration, bytes int, coresFull bool) {
	least := min(max(usualDelay*windowBytes/time.Duration(bidsShown*(launchBytes+bytes)), leastDelay), usualDelay)
	most := mostDelay
	if coresFull {
		most = mostDelayWhenFull
	}
	g.delay, g.measuredAt = time.Duration(math.Sqrt(float64(g.delay)*float64(min(max(delay, least), most)))), now
}

// lost takes a bid that was never stored, while the cores were full, to be in a queue still. The next are then
// remembered for longer, unless this one may have been lost to one stall with all that were in flight.
func (g *gauge) lost(now, leftAt time.Duration) {
	switch {
	case g.flightLimit() > lostAfter || g.suspectFrom <= leftAt && leftAt < g.suspectUntil:
		g.delay, g.measuredAt = mostDelayWhenFull, now
	case leftAt >= g.suspectUntil:
		g.suspectFrom, g.suspectUntil = now, now+lostAfter
	}
}

func (g *gauge) update(now, lateness time.Duration) {
	g.lateness = lateness
	if now >= g.measuredAt+delayMemory {
		g.delay = usualDelay
	}
}

func (g *gauge) weigh(bytes int) { g.usualBytes += (bytes - g.usualBytes) / 4 }

// foreseen returns the delay to expect now.
func (g *gauge) foreseen() time.Duration { return g.stretch(g.delay) }

// stretch allows for cores that have filled since a delay was measured. Receipts tell of a burst only after a round trip, but late timers tell at once.
func (g *gauge) stretch(delay time.Duration) time.Duration {
	late := max(float64(g.lateness)/float64(usualLateness), 1)
	return max(delay, min(time.Duration(float64(delay)*late*late), mostStretch))
}

func windowAt(delay time.Duration) int { return int(windowBytes * usualDelay / delay) }

// gap returns the time between grants with so many bytes in flight. It grows with their square, so that
// one large bid holds the next back only a little, while a queue anywhere in the network soon stops them.
func gap(bytes int, delay time.Duration) time.Duration {
	windows := float64(bytes) / float64(windowAt(delay))
	return time.Duration(min(float64(windowGap)*windows*windows, float64(time.Hour)))
}

func (g *gauge) flightLimit() time.Duration { return max(lostFactor*g.delay, lostAfter) }
