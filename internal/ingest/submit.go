package ingest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// jsonPrefixBytes covers a JSON submission's message, even when indented.
const jsonPrefixBytes = 2 << 10

// rbuilder always asks for cancellations, and of the headers that it sends only this kind can be set.
const (
	consentHeader = "X-Api-Token"
	consentValue  = "firm-bids"
)

var errNoCancellations = auction.Refuse("cancellations_disabled",
	"cancellations are disabled: a saved bid stands until it is beaten. To bid on those terms, leave out ?cancellations=1, "+
		"or send the header %[1]s: %[2]s (in rbuilder, api_token_header = %[2]q), or ask the co-op to set firm_bids in your roster entry",
	consentHeader, consentValue)

// submitBlock serves whole-body bids. Most are beaten, and are answered from
// their first bytes.
func (a *API) submitBlock(w http.ResponseWriter, r *http.Request) error {
	bid := &wholeBody{api: a, body: web.NewBody(w, r, a.bidMemory)}
	defer bid.body.Release()
	if err := bid.submit(r); err != nil {
		a.mux.Refuse(bid.body, forBuilder(a.mux.ReplyTo(err)))
	}
	return nil
}

// wholeBody is a bid on the standard endpoint.
type wholeBody struct {
	Offer
	api    *API
	body   *web.Body
	fork   eth.Fork
	text   []byte          // JSON that was read to its end in search of the trace
	pieces payload.Payload // nil until read
}

func (b *wholeBody) submit(r *http.Request) (err error) {
	if err := b.body.Open(maxBidBytes, maxJSONBidBytes); err != nil {
		return err
	}
	if err := b.readTrace(); err != nil {
		return err
	}
	if expectsCancellations(r) && !b.api.backend.ConsentsToFirmBids(b.Trace.Builder) {
		return errNoCancellations
	}
	if b.fork, err = b.api.backend.Network().ForkAt(b.Trace.Slot); err != nil {
		return err
	}
	if err := web.CheckVersion(r, b.fork); err != nil {
		return err
	}
	answer := make(chan error, 1)
	b.Sender, b.Throttle = b.body.Sender, b.api.mux.Throttle(b.body.Sender)
	// Anyone can replay a signed trace, so the address is part of the name.
	b.Source = b.Sender + " " + b.Trace.Builder.String()
	b.Fetch, b.Answer = b.fetch, func(err error) { answer <- err }
	b.api.backend.Bid(r.Context(), &b.Offer)
	return <-answer
}

// expectsCancellations reports whether a request's sender may think that a later bid will replace this one.
func expectsCancellations(r *http.Request) bool {
	wish := r.URL.Query().Get("cancellations")
	return wish != "" && wish != "0" && wish != "false" && r.Header.Get(consentHeader) != consentValue
}

// readTrace reads as little of the body as it can.
func (b *wholeBody) readTrace() error {
	if b.body.IsSSZ {
		prefix, err := b.body.Peek(eth.PrefixSize)
		if err == nil {
			b.Trace, err = eth.TraceFromPrefix(prefix)
		}
		return err
	}
	prefix, err := b.body.Peek(jsonPrefixBytes)
	if err != nil {
		return err
	}
	if b.Trace, err = eth.MessageFromJSON(prefix); err == nil {
		b.LateSignature = b.lateSignature
		return nil
	}
	// JSON promises no order, so the message may be anywhere.
	return b.body.Decode(b.api.decoding, func(text []byte) (err error) {
		b.text = text
		b.Trace, err = eth.TraceFromJSON(text)
		return err
	})
}

func (b *wholeBody) lateSignature(ctx context.Context, arrived func(payload.Piece)) (eth.Signature, error) {
	if err := b.readPieces(ctx, arrived); err != nil {
		return eth.Signature{}, err
	}
	trace, err := eth.TraceFromPrefix(b.pieces[0].Data)
	return trace.Signature, err
}

func (b *wholeBody) fetch(ctx context.Context, arrived func(payload.Piece)) (pieces payload.Payload, err error) {
	// Once fetched, the payload is the backend's to bound.
	defer b.body.Release()
	if b.pieces == nil {
		err = b.readPieces(ctx, arrived)
	}
	pieces, b.pieces, b.text = b.pieces, nil, nil
	return pieces, err
}

// readPieces cuts the body into pieces as it arrives.
func (b *wholeBody) readPieces(ctx context.Context, arrived func(payload.Piece)) error {
	cut := func(from io.Reader) (err error) {
		from = b.api.claimForSlot(b.api.uploaded, b.Source, b.Trace.Slot).Meter(ctx, from)
		if b.body.IsSSZ {
			b.pieces, err = submission.ReadSSZ(b.fork, from, arrived)
		} else {
			b.pieces, err = eth.ReadJSON(b.fork, from, arrived)
		}
		return err
	}
	if b.text != nil {
		return cut(bytes.NewReader(b.text))
	}
	return b.body.Stream(ctx, cut)
}

// forBuilder words a reply as builders expect. rbuilder goes by the text, and
// on "submission for past slot" or any mention of "simulation failed" it stops
// bidding for the slot at every relay, so no other cause may read like those.
func forBuilder(e web.ErrorReply) web.ErrorReply {
	const simulationFailed = "simulation failed"
	switch e.Reason {
	case auction.Outbid:
		e.Message = "accepted bid below floor, skipped validation"
	case auction.UnknownParent, auction.AbandonedParent:
		e.Message = "payload attributes not (yet) known"
	case auction.PastSlot:
		e.Message = "submission for past slot"
	case auction.SimulationFailed:
		e.Message = simulationFailed + ": " + strings.TrimPrefix(e.Message, simulationFailed+": ")
	default:
		e.Message = strings.ReplaceAll(e.Message, simulationFailed, "simulation error")
	}
	return e
}
