package relay

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/admission"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/succession"
)

const (
	uploadLimit     = 2 * time.Second
	simulationLimit = 2 * time.Second
)

var builderNotAllowed = auction.Refuse(auction.BuilderNotAllowed, "this builder is blocked, or not listed in the roster")

// AllowsBuilder implements api.Backend. With no simulator a bid's value is taken
// on trust, so only listed builders may bid.
func (r *Relay) AllowsBuilder(builder auction.PublicKey) bool {
	lists := r.rosterFile.Load()
	return !lists.Blocks(builder) && (r.simulator != nil || lists.Lists(builder))
}

// Bid implements api.Backend. It waits for the node's answer even if the builder
// has gone, since the node may yet ask for the payload and must be told.
func (r *Relay) Bid(ctx context.Context, offer api.Offer) error {
	trace := &offer.Trace
	if !r.AllowsBuilder(trace.Builder) {
		return builderNotAllowed
	}
	listed := offer.Authenticated && r.rosterFile.Load().Lists(trace.Builder)
	replies := r.driver.offer(func(l *succession.Line, now node.Time, ticket node.Ticket) []node.Effect {
		return l.Offer(now, admission.Offer{
			Ticket: ticket, Key: trace.Key(), Rank: trace.Rank(), Source: offer.Source, Sender: offer.Sender, Listed: listed,
		})
	})
	reply := <-replies
	if turn, ok := reply.(node.Validate); ok {
		r.logStep("turn", trace.BlockHash, "streamed", offer.Authenticated)
		upload, err := r.validate(ctx, &offer)
		r.logStep("validated", trace.BlockHash, "new_bytes", upload.NewBytes, "error", err)
		r.driver.step(func(l *succession.Line, now node.Time) []node.Effect {
			return l.Validated(now, turn.Ticket, upload, asRefusal(err))
		})
		reply = <-replies
	}
	answer, _ := reply.(node.Answer)
	return asError(answer.Refusal)
}

// validate makes every check of a bid, the cheapest first, and puts its payload in memory.
func (r *Relay) validate(ctx context.Context, offer *api.Offer) (upload admission.Upload, err error) {
	defer r.metrics.Validation.Observe(time.Now(), &err)
	trace := &offer.Trace
	if !r.AllowsBuilder(trace.Builder) { // blocked while the bid waited
		return upload, builderNotAllowed
	}
	fork, err := r.network.ForkAt(trace.Slot)
	if err != nil {
		return upload, err
	}
	terms := r.auctions.get(trace.Key())
	if terms == nil {
		return upload, auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	}
	registration, err := r.registrationFor(terms, trace)
	if err != nil {
		return upload, err
	}
	p, err := r.upload(ctx, offer)
	if err != nil {
		return upload, err
	}
	r.logStep("uploaded", trace.BlockHash)
	bid, err := r.validator.Validate(*trace, p, terms.attributes, registration)
	if err != nil {
		return upload, err
	}
	if r.simulator != nil {
		ctx, cancel := context.WithTimeout(ctx, simulationLimit)
		defer cancel()
		if err := r.simulator.Validate(ctx, fork, p, terms.attributes, registration.GasLimit); err != nil {
			return upload, err
		}
	}
	return admission.Upload{Bid: bid, Bytes: p.Size(), NewBytes: r.courier.Add(bid, p)}, nil
}

// upload checks the builder's signature, and only then asks for the payload.
func (r *Relay) upload(ctx context.Context, offer *api.Offer) (_ payload.Payload, err error) {
	ctx, cancel := context.WithTimeout(ctx, uploadLimit)
	defer cancel()
	if offer.LateSignature != nil {
		if offer.Trace.Signature, err = offer.LateSignature(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.verify(ctx, offer); err != nil {
		return nil, err
	}
	return offer.Fetch(ctx)
}

func (r *Relay) verify(ctx context.Context, offer *api.Offer) error {
	check := func() error { return offer.Trace.Verify(r.network) }
	if offer.Authenticated {
		return check()
	}
	return offer.Throttle(ctx, check)
}

// SavedBid implements api.Backend.
func (r *Relay) SavedBid(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey) (payload.Payload, error) {
	answer, err := r.driver.ask(ctx, func(l *succession.Line, now node.Time, ticket node.Ticket) []node.Effect {
		return l.ReadBack(now, ticket, slot, blockHash, builder)
	})
	if err != nil {
		return nil, err
	}
	_, p, err := r.courier.Payload(answer.Bid.Ref())
	return p, err
}
