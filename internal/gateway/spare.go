package gateway

import (
	"sync"
	"time"
)

const (
	// Spare time is a tenth of a core. Up to a second's share may be used at once.
	spareShare, spareAhead = 10, time.Second
	// longestCharge keeps a job that only waited, as for a stalled sender, from using it all.
	longestCharge = 50 * time.Millisecond
)

// spareTime runs work that can be done without.
type spareTime struct {
	busy sync.Mutex

	mu     sync.Mutex
	paidAt time.Time
}

// try starts a job if there is time for it and the last has ended, and reports whether it did.
func (s *spareTime) try(job func()) bool {
	if !s.hasTime() || !s.busy.TryLock() {
		return false
	}
	go func() {
		defer s.busy.Unlock()
		s.spend(job)
	}()
	return true
}

func (s *spareTime) hasTime() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.paidAt) <= spareAhead
}

func (s *spareTime) spend(job func()) {
	start := time.Now()
	job()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paidAt = start.Add(max(s.paidAt.Sub(start), 0) + spareShare*min(time.Since(start), longestCharge))
}
