package serve

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// TermsKeeper is the part of a Backend that keeps proposers' terms.
type TermsKeeper interface {
	// SetTerms checks the token.
	SetTerms(context.Context, TermsRequest) error
	// SetTermsFor is SetTerms for a slot's proposer. It also refuses if that slot's terms are already fixed otherwise.
	SetTermsFor(context.Context, auction.Slot, TermsRequest) error
	// SetSignedTerms takes terms whose signature has been checked.
	SetSignedTerms(context.Context, eth.SignedTerms) error
}

// setTerms is for a proposer whose client can add nothing to its requests.
func (a *API) setTerms(w http.ResponseWriter, r *http.Request) error {
	validator, err := proposerIn(r)
	if err != nil {
		return err
	}
	request, asked, err := termsIn(r.Header, r.URL.RawQuery)
	if !asked {
		return auction.Refuse(auction.Malformed, "the request names no terms: give filtering, trusted_builders or disable_optimistic in its query")
	} else if err != nil {
		return err
	}
	// net/http notices a hang-up only past the body's end. A request that outlived its sender could undo a later one.
	if body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxAuthBytes)); err != nil {
		return web.Invalid("body", err)
	} else if bytes.ContainsAny(body, ":=") {
		return auction.Refuse(auction.Malformed, "no terms were set, as the body has fields: give terms in the query or in %s", preferencesHeader)
	}
	request.Validators = []auction.PublicKey{validator}
	return a.backend.SetTerms(r.Context(), request)
}

// termsWithRegistrations returns what sets the terms that came with a batch, if any did. That may outlive the request.
func (a *API) termsWithRegistrations(r *http.Request, batch []eth.Registration) func(context.Context) error {
	request, asked, err := termsIn(r.Header, r.URL.RawQuery)
	request.Periodic, request.SenderGone = true, senderGone(r)
	return func(ctx context.Context) error {
		if !asked || err != nil {
			return err
		}
		for i := range batch {
			request.Validators = append(request.Validators, batch[i].Validator)
		}
		return a.backend.SetTerms(ctx, request)
	}
}

// senderGone is for work that outlives its request.
func senderGone(r *http.Request) func() bool {
	waiting, answeredBy := r.Context(), time.Now().Add(registerPatience)
	return func() bool { return waiting.Err() != nil || !time.Now().Before(answeredBy) }
}

// setTermsWithCap sets those that came with a slot's builder preferences, if any did.
func (a *API) setTermsWithCap(ctx context.Context, r *http.Request, slot auction.Slot, proposer auction.PublicKey) error {
	request, asked, err := termsIn(r.Header, r.URL.RawQuery)
	if !asked || err != nil {
		return err
	}
	request.Validators, request.SenderGone = []auction.PublicKey{proposer}, senderGone(r)
	return a.backend.SetTermsFor(ctx, slot, request)
}

func (a *API) setSignedTerms(w http.ResponseWriter, r *http.Request) error {
	body := web.NewBody(w, r, a.memory)
	defer body.Release()
	body.Client.Standing = web.Unlikely // a proposer in its slot has better things to ask
	var signed eth.SignedTerms
	err := a.needsBLS("terms")
	if err == nil {
		err = body.Open(maxAuthBytes, maxAuthBytes)
	}
	if err == nil {
		err = a.mux.Decode(body, func(data []byte) (err error) {
			signed, err = eth.ParseSignedTerms(data, body.IsSSZ)
			return err
		})
	}
	if err == nil {
		err = a.mux.Check(body.Context(), body.Client, func() error { return signed.Verify(a.backend.Network()) })
	}
	if err == nil {
		err = a.backend.SetSignedTerms(r.Context(), signed)
	}
	if err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return nil
}
