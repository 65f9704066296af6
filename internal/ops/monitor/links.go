package monitor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	probeEvery = 2 * time.Second
	// The end of a one-way cut whose packets arrive gives up its detour within about 5 s.
	detourSettles = 8 * time.Second
)

// LinkTimer watches for links that are slow, cut or lossy. It is safe for concurrent use.
type LinkTimer struct {
	Region  string
	Relays  func() []config.Member
	Probe   func(context.Context, []config.Member) []status.Link
	Tallies func() map[roster.RelayID]transport.Tally
	// AwaitLull returns once bidding is not at its peak, when a queue would pass for a slow link.
	AwaitLull func(context.Context)

	slow  atomic.Pointer[map[string]*status.Slowness]
	lossy atomic.Pointer[map[string]*status.Loss]

	mu            sync.Mutex
	detouredSince map[string]time.Time
	// unanswered counts the probes in a row that each voter has left unanswered, while gossip said that it was up.
	unanswered map[roster.RelayID]int
}

// Run probes until ctx ends.
func (t *LinkTimer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { t.meterLoss(ctx) })
	loops.Go(func() { t.findCuts(ctx) })
	var paces status.Paces
	for round := 0; wait.For(ctx, probeEvery); round++ {
		t.AwaitLull(ctx)
		far := slices.DeleteFunc(slices.Clone(t.Relays()), func(m config.Member) bool { return m.Region == t.Region })
		links := t.Probe(ctx, survey.OnePerRegion(far, round))
		t.slow.Store(new(paces.Update(time.Now(), t.Region, far, links)))
	}
}

// Slowness is nil unless the link to a region is slow.
func (t *LinkTimer) Slowness(region string) *status.Slowness {
	if slow := t.slow.Load(); slow != nil {
		return (*slow)[region]
	}
	return nil
}

// CutOutward notes whether messages to a region take a detour, and reports whether that has lasted.
func (t *LinkTimer) CutOutward(region string, detoured bool, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	since, known := t.detouredSince[region]
	switch {
	case !detoured:
		delete(t.detouredSince, region)
	case t.detouredSince == nil:
		t.detouredSince = map[string]time.Time{region: now}
	case !known:
		t.detouredSince[region] = now
	}
	return detoured && known && now.Sub(since) >= detourSettles
}
