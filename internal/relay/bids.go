package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/validation"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// Bid implements ingest.Backend. A relay that has just started may serve
// headers before it knows who may bid, so bids wait a little for the list.
func (r *Relay) Bid(ctx context.Context, offers ...*ingest.Offer) {
	arrived := time.Now()
	if r.builders.Ready() == nil && r.waiver.IsSettled() {
		r.offer(ctx, offers, arrived)
		return
	}
	waiting := slices.Clone(offers)
	go func() {
		r.awaitBuilders()
		r.waiver.Await(ctx)
		r.offer(ctx, waiting, arrived)
	}()
}

// offer gives bids to the node. A bid gets a goroutine only if it is to be uploaded.
func (r *Relay) offer(ctx context.Context, offers []*ingest.Offer, arrived time.Time) {
	r.beacon.CatchUp() // or a parent that is back on the chain might be called abandoned
	offers = slices.DeleteFunc(offers, func(offer *ingest.Offer) bool { return r.holdHopeless(ctx, offer, arrived) })
	r.driver.offer(func(l *membership.Epochs, now node.Time) {
		for _, offer := range offers {
			listed, refusal := r.builders.Admit(offer.Trace.Builder, offer.Trace.Value)
			if refusal != nil {
				listed, refusal = r.ListsBuilder(offer.Trace.Builder), cmp.Or(cutOff(l, now), refusal)
			}
			r.driver.dispatch(l.Step(now, r.eventFor(ctx, offer, arrived, now, listed, refusal)))
		}
	})
}

// refuse shows the node a replacement all the same, since it may lower an earlier bid.
func (r *Relay) refuse(ctx context.Context, offer *ingest.Offer, arrived time.Time, refusal *auction.Refusal) {
	if offer.Sequence == 0 {
		offer.Answer(refusal)
		return
	}
	r.driver.offer(func(l *membership.Epochs, now node.Time) {
		r.driver.dispatch(l.Step(now, r.eventFor(ctx, offer, arrived, now, r.ListsBuilder(offer.Trace.Builder), refusal)))
	})
}

// eventFor needs the driver's lock.
func (r *Relay) eventFor(ctx context.Context, offer *ingest.Offer, arrived time.Time, now node.Time, listed bool, refusal *auction.Refusal) node.Offer {
	return node.Offer{
		Request: r.driver.newRequest(now.Mono-time.Since(arrived), r.listenerFor(ctx, offer, arrived)),
		Key:     offer.Trace.Key(), Rank: offer.Trace.Rank(), ParentRoot: offer.ParentRoot, Refusal: refusal,
		Sender: offer.Sender, Network: offer.Network, Listed: listed, Authenticated: offer.Authenticated, Sequence: offer.Sequence, Standby: offer.Standby,
	}
}

// awaitBuilders does not keep a builder waiting at a relay that is cut off.
func (r *Relay) awaitBuilders() {
	r.builders.Await()
	var refusal *auction.Refusal
	if r.driver.inspect(func(l *membership.Epochs, now node.Time) { refusal = cutOff(l, now) }); refusal == nil {
		r.builders.AwaitReady()
	}
}

// cutOff returns the answer to give in place of a refusal that rests on the builders' list, while that may be behind.
func cutOff(l *membership.Epochs, now node.Time) *auction.Refusal {
	if refusal := l.Ready(now); refusal != nil && refusal.Code == auction.Unavailable {
		return refusal
	}
	return nil
}

var noBlock = auction.Refuse(auction.BadPayload, "the bid has no block")

// holdHopeless keeps out of the queue a bid that its trace rules out. It may read the disk, so it runs outside the driver's lock.
func (r *Relay) holdHopeless(ctx context.Context, offer *ingest.Offer, arrived time.Time) (held bool) {
	trace := &offer.Trace
	if r.rosters.Load().Excludes(trace.Slot) { // so its tables may be out of date
		offer.Answer(membership.NotAMember)
		return true
	}
	var flaw *auction.Refusal
	if offer.Void {
		flaw = noBlock
	} else if offer.Trustless {
		flaw = r.treasury.NameWallet(trace)
	}
	if refusal := cmp.Or(flaw, r.auctions.Screen(trace)); refusal != nil {
		r.refuse(ctx, offer, arrived, refusal)
		return true
	}
	known, refusal := r.knowsPaymentTerms(trace.Slot), r.treasury.Screen(trace)
	switch {
	case refusal == nil:
		return false
	case known:
		r.refuse(ctx, offer, arrived, refusal)
	case len(r.auctions.Attributes(trace.Key())) == 0:
		return false // no stranger may choose what is looked up, and the bid is judged again if its auction opens
	default:
		go r.screenAgain(ctx, offer, arrived)
	}
	return true
}

// screenAgain judges a bid on a quorum's word, since the tables that ruled it out may be behind.
func (r *Relay) screenAgain(ctx context.Context, offer *ingest.Offer, arrived time.Time) {
	var refusal *auction.Refusal
	if r.driver.inspect(func(l *membership.Epochs, now node.Time) { refusal = cutOff(l, now) }); refusal == nil {
		refusal = asRefusal(r.awaitPaymentTerms(ctx, offer.Trace.Slot))
	}
	if refusal = cmp.Or(refusal, r.treasury.Screen(&offer.Trace)); refusal != nil {
		r.refuse(ctx, offer, arrived, refusal)
		return
	}
	r.offer(ctx, []*ingest.Offer{offer}, arrived)
}

// listenerFor acts on what the node says of an offer. It does so even if the builder
// has gone, since the node must be told how a validation went.
func (r *Relay) listenerFor(ctx context.Context, offer *ingest.Offer, arrived time.Time) listener {
	var interrupt func(error)
	return func(reply host.Effect) {
		switch reply := reply.(type) {
		case admission.Validate:
			interrupt = offer.Interruptible()
			go r.validate(ctx, offer, reply, arrived)
		case host.Answer:
			switch {
			case reply.Refusal == overdue && interrupt != nil:
				go interrupt(overdue)
			case reply.Refusal != nil && reply.Refusal.Code == auction.SimulationFailed:
				go r.answerInvalid(ctx, offer, reply.Refusal, arrived.Add(answerLimit))
			case isBeatenUnread(reply.Refusal):
				r.validation.Roots.Settle(ctx, validation.Job{Offer: offer, Arrived: arrived}, reply.Refusal, func() { r.offer(ctx, []*ingest.Offer{offer}, arrived) })
			default:
				offer.Answer(asError(reply.Refusal))
			}
		}
	}
}

func isBeatenUnread(refusal *auction.Refusal) (named bool) {
	if refusal != nil {
		_, named = refusal.BeatenOn()
	}
	return named
}

func (r *Relay) newValidation() *validation.Pipeline {
	region := func(slot auction.Slot) (holders placement.Placement, voters []roster.RelayID) {
		r.driver.inspect(func(l *membership.Epochs, now node.Time) { holders, voters = l.Ahead(now, slot) })
		return holders, voters
	}
	p := &validation.Pipeline{
		Network: r.network, Validator: r.validator, Payloads: r.payloads, Admit: r.builders.Admit, SuitedTo: r.auctions.SuitedTo,
		Announced: r.auctions.Attributes, Under: r.auctions.Under,
		Blobs: validation.NewBlobs(r.setup.Self.ID, r.validator, r.payloads, r.calls, region),
	}
	p.Roots = validation.NewRoots(p)
	r.simulations = blocksim.NewQueue(r.simulator, r.setup.Self.ID, r.calls, func(slot auction.Slot) []roster.RelayID {
		_, voters := region(slot)
		return voters
	})
	if p.UntilBeaten = r.simulations.UntilBeaten; r.simulator != nil {
		p.Simulate, p.Covers = r.simulate, r.covers
	}
	return p
}

// validate carries out a Validate, and tells the node how it went.
func (r *Relay) validate(ctx context.Context, offer *ingest.Offer, job admission.Validate, arrived time.Time) {
	start := time.Now()
	reached := func(step string) {
		r.reached(step, offer.Trace.Key(), offer.Trace.Rank(), arrived)
		r.logStep(step, offer.Trace.BlockHash)
	}
	// A pledged bid is visible before it has passed, and is timed only then.
	timed := false
	mayBeServed := func(bid *auction.Bid) {
		if !timed {
			timed = true
			r.ledger.Took(bid, r.networkTime())
			r.driver.inspect(func(*membership.Epochs, node.Time) { r.arrivals[bid.Ref()] = arrived })
		}
	}
	reached("granted")
	upload, work, err := r.validation.Run(ctx, validation.Job{
		Validate: job, Offer: offer, Arrived: arrived, Received: func() { reached("received") },
		Left:   func(bytes, kept int) { r.driver.step(node.Left{Request: job.Request, Bytes: bytes, Kept: kept}) },
		Staged: func(upload replication.Upload) { r.driver.step(node.Staged{Request: job.Request, Upload: upload}) },
		Pledged: func(upload replication.Upload) {
			mayBeServed(upload.Bid)
			r.logStep("pledged", offer.Trace.BlockHash)
			r.driver.step(node.Staged{Request: job.Request, Upload: upload, Pledge: true})
		},
	})
	r.metrics.Validation.Observe(start, &err)
	if err == nil {
		reached("valid")
		r.logStep("sized", offer.Trace.BlockHash, "new_bytes", upload.NewBytes, "streamed", offer.Authenticated, "waited", start.Sub(arrived).Seconds()*1000)
		mayBeServed(upload.Bid)
	}
	r.driver.step(node.Validated{Request: job.Request, Upload: upload, Refusal: asRefusal(err), Work: work})
}

// timeVisible times the last step of a bid that entered here. Call it under the driver's lock.
func (r *Relay) timeVisible(bid *auction.Bid) {
	if arrived, entered := r.arrivals[bid.Ref()]; entered {
		r.reached("visible", bid.Key, bid.Rank, arrived)
		delete(r.arrivals, bid.Ref())
	}
}

// UsePieces implements ingest.Backend.
func (r *Relay) UsePieces(use func(*courier.Table)) {
	r.payloads.Use(func(c *courier.Courier) { use(c.Table) })
}

// Blob implements ingest.Backend.
func (r *Relay) Blob(slot auction.Slot, builder auction.PublicKey, blob payload.Piece) {
	guard.Do(func() { r.validation.Blobs.Ahead(slot, builder, blob) })
}

// Transactions implements ingest.Backend.
func (r *Relay) Transactions(slot auction.Slot, builder auction.PublicKey, transactions payload.Payload) {
	guard.Do(func() { r.validation.TransactionsAhead(slot, builder, transactions) })
}

// SavedBid implements ingest.Backend.
func (r *Relay) SavedBid(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, nth int) (payload.Payload, error) {
	_, p, err := r.askForPayload(ctx, func(request host.RequestID) node.Event {
		return node.ReadBack{Request: request, Slot: slot, BlockHash: blockHash, Builder: builder, Nth: nth}
	})
	return p, r.unlessExpired(ctx, slot, err)
}
