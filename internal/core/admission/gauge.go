package admission

import (
	"slices"
	"time"
)

const (
	// fixedBytes is what a launch's hops and syncs add to its delay, in bytes of payload.
	fixedBytes = 400_000
	// usualDelay is expected of a megabyte until one has been timed, and again after delayMemory.
	usualDelay, delayMemory = 20 * time.Millisecond, time.Minute
	// A megabyte's upload counts for slowestUpload at most, since its builder sets its speed.
	slowestUpload = uploadHold
	// A launch has gapPercent of its delay to itself. That covers its slowest stage, so a region's launches do not queue behind each other.
	gapPercent = 75
	// Small bids say little of large ones, unless a megabyte of those is uploaded in quickUpload.
	quickUpload = 60 * time.Millisecond
	// Nothing that fewer launches could cure makes a byte cost more than slowestByte, or twice that while the whole network is behind. longestGap leaves a waiting bid time for its turn.
	slowestByte, longestGap = 700 * time.Nanosecond, waitLimit * 2 / 3
)

// lateness is how much later than the links explain a launch was stored, scaled to a megabyte.
// A queue at any link, core or disk on its way shows there.
type lateness time.Duration

func latenessOf(delay time.Duration, bytes int) lateness {
	return lateness(float64(max(delay, 0)) * (fixedBytes + 1e6) / float64(fixedBytes+bytes))
}

// delay returns what to expect for a launch of some size.
func (l lateness) delay(bytes int) time.Duration {
	return time.Duration(float64(l) * float64(fixedBytes+bytes) / (fixedBytes + 1e6))
}

// gap returns how long after such a launch the next may follow.
func (l lateness) gap(bytes int) time.Duration { return l.gapUpTo(bytes, slowestByte) }

func (l lateness) gapUpTo(bytes int, eachByte time.Duration) time.Duration {
	return min(l.delay(bytes)*gapPercent/100, launchBytes*slowestByte+time.Duration(bytes)*eachByte, longestGap)
}

// latest has the last three of some timings.
type latest [3]lateness

// add forgets the others if they were of launches that say little of this one's size.
func (l *latest) add(timing lateness, untried bool) {
	if *l = (latest{l[1], l[2], timing}); untried {
		*l = latest{timing, timing, timing}
	}
}

// gauge has the lateness of a region's latest launches, in two parts: until each had left whole, and from then until it was stored.
type gauge struct {
	uploads, copies latest
	// knownUntil is when the copies' timings are too old.
	knownUntil time.Duration
	// usualBytes is what the latest bids sent.
	usualBytes int
	// A launch of largest bytes has been timed, and the last of over half as many was at triedAt.
	largest int
	triedAt time.Duration
}

func (g *gauge) timeUpload(now, took time.Duration, bytes int) {
	g.usualBytes += (bytes - g.usualBytes) / 4
	g.uploads.add(latenessOf(took, bytes), bytes > g.tried(now))
}

func (g *gauge) timeCopies(now, delay time.Duration, bytes int) {
	if now >= g.knownUntil {
		g.copies = latest{lateness(usualDelay), lateness(usualDelay), lateness(usualDelay)}
	}
	g.copies.add(latenessOf(delay, bytes), bytes > g.tried(now))
	g.knownUntil = now + delayMemory
	if 2*bytes >= g.largest || now >= g.triedAt+delayMemory {
		g.largest, g.triedAt = max(bytes, g.largest*oneIf(now < g.triedAt+delayMemory)), now
	}
}

// tried returns the size up to which the timings hold.
func (g *gauge) tried(now time.Duration) int {
	if now >= g.triedAt+delayMemory {
		return fixedBytes
	}
	return max(2*g.largest, fixedBytes)
}

// untried returns how long a launch has to itself if it is larger than that, unless it is stored sooner.
func (g *gauge) untried(now time.Duration, bytes int) time.Duration {
	if bytes <= g.tried(now) {
		return 0
	}
	if g.upload() < lateness(quickUpload) {
		bytes -= max(g.tried(now), unknownBytes)
	}
	return min(time.Duration(max(bytes, 0))*slowestByte, longestGap)
}

// upload goes by the quickest, so that one slow builder does not slow the others.
func (g *gauge) upload() lateness { return min(slices.Min(g.uploads[:]), lateness(slowestUpload)) }

// usual goes by the median of the copies, so that one lost packet leaves no hole among the launches.
func (g *gauge) usual(now time.Duration) lateness {
	if now >= g.knownUntil {
		return g.upload() + lateness(usualDelay)
	}
	sorted := g.copies
	slices.Sort(sorted[:])
	return g.upload() + sorted[1]
}
