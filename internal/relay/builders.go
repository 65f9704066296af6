package relay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/courier"
	"github.com/tollgate-relay/tollgate/internal/eth"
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

// Bid implements api.Backend. A bid gets a goroutine only if it gets a turn.
func (r *Relay) Bid(ctx context.Context, offers ...*api.Offer) {
	r.driver.offer(func(l *succession.Line, now node.Time) {
		for _, offer := range offers {
			trace := &offer.Trace
			if !r.AllowsBuilder(trace.Builder) {
				offer.Answer(builderNotAllowed)
				continue
			}
			r.driver.dispatch(l.Offer(now, admission.Offer{
				Ticket: r.driver.ticketFor(r.follow(ctx, offer)),
				Key:    trace.Key(), Rank: trace.Rank(), Source: offer.Source, Sender: offer.Sender,
				Listed: offer.Authenticated && r.rosterFile.Load().Lists(trace.Builder),
			}))
		}
	})
}

// follow acts on what the node says of an offer. It does so even if the builder
// has gone, since the node must be told how a turn went.
func (r *Relay) follow(ctx context.Context, offer *api.Offer) listener {
	return func(reply node.Effect) {
		switch reply := reply.(type) {
		case node.Validate:
			go r.takeTurn(ctx, offer, reply)
		case node.Answer:
			offer.Answer(asError(reply.Refusal))
		}
	}
}

func (r *Relay) takeTurn(ctx context.Context, offer *api.Offer, job node.Validate) {
	r.logStep("turn", offer.Trace.BlockHash, "streamed", offer.Authenticated)
	upload, err := r.validate(ctx, offer, job.Holders)
	r.logStep("validated", offer.Trace.BlockHash, "new_bytes", upload.NewBytes, "error", err)
	r.driver.step(func(l *succession.Line, now node.Time) []node.Effect {
		return l.Validated(now, job.Ticket, upload, asRefusal(err))
	})
}

// validate makes every check of a bid, the cheapest first, and puts its payload in memory.
func (r *Relay) validate(ctx context.Context, offer *api.Offer, holders courier.Route) (upload admission.Upload, err error) {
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
	// Refused bids are not paced, so a stranger with endless keys could flood the holders with them.
	listed := r.rosterFile.Load().Lists(trace.Builder)
	if listed {
		r.sendAhead(trace.Slot, p, holders, r.simulator != nil)
	}
	bid, err := r.validator.Validate(*trace, p, terms.attributes, registration)
	if err != nil {
		return upload, err
	}
	if err := r.simulate(ctx, fork, p, terms.attributes, registration.GasLimit); err != nil {
		return upload, err
	}
	if !listed {
		r.sendAhead(trace.Slot, p, holders, false)
	}
	return admission.Upload{Bid: bid, Bytes: p.Size(), NewBytes: r.courier.Add(bid, p)}, nil
}

func (r *Relay) simulate(ctx context.Context, fork eth.Fork, p payload.Payload, attributes *eth.Attributes, gasLimit uint64) error {
	if r.simulator == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, simulationLimit)
	defer cancel()
	return r.simulator.Validate(ctx, fork, p, attributes, gasLimit)
}

// sendAhead starts a payload on its way, if it is large or has slow checks to come.
// Holders keep the pieces in memory only, until the bid is launched.
func (r *Relay) sendAhead(slot auction.Slot, p payload.Payload, holders courier.Route, simulating bool) {
	if len(holders) > 0 {
		pieces, newBlobs := r.validator.Preview(slot, p)
		r.courier.Scatter(slot, pieces, holders, newBlobs || simulating)
	}
}

// upload checks the builder's signature and gets the payload.
func (r *Relay) upload(ctx context.Context, offer *api.Offer) (p payload.Payload, err error) {
	ctx, cancel := context.WithTimeout(ctx, uploadLimit)
	defer cancel()
	verify := func() error { return offer.Trace.Verify(r.network) }
	if offer.Authenticated {
		// The sender is the builder, so its upload need not wait for the check.
		group, ctx := errgroup.WithContext(ctx)
		group.Go(verify)
		group.Go(func() (err error) { p, err = offer.Fetch(ctx); return err })
		err = group.Wait()
		return p, err
	}
	if offer.LateSignature != nil {
		if offer.Trace.Signature, err = offer.LateSignature(ctx); err != nil {
			return nil, err
		}
	}
	if err := offer.Throttle(ctx, verify); err != nil {
		return nil, err
	}
	return offer.Fetch(ctx)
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
