package relay

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Bid implements ingest.Backend. A bid gets a goroutine only if it gets a turn.
func (r *Relay) Bid(ctx context.Context, offers ...*ingest.Offer) {
	r.driver.offer(func(l *membership.Epochs, now node.Time) {
		for _, offer := range offers {
			trace := &offer.Trace
			listed, refusal := r.builders.Admit(trace.Builder, trace.Value)
			if refusal != nil {
				offer.Answer(refusal)
				continue
			}
			r.driver.dispatch(l.Step(now, node.Offer{
				Request: r.driver.ticketFor(r.listenerFor(ctx, offer)),
				Key:     trace.Key(), Rank: trace.Rank(), Source: offer.Source, Sender: offer.Sender,
				Listed: offer.Authenticated && listed,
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
