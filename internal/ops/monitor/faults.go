package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// cutAfter is how many probes must fail. Each is retried for seconds.
const cutAfter = 2

func (t *LinkTimer) meterLoss(ctx context.Context) {
	meters := map[roster.RelayID]status.LossMeter{}
	for range wait.Every(ctx, probeEvery) {
		tallies, lossy := t.Tallies(), map[string]*status.Loss{}
		for _, m := range t.Relays() {
			meter := meters[m.ID]
			if share := meter.Update(time.Now(), tallies[m.ID]); share > 0 {
				others := cmp.Or(lossy[m.Region], &status.Loss{})
				lossy[m.Region] = &status.Loss{Share: max(share, others.Share), From: append(others.From, m.Name)}
			}
			meters[m.ID] = meter
		}
		t.lossy.Store(&lossy)
	}
}

// Loss is nil unless too many packets from a region are lost.
func (t *LinkTimer) Loss(region string) *status.Loss {
	if lossy := t.lossy.Load(); lossy != nil {
		return (*lossy)[region]
	}
	return nil
}

// findCuts probes one voter a round, and again each that did not answer. Gossip takes another way round a single link, and so hides its cut.
func (t *LinkTimer) findCuts(ctx context.Context) {
	for round := 0; wait.For(ctx, probeEvery); round++ {
		t.AwaitLull(ctx)
		links := t.Probe(ctx, t.suspects(round))
		t.mu.Lock()
		for _, link := range links {
			if _, stillUp := t.unanswered[link.ID]; link.Answered || link.Mismatch != "" {
				delete(t.unanswered, link.ID)
			} else if stillUp {
				t.unanswered[link.ID]++
			}
		}
		t.mu.Unlock()
	}
}

// suspects takes the voters of this region in every other round, as those links are used the most.
func (t *LinkTimer) suspects(round int) []config.Member {
	voters := slices.DeleteFunc(slices.Clone(t.Relays()), func(m config.Member) bool { return !m.Voter })
	due := slices.DeleteFunc(slices.Clone(voters), func(m config.Member) bool { return (m.Region == t.Region) != (round%2 == 0) })
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.unanswered
	t.unanswered = map[roster.RelayID]int{}
	return slices.DeleteFunc(voters, func(m config.Member) bool {
		probed := before[m.ID] > 0 || len(due) > 0 && due[round/2%len(due)].ID == m.ID
		if probed {
			t.unanswered[m.ID] = before[m.ID]
		}
		return !probed
	})
}

// IsCut notes whether gossip has a voter as up, and reports whether it has stayed so while it answered no probe.
func (t *LinkTimer) IsCut(voter roster.RelayID, up bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !up {
		delete(t.unanswered, voter)
	}
	return t.unanswered[voter] >= cutAfter
}
