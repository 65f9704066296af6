package gateway

import (
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxCounts is twice the slots and parents on which a relay lets one builder replace bids.
const maxCounts = 64

var errOvertaken = auction.Refuse(auction.StaleSequence, "already using a newer payload")

// sequences gives a builder's numbers to a stream, which has no zero. They go unchanged, so that they
// mean the same on every way in. Only an unbroken run from zero moves up by one, into the gap that ends it.
type sequences struct {
	mu     sync.Mutex
	counts []count // oldest first
}

// count is what a builder has sent for one slot and parent.
type count struct {
	key auction.Key
	// gap is the lowest number that is not in the run, and passed is set once a higher one has come.
	gap    uint64
	passed bool
}

func (s *sequences) onStream(key auction.Key, number uint64) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.IndexFunc(s.counts, func(c count) bool { return c.key == key.Bare() })
	if at < 0 {
		s.counts = append(s.counts[max(len(s.counts)+1-maxCounts, 0):], count{key: key.Bare()})
		at = len(s.counts) - 1
	}
	c := &s.counts[at]
	switch {
	case number > c.gap:
		c.passed = true
		return number, nil
	case number == c.gap && c.passed:
		return 0, errOvertaken
	}
	c.gap = max(c.gap, number+1)
	return number + 1, nil
}
