package relay

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest"
)

func (r *Relay) covers(rank *auction.Rank) bool { return r.started.Load() && r.builders.Covers(rank) }

func (r *Relay) lodged(rank *auction.Rank) trust.Lodging {
	if !r.started.Load() {
		return trust.Unknown
	}
	return r.builders.Lodged(rank)
}

func (r *Relay) takeLien(job collateral.Lien) {
	synced := r.recordDecision(trust.LienOn(job.Pledge), job.ToQuorum)
	r.driver.step(node.Liened{Lien: job, Synced: synced, SinceRefill: r.builders.SinceRefill()})
}

func (r *Relay) rerun(job collateral.Rerun) {
	if r.simulator == nil || !r.builders.AwaitsVerdict(job.Bid.Pledge()) {
		return
	}
	bid, pieces, err := r.store.Get(job.Bid.Ref())
	if err == nil {
		err = r.validation.Rerun(context.Background(), bid, pieces, eth.ParentRootOf(job.Opening))
	}
	switch refusal := asRefusal(err); {
	case err == nil:
		r.recordDecision(trust.Discharge(job.Bid.Pledge()), false)
	case refusal.Code != auction.SimulationFailed:
		r.log.Warn("a block that was sold on collateral still has no verdict", "slot", job.Bid.Key.Slot, "error", err)
	case r.builders.AwaitsVerdict(job.Bid.Pledge()): // its builder may have been reinstated meanwhile
		r.forfeit(collateral.Forfeit{Bid: bid, Verdict: refusal.Detail})
	}
}

func (r *Relay) forfeit(e collateral.Forfeit) {
	bid, signed := e.Bid, ""
	r.log.Error("a bid that stood on collateral is invalid", "builder", bid.Rank.Builder.String(), "slot", bid.Key.Slot, "block", bid.Rank.BlockHash.String(), "verdict", e.Verdict)
	if header, err := eth.ParseHeader(bid); err == nil {
		signed = fmt.Sprintf("%#x", new(header.Trace()).Append(nil))
	}
	r.builders.Forfeit(trust.ForfeitFor(bid.Pledge(), signed, fmt.Sprintf("%.200s (at %s)", e.Verdict, r.setup.Self.Name)))
}

// answerInvalid tells a builder that its block has failed only once any forfeit is sure to outlast this relay.
func (r *Relay) answerInvalid(ctx context.Context, offer *ingest.Offer, verdict error) {
	offer.Answer(cmp.Or(r.builders.ConfirmForfeits(ctx, offer.Trace.Builder), verdict))
}

func (r *Relay) recordDecision(e trust.Entry, toQuorum bool) (synced bool) {
	err := r.builders.Record(e, toQuorum)
	if err != nil {
		r.log.Warn("could not store a decision about collateral", "kind", e.Kind, "slot", e.Evidence.Slot, "error", err)
	}
	return err == nil
}
