package ingest

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A builder uploads one bid at a time, whichever of its streams that is on. A stream can die with no
// sign, so an upload that has gone silent gives way to a better bid on another of the builder's streams.

const (
	// silence is longer than a round trip to any builder, and silenceStep is how often an upload is looked at.
	silence, silenceStep = 300 * time.Millisecond, 50 * time.Millisecond
)

// standing is what a bid is worth to its builder.
type standing struct {
	slot  auction.Slot
	value auction.Value
}

func (s *standing) beats(other *standing) bool {
	return s.slot > other.slot || s.slot == other.slot && bytes.Compare(s.value[:], other.value[:]) > 0
}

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

// waitsElsewhere reports whether another of a builder's streams has a bid waiting that is at least as good. It may be the same bid, sent again.
func (all *sessions) waitsElsewhere(s *session, bid *standing) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.of[s.builder], func(other *session) bool {
		best := other.best.Load()
		return other != s && best != nil && !bid.beats(best)
	})
}

// yieldIfSilent watches a bid's upload until ctx ends.
func (s *session) yieldIfSilent(ctx context.Context, giveUp func(), bid *standing) {
	ticks := time.NewTicker(silenceStep)
	defer ticks.Stop()
	// Counting steps leaves out a pause of the relay's own.
	for chunks, quiet := s.chunks.Load(), time.Duration(0); quiet < silence || !s.api.sessions.waitsElsewhere(s, bid); {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		if quiet += silenceStep; s.chunks.Load() != chunks {
			chunks, quiet = s.chunks.Load(), 0
		}
	}
	giveUp()
}
