package relay

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/filewatch"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const closePoll = 500 * time.Millisecond

// logSlots writes a line as each auction ends, and warns of what an operator must put right.
func (r *Relay) logSlots(ctx context.Context) {
	logged, before := r.lastClosedSlot(), r.status()
	for range wait.Every(ctx, closePoll) {
		if closed := r.lastClosedSlot(); closed != logged {
			now := r.status()
			r.logSlot(closed, &before, &now)
			logged, before = closed, now
			if bad := now.BadClocks(); len(bad) > 0 {
				r.log.Warn("a clock is out: check NTP on that machine", "clocks", strings.Join(bad, ", "))
			}
		}
	}
}

func (r *Relay) logSlot(slot auction.Slot, before, now *status.Status) {
	line := []any{"slot", slot, "ready", now.Ready}
	if !now.Ready {
		line = append(line, "refusing", now.Refusing)
	}
	line = append(line, outcomeOf(slot, r.protocolStatus().Auctions)...)
	for _, counter := range []string{"offers", "uploads", "launches", "saved"} {
		line = append(line, counter, now.Counters[counter]-before.Counters[counter])
	}
	fresh := 0
	for _, region := range now.Regions {
		if region.Fresh {
			fresh++
		}
	}
	r.log.Info("slot", append(line, "regions_fresh", fresh)...)
}

// outcomeOf describes a slot's auctions, and the best bid on a parent that is still on the chain.
func outcomeOf(slot auction.Slot, auctions []node.AuctionStatus) []any {
	var best *auction.Bid
	parents, abandoned := 0, 0
	for _, a := range auctions {
		if a.Key.Slot != slot {
			continue
		}
		parents++
		if a.Standing == tips.Abandoned {
			abandoned++
		} else if a.Leader != nil && (best == nil || a.Leader.Rank.Beats(&best.Rank)) {
			best = a.Leader
		}
	}
	outcome := []any{"parents", parents, "abandoned", abandoned}
	if best != nil {
		outcome = append(outcome, "best_wei", best.Rank.Value.String(), "block", best.Rank.BlockHash.String(), "builder", best.Rank.Builder.String())
	}
	return outcome
}

// logStep logs, at debug level, a step on the path of a bid that got a turn.
// Joining all relays' logs on the block hash shows where a bid's time went.
func (r *Relay) logStep(step string, block auction.Hash, attributes ...any) {
	if r.log.Enabled(context.Background(), slog.LevelDebug) {
		r.log.Debug(step, append(attributes, "block", block.String())...)
	}
}

// logRosterProgress writes a line for each step of a change.
func (r *Relay) logRosterProgress(ctx context.Context) {
	var logged membership.Progress
	for range wait.Every(ctx, filewatch.Poll) {
		if p := r.rosterProgress(); p != logged {
			logged = p
			r.log.Info("roster", "version", p.Version, "fingerprint", p.Fingerprint, "from_slot", p.From, "note", p.Note)
		}
	}
}
