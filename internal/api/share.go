package api

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/cores"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

// sharePatience is as long as any client waits for an answer.
const sharePatience = 3 * time.Second

// Throttle runs a signature check for a client that is not yet known, once that
// client's turn has come. It returns the check's error, or a refusal.
type Throttle func(ctx context.Context, check func() error) error

// share divides costly work among senders. Unlike a quota it makes them wait,
// each behind its own requests, so a flood delays nobody but its sender.
type share struct {
	what      string
	perSender int64

	mu    sync.Mutex
	lines map[string]*line
}

// line is one sender's requests, running and waiting.
type line struct {
	room     *semaphore.Weighted
	requests int
}

func newShare(what string, perSender int) *share {
	return &share{what: what, perSender: int64(perSender), lines: make(map[string]*line)}
}

// run does work once the sender has room for its weight.
func (s *share) run(ctx context.Context, sender string, weight int, work func() error) error {
	room := s.join(sender)
	defer s.leave(sender)
	return holding(ctx, room, weight, s.what, work)
}

func (s *share) join(sender string) *semaphore.Weighted {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[sender] == nil {
		s.lines[sender] = &line{room: semaphore.NewWeighted(s.perSender)}
	}
	s.lines[sender].requests++
	return s.lines[sender].room
}

func (s *share) leave(sender string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[sender].requests--; s.lines[sender].requests == 0 {
		delete(s.lines, sender)
	}
}

func holding(ctx context.Context, room *semaphore.Weighted, weight int, what string, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	if room.Acquire(ctx, int64(weight)) != nil {
		return auction.Refuse(auction.Overloaded, "too many %s are waiting", what)
	}
	defer room.Release(int64(weight))
	return work()
}

// verifiers keeps one kind of signature from taking more than half of the
// cores, and one sender's from taking more than one.
type verifiers struct {
	senders *share
	cores   *semaphore.Weighted
}

func newVerifiers(what string) *verifiers {
	return &verifiers{senders: newShare(what, 1), cores: semaphore.NewWeighted(int64(max(cores.Count()/2, 1)))}
}

func (v *verifiers) throttle(sender string) Throttle {
	return func(ctx context.Context, check func() error) error {
		return v.senders.run(ctx, sender, 1, func() error { return holding(ctx, v.cores, 1, v.senders.what, check) })
	}
}
