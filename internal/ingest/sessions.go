package ingest

import (
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/silence"
)

// sessions lists each builder's streams.
type sessions struct {
	mu sync.Mutex
	of map[auction.PublicKey][]*session
}

func (all *sessions) add(s *session) (remove func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of == nil {
		all.of = map[auction.PublicKey][]*session{}
	}
	all.of[s.builder] = append(all.of[s.builder], s)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.of[s.builder] = slices.DeleteFunc(all.of[s.builder], func(other *session) bool { return other == s }); len(all.of[s.builder]) == 0 {
			delete(all.of, s.builder)
		}
	}
}

// waitsElsewhere reports whether another of a builder's streams has a bid waiting that is at least as good.
func (all *sessions) waitsElsewhere(s *session, bid *silence.Worth) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.of[s.builder], func(other *session) bool { return other != s && other.waiting.HasAsGood(bid) })
}
