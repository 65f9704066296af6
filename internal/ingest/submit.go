package ingest

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// submitBlock serves whole-body bids.
func (a *API) submitBlock(w http.ResponseWriter, r *http.Request) error {
	body := web.NewBody(w, r, a.bidMemory)
	defer body.Release()
	if err := a.submit(r, body); err != nil {
		a.mux.Refuse(body, wholebody.RewordHTTP(a.mux.ReplyTo(err)))
	}
	return nil
}

func (a *API) submit(r *http.Request, body *web.Body) error {
	var dehydrated error
	if wholebody.IsDehydrated(r) {
		dehydrated = wholebody.ErrDehydrated
	}
	bid, err := wholebody.Open(r, body, a.mux)
	if err != nil {
		return cmp.Or(dehydrated, err)
	}
	err = bid.Check(a.backend.Network())
	if wholebody.ExpectsCancellations(r) && !a.backend.ConsentsToFirmBids(bid.Trace.Builder) {
		err = a.byTheList(wholebody.ErrNoCancellations)
	}
	if err = cmp.Or(dehydrated, err); err != nil {
		a.backend.TurnedAway(&Offer{Trace: bid.Trace, ParentRoot: bid.Trace.ParentRoot, Sender: body.Client.Sender()}, err)
		return err
	}
	// Anyone can replay a signed trace, so the address is part of the name.
	sender := body.Client.Sender()
	source := sender + " " + bid.Trace.Builder.String()
	defer a.bodies.Add(source, bid)()
	answer := make(chan error, 1)
	var taken atomic.Bool // by Fetch, or by an eviction that comes first
	offer := &Offer{
		Trace: bid.Trace, ParentRoot: bid.Trace.ParentRoot, Trustless: bid.Trustless, Pessimistic: bid.Pessimistic, Unasked: true,
		Sender: sender, Network: body.Client.Network(), Throttle: a.mux.Throttle(body.Client), Answer: func(err error) { answer <- err },
	}
	offer.Fetch = func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		if taken.Swap(true) {
			return nil, context.Cause(body.Context())
		}
		defer body.Release() // once fetched, the payload is the backend's to bound
		return bid.Read(ctx, a.claimForSlot(a.uploaded, source, bid.Trace.Slot), offer.Foresight, arrived)
	}
	if wholebody.ExpectsCancellations(r) {
		a.needConsent(offer, consent{always: true})
	}
	a.backend.Bid(r.Context(), offer)
	select {
	case err = <-answer:
	case <-body.Context().Done():
		if !taken.Swap(true) {
			return context.Cause(body.Context())
		}
		err = <-answer
	}
	if err == nil && a.backend.ListsBuilder(bid.Trace.Builder) {
		a.mux.Know(body.Client.Tag(), web.Builder)
	}
	return err
}
