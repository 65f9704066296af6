package relay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
)

const uploadLimit = 2 * time.Second

// validate makes every check of a bid, the cheapest first, and puts its payload in memory.
func (r *Relay) validate(ctx context.Context, offer *ingest.Offer, holders transfer.Route) (upload admission.Upload, err error) {
	defer r.metrics.Validation.Observe(time.Now(), &err)
	trace := &offer.Trace
	listed, refusal := r.builders.Admit(trace.Builder, trace.Value)
	if refusal != nil { // banned while the bid waited
		return upload, refusal
	}
	fork, err := r.network.ForkAt(trace.Slot)
	if err != nil {
		return upload, err
	}
	announced, registrations, err := r.auctions.SuitedTo(trace)
	if err != nil {
		return upload, err
	}
	p, err := r.verifyAndFetch(ctx, offer)
	if err != nil {
		return upload, err
	}
	r.logStep("uploaded", trace.BlockHash)
	// Only a listed builder's pieces leave before they are known to be valid. Refused bids are
	// not paced, so a stranger with endless keys could flood the holders with them.
	if listed {
		r.sendAhead(trace.Slot, p, holders, r.simulator != nil)
	}
	builtOn := r.validator.BuiltOn(*trace, p, announced)
	attributes, registration := announced[builtOn], registrations[builtOn]
	bid, err := r.validator.Validate(*trace, p, attributes, registration)
	if err != nil {
		return upload, err
	}
	block := blocksim.Block{Fork: fork, Payload: p, ParentRoot: attributes.ParentRoot, RegisteredGasLimit: registration.GasLimit, Listed: listed}
	if err := r.checkValue(ctx, block); err != nil {
		return upload, err
	}
	if !listed {
		r.sendAhead(trace.Slot, p, holders, false)
	}
	return admission.Upload{Bid: bid, Bytes: p.Size(), NewBytes: r.courier.Add(bid, p)}, nil
}

// sendAhead starts a payload on its way, if it is large or has slow checks to come.
// Holders keep the pieces in memory only, until the bid is launched.
func (r *Relay) sendAhead(slot auction.Slot, p payload.Payload, holders transfer.Route, simulating bool) {
	if len(holders) > 0 {
		pieces, newBlobs := r.validator.Preview(slot, p)
		r.courier.Scatter(slot, pieces, holders, newBlobs || simulating)
	}
}

// verifyAndFetch checks the builder's signature and gets the payload.
func (r *Relay) verifyAndFetch(ctx context.Context, offer *ingest.Offer) (p payload.Payload, err error) {
	ctx, cancel := context.WithTimeout(ctx, uploadLimit)
	defer cancel()
	verify := func() error { return offer.Trace.Verify(r.network) }
	if offer.Authenticated {
		// The sender is the builder, so its upload need not wait for the check.
		group, ctx := errgroup.WithContext(ctx)
		group.Go(verify)
		group.Go(func() (err error) { p, err = offer.Fetch(ctx, nil); return err })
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
	return offer.Fetch(ctx, nil)
}
