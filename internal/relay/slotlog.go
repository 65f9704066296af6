package relay

import (
	"context"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/tips"
	"github.com/tollgate-relay/tollgate/internal/status"
)

const closePoll = 100 * time.Millisecond

// logSlots writes a line as each auction ends, and warns of what an operator must put right.
func (r *Relay) logSlots(ctx context.Context) {
	logged, before := r.lastClosedSlot(), r.status()
	for polls := time.Tick(closePoll); ; {
		select {
		case <-ctx.Done():
			return
		case <-polls:
		}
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
