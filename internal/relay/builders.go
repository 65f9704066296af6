package relay

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var builderNotAllowed = auction.Refuse(auction.BuilderNotAllowed, "this builder is blocked, or not listed in the roster")

// AllowsBuilder implements ingest.Backend. With no simulator a bid's value is taken
// on trust, so only listed builders may bid.
func (r *Relay) AllowsBuilder(builder auction.PublicKey) bool {
	lists := r.rosterFile.Load()
	return !lists.Blocks(builder) && (r.simulator != nil || lists.Lists(builder))
}

// ListsBuilder reports whether a builder is listed and may bid.
func (r *Relay) ListsBuilder(builder auction.PublicKey) bool {
	return r.AllowsBuilder(builder) && r.rosterFile.Load().Lists(builder)
}

// ConsentsToFirmBids reports whether a builder is listed as accepting that it cannot cancel a bid.
func (r *Relay) ConsentsToFirmBids(builder auction.PublicKey) bool {
	return slices.ContainsFunc(r.rosterFile.Load().Builders, func(b config.Builder) bool {
		return b.FirmBids && b.Key == config.PublicKey(builder)
	})
}

// checkValue has a block simulated, or else checks as much of its payment as needs no chain state.
func (r *Relay) checkValue(ctx context.Context, block blocksim.Block) error {
	if r.simulator == nil {
		return eth.CheckPayment(block.Fork, block.Payload)
	}
	return r.simulator.Validate(ctx, block)
}

// Bid implements ingest.Backend. A bid gets a goroutine only if it gets a turn.
func (r *Relay) Bid(ctx context.Context, offers ...*ingest.Offer) {
	r.driver.offer(func(l *membership.Epochs, now node.Time) {
		for _, offer := range offers {
			trace := &offer.Trace
			if !r.AllowsBuilder(trace.Builder) {
				offer.Answer(builderNotAllowed)
				continue
			}
			r.driver.dispatch(l.Step(now, node.Offer{
				Request: r.driver.ticketFor(r.listenerFor(ctx, offer)),
				Key:     trace.Key(), Rank: trace.Rank(), Source: offer.Source, Sender: offer.Sender,
				Listed: offer.Authenticated && r.rosterFile.Load().Lists(trace.Builder),
			}))
		}
	})
}

// listenerFor acts on what the node says of an offer. It does so even if the builder
// has gone, since the node must be told how a turn went.
func (r *Relay) listenerFor(ctx context.Context, offer *ingest.Offer) listener {
	return func(reply host.Effect) {
		switch reply := reply.(type) {
		case node.Validate:
			go r.takeTurn(ctx, offer, reply)
		case host.Answer:
			offer.Answer(asError(reply.Refusal))
		}
	}
}

// takeTurn carries out a Validate, and tells the node how it went.
func (r *Relay) takeTurn(ctx context.Context, offer *ingest.Offer, job node.Validate) {
	r.logStep("turn", offer.Trace.BlockHash, "streamed", offer.Authenticated)
	upload, err := r.validate(ctx, offer, job.Holders)
	r.logStep("validated", offer.Trace.BlockHash, "new_bytes", upload.NewBytes, "error", err)
	r.driver.step(node.Validated{Request: job.Request, Upload: upload, Refusal: asRefusal(err)})
}

// SavedBid implements ingest.Backend.
func (r *Relay) SavedBid(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey) (payload.Payload, error) {
	answer, err := r.driver.ask(ctx, func(request host.RequestID) node.Event {
		return node.ReadBack{Request: request, Slot: slot, BlockHash: blockHash, Builder: builder}
	})
	if err != nil {
		return nil, err
	}
	_, p, err := r.courier.Payload(answer.Bid.Ref())
	return p, err
}
