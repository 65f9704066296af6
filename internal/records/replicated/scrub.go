package replicated

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	scrubBytesPerSecond = 8 << 20
	// scrubRest is the average pause between two passes.
	scrubRest = time.Hour
	// The pause after a pass that has failed doubles from the first of these to the second.
	scrubRetry, slowestScrubRetry = time.Second, time.Minute
)

// Scrubber reads a group's tables over and over. An old row is otherwise first read as a wiped peer asks for it, which is too late.
type Scrubber struct {
	Group *Group
	// AwaitLull returns once bidding is not at its peak.
	AwaitLull func(context.Context)
	// Unchecked is set if the tables may be copies that have never been read.
	Unchecked bool
	Logger    *slog.Logger

	passed, failing atomic.Bool
}

// Pending is 1 while the tables are known to have bytes that cannot be read, or are copies that may have.
func (s *Scrubber) Pending() int {
	if s.failing.Load() || s.Unchecked && !s.passed.Load() {
		return 1
	}
	return 0
}

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	for retry := scrubRetry; ctx.Err() == nil; {
		if err := s.pass(ctx); err == nil {
			retry = scrubRetry
			wait.For(ctx, scrubRest/2+rand.N(scrubRest))
		} else if ctx.Err() == nil {
			s.Logger.Warn("cannot check the tables", "error", err)
			wait.For(ctx, retry)
			retry = min(2*retry, slowestScrubRetry)
		}
	}
}

func (s *Scrubber) pass(ctx context.Context) (failed error) {
	rest := func() bool {
		s.AwaitLull(ctx)
		return wait.For(ctx, kv.ScrubStep*time.Second/scrubBytesPerSecond)
	}
	for _, t := range s.Group.all() {
		if err := t.DB().Scrub(rest); err != nil {
			s.failing.Store(true)
			failed = errors.Join(failed, fmt.Errorf("the %s: %w", t.config.Name, err))
		}
	}
	if failed = errors.Join(failed, ctx.Err()); failed == nil {
		s.passed.Store(true)
		s.failing.Store(false)
	}
	return failed
}
