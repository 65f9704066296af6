package admission

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// A bid is heavy if the network takes longer over its bytes than heavyAfter, which is more than the longest round trip.
	heavyAfter = 200 * time.Millisecond
	// A burst's own queue delays every launch for a while, so the quickest of each lightMemory counts. One that takes hopeless cuts that short.
	lightMemory, hopeless = 12 * time.Second, 2 * heavyAfter
	// Something other than its size explains the delay of a bid that has under alwaysLight.
	alwaysLight = int(heavyAfter / slowestByte)
	// Until a large launch has been timed an upload stands for its copies, of which an interface may have to carry four.
	// Above about 300 Mbit/s the stated rate is warning enough.
	slowUpload, slowByte = heavyAfter / 4, 25 * time.Nanosecond
	// uncheckedBytes is the most that may leave before a bid has passed any check. Other bids queue behind them.
	uncheckedBytes = 4 << 20
)

// scales has how many bytes the network may carry without the way, by the quickest large launch of the last two periods that had any.
type scales struct {
	light                  [2]int
	knownUntil, periodEnds time.Duration
	// hearsay is set if another region has timed them.
	hearsay bool
}

func (s *scales) known(now time.Duration) bool { return now < s.knownUntil }

func (s *scales) set(now time.Duration, light int) {
	*s = scales{light: [2]int{light, light}, knownUntil: now + delayMemory, hearsay: true}
}

func (s *scales) get(now time.Duration) int {
	if !s.known(now) {
		return math.MaxInt32
	}
	return max(slices.Max(s.light[:]), alwaysLight)
}

func (s *scales) timedHere(now time.Duration) int {
	return s.get(now) * oneIf(s.known(now) && !s.hearsay)
}

// weigh times a launch that has been stored. Its copies began with its upload, but a builder
// can be slow by itself, so that counts for no more than what followed.
func (fs *flights) weigh(f *flight) {
	s := &fs.scales
	if f.bytes <= alwaysLight {
		if f.delay < usualReceipt && s.get(fs.Now) < fs.largest { // the overload may be over, so large bids start afresh
			*s, fs.largest = scales{}, f.bytes
		}
		return
	}
	took := max(f.delay+min(f.shippedAt-f.launchedAt, f.delay), time.Millisecond)
	light := int(min(time.Duration(fixedBytes+f.bytes)*heavyAfter/took-fixedBytes, math.MaxInt32))
	if f.hadWay || !s.known(fs.Now) { // with the way, nothing else can have delayed it
		s.set(fs.Now, light)
	}
	if fs.Now >= s.periodEnds || took > hopeless {
		s.light, s.periodEnds = [2]int{s.light[1], light}, fs.Now+lightMemory
	}
	s.light[1], s.knownUntil, s.hearsay = max(s.light[1], light), fs.Now+delayMemory, false
}

// light returns the size above which a bid is heavy.
func (fs *flights) light() int {
	return min(fs.scales.get(fs.Now), int(min(unknownBytes*heavyAfter/max(fs.onTheWire(unknownBytes), 1), math.MaxInt32)))
}

// carrying returns the longest that the network should take over some bytes.
func (fs *flights) carrying(bytes int) time.Duration {
	return time.Duration(bytes) * heavyAfter / time.Duration(fs.light())
}

// unchecked returns how much of a bid may leave while it is uploaded. Every region may be sending as much at once, unless it has the way.
func unchecked(pace message.Pace) int {
	switch {
	case pace.Light == 0:
		return uncheckedBytes
	case pace.Untimed:
		return min(pace.Light/2, fixedBytes)
	}
	return min(pace.Light/2, uncheckedBytes)
}

// needsWay reports whether a launched bid has turned out to be heavy. It then ends as if it had had no grant, and waits for another.
func (a *Admission) needsWay(w *waiting, newBytes int) bool {
	bytes, pace := max(w.intake.weight, newBytes), w.pace
	return pace.Light != 0 && (bytes > pace.Light || pace.Untimed && bytes > fixedBytes && w.intake.took >= max(slowUpload, time.Duration(bytes)*slowByte))
}

// intake follows the bytes of an upload that its holders lack.
type intake struct {
	// weight is all of them so far, of which left have gone on.
	weight, left int
	// The first report was of firstWeight, at firstAt.
	firstWeight int
	firstAt     time.Duration
	// took leaves out the wait for the first bytes, if the rest show their rate.
	took time.Duration
}

func (i *intake) note(now, since time.Duration, left, kept int) {
	i.left += left
	if i.weight, i.took = i.left+kept, now-since; i.firstWeight == 0 {
		i.firstWeight, i.firstAt = i.weight, now
	} else if i.weight > i.firstWeight {
		i.took = min(i.took, (now-i.firstAt)*time.Duration(i.weight)/time.Duration(i.weight-i.firstWeight))
	}
}
