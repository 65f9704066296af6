package admission

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A launch that costs more than the window's slack is heavy. Any two launches share a holder, so a second would only make both late.
const (
	// A bid's size shows only once it is uploaded, so each is taken to be heavy for heavyMemory after one that was.
	heavyMemory = 400 * time.Millisecond
	// uncheckedBytes is the most that may leave before a bid has passed any check. Other bids queue behind them.
	uncheckedBytes = 4 << 20
	// Until a large launch has been timed an upload stands for its copies, of which an interface may have to carry four.
	// Above about 300 Mbit/s the stated rate is warning enough.
	slowUpload, slowByte = 50 * time.Millisecond, 25 * time.Nanosecond
)

// isHeavy reports whether launches go one at a time, in all the network.
func (s *scheduler) isHeavy() bool {
	for _, said := range s.rivals {
		if said.Heavy {
			return true
		}
	}
	return !s.Due(s.heavyUntil)
}

// compareAsks is the same order at every scheduler.
func compareAsks(a, b *message.Ask) int {
	return cmp.Or(cmp.Compare(a.Key.Slot, b.Key.Slot), oneIf(a.Urgent)-oneIf(b.Urgent), a.Rank.Compare(&b.Rank))
}

// extendRound notes that another region's urgent bid waits. Each region has one turn in a round, or the lowest of those bids would never go.
func (s *scheduler) extendRound() {
	if s.Now >= s.roundEnds {
		s.served = s.unstored(s.list) > 0
	}
	s.roundEnds = s.Now + heavyMemory
}

// goesFirst reports whether this region gets an empty window that takes only one launch. That is the best placed of those that
// have not heard of a better waiting bid. One that has stays out until the window fills, since the others go by that.
func (s *scheduler) goesFirst(ask *message.Ask) bool {
	waiting, ahead := false, false
	for rival, said := range s.rivals {
		if said.Waiting != (message.Ask{}) {
			waiting, ahead, s.out = true, ahead || s.betterPlaced(rival), s.out || compareAsks(&said.Waiting, ask) > 0
		}
	}
	if s.Level < level.Facts && s.Due(s.shutAt+2*wordLife) { // v0.7.0 never steps out, and near ties have no words to break them
		ahead = false
	}
	if s.out = s.out && waiting; s.out || ahead {
		return false
	}
	if s.Level < level.Facts && !s.Due(s.shutAt+s.Peers.Reach(s.Now)*21/10) { // v0.7.0 asks only once nobody holds the way
		return false
	}
	for rival := range s.Peers.Live(s.Now).All {
		if s.betterPlaced(rival) && !s.Due(s.waitingSince+s.Peers.RoundTrip(rival)+wantSpacing) { // it may yet go without having heard
			return false
		}
	}
	return true
}

// unchecked returns how much of a bid may leave while it is uploaded. Every region may be sending as much at once, unless it goes alone.
func unchecked(pace message.Pace) int {
	switch {
	case pace.Light == 0:
		return uncheckedBytes
	case pace.Untimed:
		return min(pace.Light/2, fixedBytes)
	}
	return min(pace.Light/2, uncheckedBytes)
}

// isTooHeavy reports whether a launched bid has turned out to need the whole window. It then ends as if it had had no grant, and waits for another.
func (w *waiting) isTooHeavy(newBytes int) bool {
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
