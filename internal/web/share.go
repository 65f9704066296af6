package web

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// sharePatience is as long as any client waits for an answer.
const sharePatience = 3 * time.Second

// Share divides costly work among senders. Unlike a quota it makes them wait,
// each behind its own requests, so a flood delays nobody but its sender.
type Share struct {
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

func NewShare(what string, perSender int) *Share {
	return &Share{what: what, perSender: int64(perSender), lines: make(map[string]*line)}
}

// Run does work once the sender has room for its weight.
func (s *Share) Run(ctx context.Context, sender string, weight int, work func() error) error {
	room := s.join(sender)
	defer s.leave(sender)
	return holding(ctx, room, weight, s.what, work)
}

func (s *Share) join(sender string) *semaphore.Weighted {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[sender] == nil {
		s.lines[sender] = &line{room: semaphore.NewWeighted(s.perSender)}
	}
	s.lines[sender].requests++
	return s.lines[sender].room
}

func (s *Share) leave(sender string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[sender].requests--; s.lines[sender].requests == 0 {
		delete(s.lines, sender)
	}
}

// holding does work while it holds weight of room, and refuses if that takes too long to get.
func holding(ctx context.Context, room *semaphore.Weighted, weight int, what string, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	if room.Acquire(ctx, int64(weight)) != nil {
		return auction.Refuse(auction.Overloaded, "too many %s are waiting", what)
	}
	defer room.Release(int64(weight))
	return work()
}
