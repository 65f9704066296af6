package shaper

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	mtu            = 1500
	packetOverhead = 28 // IPv4 and UDP headers
	// queueDepth is how long a packet may wait for a capped link before it is dropped.
	queueDepth = 50 * time.Millisecond
)

// link is a Link in use.
type link struct {
	Link
	mu   sync.Mutex
	free time.Time // when the cap's queue will be empty
	// latest is the latest time at which a packet was offered.
	latest time.Time
}

// transmit returns when bytes offered at a time have passed the cap, unless the queue is full.
func (l *link) transmit(size int, at time.Time) (passed time.Time, ok bool) {
	return l.enqueue(size, at, queueDepth)
}

// await is transmit for a sender that waits however long the queue is.
func (l *link) await(size int, at time.Time) (passed time.Time) {
	passed, _ = l.enqueue(size, at, math.MaxInt64)
	return passed
}

func (l *link) enqueue(size int, at time.Time, patience time.Duration) (passed time.Time, ok bool) {
	if l.BitsPerSecond <= 0 {
		return at, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(l.free.Sub(at), 0)
	if at.After(l.latest) {
		l.latest = at
	}
	// A port that is short of CPU brings its packets after others' later ones. That wait is no queue.
	if wait > patience && (l.free.Sub(l.latest) > patience || time.Until(l.free) > patience) {
		return at, false
	}
	l.free = at.Add(wait + time.Duration(int64(size)*8*int64(time.Second)/l.BitsPerSecond))
	return l.free, true
}

// fault cuts or degrades the way from one set of relays to another.
type fault struct {
	from, to map[roster.RelayID]bool
	extra    *link // nil for a cut
}

func newFault(from, to []roster.RelayID, extra *link) *fault {
	set := func(ids []roster.RelayID) map[roster.RelayID]bool {
		members := make(map[roster.RelayID]bool, len(ids))
		for _, id := range ids {
			members[id] = true
		}
		return members
	}
	return &fault{set(from), set(to), extra}
}

// Cut drops every packet sent between the two sets, both ways, until heal is called.
func (s *Shaper) Cut(a, b []roster.RelayID) (heal func()) {
	return s.inject(newFault(a, b, nil), newFault(b, a, nil))
}

// CutOneWay drops every packet sent from one set to the other until heal is called.
func (s *Shaper) CutOneWay(from, to []roster.RelayID) (heal func()) {
	return s.inject(newFault(from, to, nil))
}

// Degrade adds extra's delay, jitter, loss and cap between the two sets, both ways, until heal is called.
func (s *Shaper) Degrade(a, b []roster.RelayID, extra Link) (heal func()) {
	return s.inject(newFault(a, b, &link{Link: extra}), newFault(b, a, &link{Link: extra}))
}

// Heal ends every cut and degradation.
func (s *Shaper) Heal() {
	s.faultsMu.Lock()
	defer s.faultsMu.Unlock()
	s.faults.Store(new([]*fault))
}

func (s *Shaper) inject(faults ...*fault) (heal func()) {
	s.editFaults(func(all []*fault) []*fault { return append(all, faults...) })
	return func() {
		s.editFaults(func(all []*fault) []*fault {
			return slices.DeleteFunc(all, func(f *fault) bool { return slices.Contains(faults, f) })
		})
	}
}

func (s *Shaper) editFaults(edit func([]*fault) []*fault) {
	s.faultsMu.Lock()
	defer s.faultsMu.Unlock()
	edited := edit(slices.Clone(*s.faults.Load()))
	s.faults.Store(&edited)
}

// route appends the links that a packet crosses, and reports whether the way is open.
func (s *Shaper) route(links []*link, from, to Relay) (_ []*link, open bool) {
	links = append(links, &s.links[from.Region][to.Region])
	for _, f := range *s.faults.Load() {
		if f.from[from.ID] && f.to[to.ID] {
			if f.extra == nil {
				return links, false
			}
			links = append(links, f.extra)
		}
	}
	return links, true
}
