package relay

import (
	"cmp"
	"context"
	"fmt"
	"time"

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

func (r *Relay) liens() (inForce []auction.Pledge) {
	if r.started.Load() {
		r.builders.Read(func(book *trust.Book) { inForce = book.Liens() })
	}
	return inForce
}

func (r *Relay) inquire(q collateral.Inquiry) {
	valid, staged, err := savedBids{r}.find(q.Slot, q.Rank.BlockHash)
	if err != nil {
		r.log.Warn("could not search for a block that was sold on collateral", "slot", q.Slot, "error", err)
	}
	for _, finding := range q.Conclude(collateral.Evidence{
		Valid: valid, Staged: staged, Lost: r.hasLost, Underpays: r.underpays, Paid: r.hasPaid, AwaitsVerdict: r.builders.AwaitsVerdict, Simulate: r.rerun,
	}) {
		r.perform(finding)
	}
}

func (r *Relay) hasLost(bid *auction.Bid) bool {
	header, err := eth.ParseHeader(bid)
	sold, found := r.ledger.DeliveredIn(bid.Key.Slot)
	return err == nil && found && sold.Proposer == header.Trace().Proposer && sold.Rank.BlockHash != bid.Rank.BlockHash
}

func (r *Relay) underpays(bid *auction.Bid) bool {
	_, pieces, unread := r.store.Get(bid.Ref())
	header, err := eth.ParseHeader(bid)
	return cmp.Or(unread, err) == nil && r.network.CheckPayment(header.Fork, pieces) != nil
}

func (r *Relay) hasPaid(bid *auction.Bid) bool {
	_, pieces, unread := r.store.Get(bid.Ref())
	header, err := eth.ParseHeader(bid)
	if r.simulator == nil || cmp.Or(unread, err) != nil {
		return false
	}
	payment, err := r.network.PaymentOf(header.Fork, pieces)
	return err == nil && r.simulator.Succeeded(context.Background(), payment, bid.Rank.BlockHash)
}

func (r *Relay) rerun(bid *auction.Bid, parentRoot auction.Hash) *auction.Refusal {
	if r.simulator == nil {
		return auction.Refuse(auction.Unavailable, "this relay has no simulator")
	}
	_, pieces, err := r.store.Get(bid.Ref())
	if err == nil && parentRoot == (auction.Hash{}) {
		parentRoot, err = r.beacon.RootBefore(context.Background(), bid.Key.Slot)
	}
	if err == nil {
		err = r.validation.Rerun(context.Background(), bid, pieces, parentRoot)
	}
	if err != nil {
		r.log.Warn("a block that was sold on collateral has not passed", "slot", bid.Key.Slot, "error", err)
	}
	return asRefusal(err)
}

func (r *Relay) forfeit(e collateral.Forfeit) {
	bid, signed := e.Bid, ""
	r.log.Error("a bid that stood on collateral is invalid", "builder", bid.Rank.Builder.String(), "slot", bid.Key.Slot, "block", bid.Rank.BlockHash.String(), "verdict", e.Verdict)
	if header, err := eth.ParseHeader(bid); err == nil {
		signed = fmt.Sprintf("%#x", new(header.Trace()).Append(nil))
	}
	r.builders.Forfeit(trust.ForfeitFor(bid.Pledge(), signed, fmt.Sprintf("%.200s (at %s)", e.Verdict, r.setup.Self.Name), e.Cause))
}

// answerInvalid tells a builder that its block has failed only once any forfeit is sure to outlast this relay.
func (r *Relay) answerInvalid(ctx context.Context, offer *ingest.Offer, verdict error, by time.Time) {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	offer.Answer(cmp.Or(r.builders.ConfirmForfeits(ctx, offer.Trace.Builder), verdict))
}

func (r *Relay) recordDecision(e trust.Entry, toQuorum bool) (synced bool) {
	err := r.builders.Record(e, toQuorum)
	if err != nil {
		r.log.Warn("could not store a decision about collateral", "kind", e.Kind, "slot", e.Evidence.Slot, "error", err)
	}
	return err == nil
}
