package admission

import (
	"slices"
	"time"
)

// A launch's cost is the time for which it has the network to itself. It goes by the delay: how much later
// than the links explain the region's launches are stored. A queue at any link, core or disk shows there.
const (
	// fixedBytes is what a launch's hops and syncs add to its delay, and launchBytes what its messages and checks cost, in bytes of payload.
	fixedBytes, launchBytes = 400_000, 100_000
	// usualDelay is expected of a megabyte until one has been timed, and again after delayMemory.
	usualDelay, delayMemory = 20 * time.Millisecond, time.Minute
	// Nothing that fewer launches could cure makes a byte cost more than slowestByte.
	slowestByte = 700 * time.Nanosecond
	// A delay has stages that overlap, and costPercent covers the slowest.
	costPercent = 90
	// The network's backlog counts as a delay, since a region may have launched little and heard nothing. A few starved holders can cause usualBacklog.
	usualBacklog = 400 * time.Millisecond
	// A burst's own queue makes no bid heavy, so that goes by the least delay of baseMemory. A hopeless one cuts that short.
	baseMemory, hopeless = 12 * time.Second, 400 * time.Millisecond
	// Spare copies cost too much once copies are delayed, on average, by crowdedDelay more than slowByte for each byte. They then stop for
	// crowdedMemory, which outlasts the quiet before the next burst, since a holder that came and went would need every piece anew.
	crowdedDelay, crowdedMemory = 25 * time.Millisecond, 15 * time.Second
)

// timings are the latest, newest first. The least counts, since a queue delays them all and a stall does not.
type timings [3]time.Duration

func (t *timings) add(timing time.Duration, afresh bool) {
	if *t = (timings{timing, t[0], t[1]}); afresh {
		*t = timings{timing, timing, timing}
	}
}

// delays has the timings of a region's launches, scaled to a megabyte.
type delays struct {
	// The last was at timedAt. Those that are carried count an upload for no more than its copies, so that no builder's own slowness makes bids heavy.
	recent, carried timings
	timedAt         time.Duration
	// base is the least carried one that has counted since baseAt.
	base, baseAt time.Duration
	// heard is a better-placed region's, which launches more and so knows more, unless a launch from here has just been far quicker.
	heard, heardAt time.Duration
	// excess is the average that crowdedDelay limits.
	excess, crowdedUntil time.Duration
	// usualBytes is what the latest launches sent.
	usualBytes int
	// A launch of largest bytes has been timed, and the last of over half as many was at triedAt.
	largest int
	triedAt time.Duration
}

func scaled(d time.Duration, from, to int) time.Duration {
	return time.Duration(float64(d) * float64(fixedBytes+to) / float64(fixedBytes+from))
}

// add times a launch. A builder can be slow by itself, so a megabyte's upload counts for uploadHold at most.
func (d *delays) add(now, upload, copies time.Duration, bytes int) {
	usual := time.Duration(bytes) * slowByte // a small bid that is very late has met a fault, which is what spares are for
	if d.excess += (min(copies-usual, 3*crowdedDelay, 8*usual) - d.excess) / 16; d.excess > crowdedDelay {
		d.crowdedUntil = now + crowdedMemory
	}
	upload, copies = min(scaled(upload, bytes, 1e6), uploadHold), scaled(max(copies, 0), bytes, 1e6)
	fresh := bytes > 2*d.tried(now) || !d.known(now) // the others say little of this one
	d.recent.add(upload+copies, fresh)
	d.carried.add(min(upload, copies)+copies, fresh)
	d.timedAt = now
	if least := slices.Min(d.carried[:]); fresh || least <= d.base || now > d.baseAt+baseMemory || scaled(least, 1e6, bytes) > hopeless {
		d.base, d.baseAt = least, now
	}
	if 2*bytes >= d.largest || now >= d.triedAt+delayMemory {
		d.largest, d.triedAt = max(bytes, d.largest*oneIf(now < d.triedAt+delayMemory)), now
	}
}

// tried returns the size up to which the timings hold.
func (d *delays) tried(now time.Duration) int {
	return max(2*d.largest*oneIf(now < d.triedAt+delayMemory), fixedBytes)
}

// delay returns what to expect for a launch of some size.
func (fs *flights) delay(now time.Duration, bytes int) time.Duration {
	belied := now < fs.timedAt+wordLife && fs.heard >= fs.recent[0]+farSlower+fs.Peers.Backlog()
	return scaled(max(fs.timed(now), fs.heard*time.Duration(oneIf(now < fs.heardAt+wordLife && !belied))), 1e6, bytes)
}

func (d *delays) known(now time.Duration) bool {
	return d.timedAt != 0 && now < d.timedAt+delayMemory
}

func (d *delays) timed(now time.Duration) time.Duration {
	if !d.known(now) {
		return usualDelay
	}
	return slices.Min(d.recent[:])
}

// onTheWire returns the least that the interface's stated rate allows, which is half of what replication expects. That is known before any timing.
func (fs *flights) onTheWire(bytes int) time.Duration {
	return min(fs.transferTime(bytes)/2, longestFlight)
}

func (fs *flights) cost(bytes int) time.Duration {
	backlog := scaled(fs.Peers.Backlog()-usualBacklog, max(fs.usualBytes, unknownBytes), bytes)
	return fs.costAt(max(fs.delay(fs.Now, bytes), backlog), bytes)
}

func (fs *flights) costAt(delay time.Duration, bytes int) time.Duration {
	return max(min(delay*costPercent/100, time.Duration(launchBytes/2+bytes)*slowestByte, longestFlight), fs.onTheWire(bytes))
}

// untimed reports whether only small launches have been timed, which say little of large ones.
func (fs *flights) untimed() bool { return fs.tried(fs.Now) < 3*fixedBytes/2 }

// tooHeavy reports whether a launch would cost more than the window's slack, even with no queue.
func (fs *flights) tooHeavy(bytes int) bool {
	return fs.costAt(scaled(fs.base, 1e6, bytes)*time.Duration(oneIf(!fs.untimed())), bytes) > slack
}
