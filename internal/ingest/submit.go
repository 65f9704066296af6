package ingest

import (
	"context"
	"net/http"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const noCancellations auction.Code = "cancellations_disabled"

// jsonPrefixBytes covers a JSON submission's message, even when indented.
const jsonPrefixBytes = 2 << 10

// submitBlock serves whole-body bids. Most are beaten, and are answered from
// their first bytes.
func (a *API) submitBlock(w http.ResponseWriter, r *http.Request) error {
	if err := a.submit(w, r); err != nil {
		web.ReplyEarly(w, r, forBuilder(a.mux.ReplyTo(err)))
	}
	return nil
}

func (a *API) submit(w http.ResponseWriter, r *http.Request) error {
	if wish := r.URL.Query().Get("cancellations"); wish != "" && wish != "0" && wish != "false" {
		return auction.Refuse(noCancellations, "cancellations are disabled")
	}
	isSSZ, err := web.SendsSSZ(r)
	if err != nil {
		return err
	}
	sender := web.SenderOf(r.RemoteAddr)
	if err := a.bidsInFlight.Take(sender, 1); err != nil {
		return err
	}
	defer a.bidsInFlight.GiveBack(sender, 1)

	limit := maxJSONBidBytes
	if isSSZ {
		limit = maxBidBytes
	}
	body, err := web.OpenBody(w, r, limit, a.bidMemory)
	if err != nil {
		return err
	}
	defer body.Release()
	s := &submission{allowance: a.allowance, body: body, isSSZ: isSSZ}
	s.Sender, s.Throttle = sender, a.bidChecks.Throttle(sender)
	if err := s.screen(r.Context()); err != nil {
		return err
	}
	if s.fork, err = a.backend.Network().ForkAt(s.Trace.Slot); err != nil {
		return err
	}
	if err := web.CheckVersion(r, s.fork); err != nil {
		return err
	}
	answer := make(chan error, 1)
	s.Answer = func(err error) { answer <- err }
	a.backend.Bid(r.Context(), &s.Offer)
	return <-answer
}

// submission is a whole-body bid on its way to becoming an Offer.
type submission struct {
	Offer
	allowance *allowance
	body      *web.Body
	isSSZ     bool
	fork      eth.Fork
	counted   bool
}

// screen fills in the Offer, reading as little as it can.
func (s *submission) screen(ctx context.Context) (err error) {
	if s.isSSZ {
		err = s.screenSSZ()
	} else {
		err = s.screenJSON(ctx)
	}
	// Anyone can replay a signed trace, so the address is part of the name.
	s.Source = s.Sender + " " + s.Trace.Builder.String()
	s.Fetch = s.fetch
	return err
}

func (s *submission) screenSSZ() error {
	prefix, err := s.body.Prefix(eth.PrefixSize)
	if err != nil {
		return err
	}
	s.Trace, err = eth.TraceFromPrefix(prefix)
	return err
}

func (s *submission) screenJSON(ctx context.Context) error {
	prefix, err := s.body.Prefix(jsonPrefixBytes)
	if err != nil {
		return err
	}
	if s.Trace, err = eth.MessageFromJSON(prefix); err == nil {
		s.LateSignature = s.lateSignature
		return nil
	}
	// JSON promises no order, so the message may be anywhere.
	whole, err := s.body.All(ctx)
	if err != nil {
		return err
	}
	s.Trace, err = eth.TraceFromJSON(whole)
	return err
}

func (s *submission) lateSignature(ctx context.Context) (eth.Signature, error) {
	whole, err := s.read(ctx)
	if err != nil {
		return eth.Signature{}, err
	}
	trace, err := eth.TraceFromJSON(whole)
	return trace.Signature, err
}

func (s *submission) fetch(ctx context.Context) (payload.Payload, error) {
	// Once fetched, the payload is the backend's to bound.
	defer s.body.Release()
	whole, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	if s.isSSZ {
		return eth.SplitSSZ(s.fork, whole)
	}
	return eth.SplitJSON(s.fork, whole)
}

// read returns the whole body, and counts it against the source the first time.
func (s *submission) read(ctx context.Context) ([]byte, error) {
	if s.counted {
		return s.body.All(ctx)
	}
	s.counted = true
	if err := s.allowance.check(s.Source, s.Trace.Slot); err != nil {
		return nil, err
	}
	whole, err := s.body.All(ctx)
	s.allowance.spend(s.Source, s.Trace.Slot, int64(len(whole)))
	return whole, err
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
