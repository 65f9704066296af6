package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// A gateway that looks at its clock each lookEvery has stalled if it misses leastStall.
	lookEvery, leastStall = 25 * time.Millisecond, 100 * time.Millisecond
	// catchUp is the longest that it takes to read what came meanwhile.
	catchUp = 250 * time.Millisecond
)

// stall is the last time that bids lay unread in their sockets.
type stall struct{ began, ended time.Time }

// earliest returns when a bid that is read now may have come.
func (s stall) earliest(now time.Time) time.Time {
	if now.Sub(s.ended) < min(s.ended.Sub(s.began), catchUp) {
		return s.began
	}
	return now
}

// until adds a stall that has just ended. One that came while catching up lengthens the last.
func (s stall) until(began, now time.Time) stall { return stall{s.earliest(began), now} }

// stalls notices that the whole gateway was held up, as when its machine is paused.
type stalls struct {
	mu     sync.Mutex
	looked time.Time
	last   stall
}

func (s *stalls) watch(ctx context.Context) {
	for range wait.Every(ctx, lookEvery) {
		s.earliest(time.Now())
	}
}

func (s *stalls) earliest(now time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.looked.IsZero() && now.Sub(s.looked) > leastStall {
		s.last = s.last.until(s.looked, now)
	}
	if now.After(s.looked) {
		s.looked = now
	}
	return s.last.earliest(now)
}
