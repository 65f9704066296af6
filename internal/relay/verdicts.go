package relay

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/verdicts"
)

func (r *Relay) openVerdicts() {
	relays := func(slot auction.Slot) []config.Member { return r.rosters.Load().RelaysIn(slot) }
	r.verdicts = verdicts.NewBook(r.network, r.networkTime)
	r.verdictDesk = verdicts.NewDesk(verdicts.Config{
		Book: r.verdicts, Self: r.setup.Self.ID, Peers: r.calls, Relays: relays, Leavers: r.slots.Leavers, Delivered: r.ledger.DeliveredIn,
		Public: r.isPublic,
	})
}

// isPublic reports whether an auction's leaders are in the top-bid feed, or can no longer be sold.
func (r *Relay) isPublic(key auction.Key) bool {
	n := r.network
	lastCall := auction.DeadlinesOf(n.LengthOf(key.Slot), n.AttestationsDue(key.Slot), n.InGloas(key.Slot)).Header
	return r.Serves(key) || !r.networkTime().Before(n.SlotStart(key.Slot).Add(lastCall))
}

// recordAnswer may be called under the driver's lock. The builder's name is empty unless it is listed.
func (r *Relay) recordAnswer(offer *ingest.Offer, builder string, after time.Duration, err error) {
	r.metrics.BuilderBid(builder, err)
	r.slots.BidAnswered(offer.Trace.Key(), offer.Trace.Rank(), err)
	r.verdicts.Answered(verdicts.Bid{
		Trace: &offer.Trace, ParentRoot: offer.ParentRoot, Sender: offer.Sender, Listed: builder != "", Authenticated: offer.Authenticated, Replaceable: offer.Sequence != 0,
	}, after, err)
}

// Verdicts implements ingest.Backend.
func (r *Relay) Verdicts(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, asker string) (*stream.Verdicts, error) {
	return r.verdictDesk.LookUp(ctx, verdicts.Ref{Slot: slot, Block: blockHash, Builder: builder}, asker)
}
