package transport

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// streak is a time in which a peer has kept sending hellos that fail, or packets that no session opens.
// A handshake soon ends that, unless they are meant for this relay under another id.
type streak struct{ first, last time.Time }

func (s *streak) lasts(now time.Time) bool { return now.Sub(s.last) < mismatchMemory }

func (s *streak) extend(now time.Time) {
	if !s.lasts(now) {
		s.first = now
	}
	s.last = now
}

// Misdialled returns the length of the longest streak from any of some peers that has not ended, and for how much of that none of them has been heard.
func (t *Transport) Misdialled(now time.Time, by []roster.RelayID) (lasted, alone time.Duration) {
	var heard time.Time
	var streaks []streak
	for _, id := range by {
		p := t.peer(id)
		if p == nil {
			continue
		}
		p.mu.Lock()
		if p.unopened.lasts(now) {
			streaks = append(streaks, p.unopened)
		}
		if p.heard.After(heard) {
			heard = p.heard
		}
		p.mu.Unlock()
	}
	for _, s := range streaks {
		length := s.last.Sub(s.first)
		lasted, alone = max(lasted, length), max(alone, min(length, s.last.Sub(heard)))
	}
	return lasted, alone
}
