package admission

import (
	"math"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// The window bounds the cost of all that the network has yet to store: a round trip's worth, which is on the links, and slack more.
// A launch has its room until it is stored, passed or given up. See journal/one-window.md.
const (
	slack = 150 * time.Millisecond
	// A heavy launch may join a window that is nearlyEmpty.
	nearlyEmpty = slack / 4
	// A launch is given up lostAfter its bytes should have arrived, and longestFlight after they left at the latest. That leaves a waiting bid time for its turn.
	lostAfter, longestFlight = 600 * time.Millisecond, waitLimit * 2 / 3
)

// weight returns the bytes that a flight is taken to have.
func (fs *flights) weight(f *flight) int {
	if fs.Now < f.believedUntil() {
		return max(f.size(), fs.usualBytes, unknownBytes)
	}
	return f.bytes
}

// untried returns the most that a flight can cost for the bytes by which it is larger than any that were timed. A quick upload vouches for a megabyte.
func (fs *flights) untried(f *flight) time.Duration {
	return min(time.Duration(max(f.bytes-max(fs.tried(fs.Now), unknownBytes*oneIf(!f.alone)), 0))*slowestByte, longestFlight)
}

func (fs *flights) givenUpAt(f *flight) time.Duration {
	switch {
	case !f.uploading:
		return f.shippedAt + min(lostAfter+max(2*fs.cost(f.bytes), fs.untried(f))+fs.Peers.Backlog(), longestFlight)
	case f.alone: // its builder must keep up, or it could hold every region
		return max(f.overdueAt, min(f.launchedAt+time.Duration(f.size())*flowingByte, f.stallsAt+uploadHold))
	case f.size() == 0:
		return f.believedUntil()
	}
	return f.overdueAt
}

// unstored returns the room that some flights take, and arranges a tick for when one is given up.
func (s *scheduler) unstored(of []*flight) (room time.Duration) {
	for _, f := range of {
		if !f.uploading && !s.awaited(f) || s.Due(s.givenUpAt(f)) {
			continue
		}
		// A later queue widens the gaps. If it also made earlier launches take more room, it would leave a hole.
		room += min(s.cost(s.weight(f)), s.costAt(scaled(f.expected, 1e6, s.weight(f)), s.weight(f)))
		if f.alone && (f.uploading || f.bytes > s.tried(s.Now)) { // its cost is not known
			room += slack
		}
		if s.tooHeavy(f.size()) || f.alone && f.size() > s.tried(s.Now) {
			s.heavyUntil = s.Now + heavyMemory
		}
	}
	if !s.Due(s.further.paidAt) {
		room += s.further.owed(s.Now)
	}
	return room
}

// hasRoom reports whether the window takes one more launch beside some of this region's. A region that has none unstored may always have
// one, unless that is heavy. It may have only one while its last is lost, since only a further launch can show that a fault is over.
func (s *scheduler) hasRoom(beside []*flight) bool {
	own := s.unstored(beside)
	all, counted := s.theirs()
	if s.isHeavy() {
		return own+all <= nearlyEmpty
	}
	return own == 0 || own+counted+s.cost(s.usualBytes) <= s.roundTrip()+slack && len(s.stuck(beside)) == 0
}

// next returns when a launch may follow some flights. Without these gaps the window would fill at once, and then leave a hole.
func (s *scheduler) next(of []*flight) (at time.Duration) {
	halves := 2 + s.sharers()
	for _, f := range of {
		gap := max(s.cost(s.weight(f))*time.Duration(halves)/2, s.untried(f))
		switch {
		case s.Now < f.believedUntil():
			gap = min(gap, f.believedUntil()-f.launchedAt)
		case f.size() == 0 && !f.shipped(), s.arrived(f) || f.passed: // it costs the network nothing
			continue
		case f.uploading || f.refused: // its builder could keep that up
			gap = min(gap, f.overdueAt-f.launchedAt)
		}
		at = max(at, f.launchedAt+max(gap, s.onTheWire(f.bytes)))
	}
	return at
}

func (s *scheduler) pace() message.Pace {
	if s.isHeavy() {
		s.crowdedUntil = s.Now + crowdedMemory
	}
	pace := message.Pace{Gap: s.cost(s.usualBytes), Crowded: s.Now < s.crowdedUntil, Backlog: s.Peers.Backlog()}
	if pace.Late = s.isHeavy(); !pace.Late {
		pace.Light, pace.Untimed = sort.Search(math.MaxInt32, s.tooHeavy), s.untimed()
	}
	return pace
}

// Spend reports whether so many further copies of a payload may leave now, and if so counts them. If not, it arranges a tick.
// It asks nobody, so that a copy round a stalled holder waits for nothing. The scheduler speaks only if the window is full.
func (a *Admission) Spend(newBytes, copies int) bool {
	if !a.Due(a.fullUntil) {
		return false
	}
	if a.Level >= level.Facts {
		a.tellScheduler(&message.Copied{Bytes: newBytes, Copies: copies})
	}
	return true
}

// onCopied counts further copies as their share of a launch.
func (s *scheduler) onCopied(from host.Route, m *message.Copied) {
	s.further.charge(s.Now, s.cost(m.Bytes)*time.Duration(m.Copies)/time.Duration(s.Roster.Majority()*s.Roster.Copies(s.Self.Region)))
	if s.further.paidAt = min(s.further.paidAt, s.Now+longestFlight); !s.hasRoom(s.list) {
		s.Send(from, &message.NoRoom{For: s.further.owed(s.Now) + s.cost(s.usualBytes)}) // the best waiting bid goes first
	}
	s.grant()
}
