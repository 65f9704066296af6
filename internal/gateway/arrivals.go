package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// arrivalsKept outlasts any auction.
	arrivalsKept = 2 * time.Minute
	// arrivalGrain bounds the steps of one auction.
	arrivalGrain = 10 * time.Millisecond
	// maxAuctions have a record of their own. Any more share one, which errs toward replaceable.
	maxAuctions = 1024
)

// arrivals remembers when a builder's sequences came, for each slot and parent hash.
// A bid is older than any with a higher sequence, so it counts as having come no later than those.
// Otherwise a retry could bring back a lowered bid as a firm one.
type arrivals struct {
	mu       sync.Mutex
	auctions map[auction.Key]*sequences
}

type sequences struct {
	since time.Time
	// steps rise in both sequence and time.
	steps []step
	// replacing is the highest that was sent on as replaceable.
	replacing uint64
}

type step struct {
	sequence uint64
	came     time.Time
}

var shared auction.Key

func (a *arrivals) of(key auction.Key) *sequences {
	if a.auctions == nil {
		a.auctions = map[auction.Key]*sequences{}
	}
	if a.auctions[key] == nil {
		maps.DeleteFunc(a.auctions, func(_ auction.Key, s *sequences) bool { return time.Since(s.since) > arrivalsKept })
		if len(a.auctions) >= maxAuctions {
			key = shared
		}
		a.auctions[key] = cmp.Or(a.auctions[key], &sequences{since: time.Now()})
	}
	return a.auctions[key]
}

// from returns the place of the first step with at least that sequence.
func (s *sequences) from(sequence uint64) (at int, equal bool) {
	return slices.BinarySearchFunc(s.steps, sequence, func(s step, sequence uint64) int { return cmp.Compare(s.sequence, sequence) })
}

// note must come before the bid waits for anything.
func (a *arrivals) note(key auction.Key, w wish) {
	if !w.numbered {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s, came := a.of(key), w.came.Truncate(arrivalGrain)
	end, equal := s.from(w.sequence)
	if end < len(s.steps) && !s.steps[end].came.After(came) {
		return
	}
	first, _ := slices.BinarySearchFunc(s.steps[:end], came, func(s step, came time.Time) int { return s.came.Compare(came) })
	if equal {
		end++
	}
	s.steps = slices.Replace(s.steps, first, end, step{w.sequence, came})
}

// cameBy returns when a bid counts as having come.
func (a *arrivals) cameBy(key auction.Key, w wish) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	came := w.came
	for _, s := range []*sequences{a.auctions[key], a.auctions[shared]} {
		if s == nil || !w.numbered {
			continue
		}
		later, equal := s.from(w.sequence)
		if equal {
			later++
		}
		if later < len(s.steps) && s.steps[later].came.Before(came) {
			came = s.steps[later].came
		}
	}
	return came
}

func (a *arrivals) noteReplacing(key auction.Key, sequence uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.of(key)
	s.replacing = max(s.replacing, sequence)
}

func (a *arrivals) isReplaced(key auction.Key, sequence uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.auctions[key]
	return s != nil && s.replacing > sequence
}
