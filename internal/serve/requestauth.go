package serve

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// wrongAuth refuses request auth that was made for another builder or slot.
const wrongAuth auction.Code = "wrong_request_auth"

// unlistedSlots is how long a relay reports that it has refused a proposer for its URL. It is about an hour.
const unlistedSlots = 300

// recentAuths is how many are remembered.
const recentAuths = 64

// authenticate checks that a request's body holds proposer's auth for this network, or answers with the reason why not.
func (a *API) authenticate(w http.ResponseWriter, r *http.Request, proposer auction.PublicKey, urgent bool, parse func(body []byte, isSSZ bool) (eth.RequestAuth, error)) (auth eth.RequestAuth, ok bool) {
	body := web.NewBody(w, r, a.memory)
	defer body.Release()
	if !urgent {
		body.Client.Standing = web.Unlikely
	}
	// Any known fork will do. Auth has one form, and Prysm and Commit-Boost call that Gloas whatever the slot's fork is.
	err := web.CheckKnownVersion(r)
	if err == nil {
		err = body.Open(maxAuthBytes, maxAuthBytes)
	}
	if err == nil {
		err = a.mux.Decode(body, func(data []byte) (err error) {
			if auth, err = parse(data, body.IsSSZ); err != nil {
				return err
			}
			return a.checkAddressee(auth)
		})
		if err != nil {
			a.noteUnlisted(body.Context(), body.Client, auth, proposer)
		}
	}
	if err == nil {
		err = a.checkSigner(body.Context(), body.Client, auth, proposer)
	}
	if err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return auth, err == nil
}

type authText struct {
	text  string
	isSSZ bool
}

// parseAuthFor reads the auth of a request for a slot's bid. Decoding it each time would be a fifth of the request's cost.
func (a *API) parseAuthFor(slot auction.Slot, data []byte, isSSZ bool) (_ eth.RequestAuth, err error) {
	text := authText{string(data), isSSZ}
	auth, known := a.parsed.Get(text)
	if !known {
		if auth, err = eth.ParseRequestAuth(data, isSSZ); err == nil {
			a.parsed.Add(text, auth)
		}
	}
	if err == nil && auth.Slot != slot {
		err = auction.Refuse(wrongAuth, "the request auth is for slot %d, not %d", auth.Slot, slot)
	}
	return auth, err
}

// authenticateHandshake is authenticate for a websocket, whose request has no body.
func (a *API) authenticateHandshake(r *http.Request, request bidRequest) (auth eth.RequestAuth, err error) {
	const name = "X-Request-Auth"
	data, err := base64.StdEncoding.DecodeString(r.Header.Get(name))
	if err != nil || len(data) == 0 {
		return auth, web.Invalid(name, errors.New("want the signed request auth's SSZ, in base64 with padding"))
	}
	if auth, err = a.parseAuthFor(request.key.Slot, data, true); err != nil {
		return auth, err
	}
	client := web.ClientOf(r)
	if err = a.checkAddressee(auth); err != nil {
		a.noteUnlisted(r.Context(), client, auth, request.proposer)
		return auth, err
	}
	if !a.signs.proposing.Contains(request.proposer) {
		client.Standing = web.Unlikely
	}
	return auth, a.checkSigner(r.Context(), client, auth, request.proposer)
}

// checkAddressee refuses auth that is for another builder, or asks for what this network does not do.
func (a *API) checkAddressee(auth eth.RequestAuth) error {
	_, known := timesIn(auth)
	switch parameters := auth.Parameters(); {
	case !a.isListed(auth, auth.Slot):
		return auction.Refuse(wrongAuth, "the request auth is for %.100q, which is none of this network's URLs %q", auth.Data, a.backend.URLs(auth.Slot))
	case strings.Contains(parameters, "delegate="):
		return auction.Refuse(wrongAuth, "delegated request auth must be HOST?delegate=0xKEY&signature=0xSIGNATURE, in lower-case hex")
	case !known:
		return auction.Refuse(wrongAuth, "the request auth asks for %.100q, and this network honours no parameters but %s and %s, each once and in milliseconds", parameters, delayParameter, marginParameter)
	}
	return nil
}

func (a *API) isListed(auth eth.RequestAuth, slot auction.Slot) bool {
	return slices.ContainsFunc(a.backend.URLs(slot), auth.Names)
}

// noteUnlisted takes only the word of an auction's proposer, so that no stranger can raise a warning.
func (a *API) noteUnlisted(ctx context.Context, client web.Client, auth eth.RequestAuth, proposer auction.PublicKey) {
	client.Standing = web.Unlikely
	if auth.Host() != "" && !a.isListed(auth, auth.Slot) && a.signs.proposing.Contains(proposer) && a.checkSigner(ctx, client, auth, proposer) == nil {
		a.unlisted.Store(&auth)
	}
}

// UnlistedHost returns the one that a proposer has lately named, if the network still has no URL with it.
func (a *API) UnlistedHost(onSale auction.Slot) string {
	if auth := a.unlisted.Load(); auth != nil && max(auth.Slot, onSale)-min(auth.Slot, onSale) < unlistedSlots && !a.isListed(*auth, onSale) {
		return auth.Host()
	}
	return ""
}

// signedAuth is auth that has proved to be its proposer's.
type signedAuth struct {
	eth.RequestAuth
	proposer auction.PublicKey
}

// checkSigner checks a proposer's auth once, since all its requests for a slot bring the same.
func (a *API) checkSigner(ctx context.Context, client web.Client, auth eth.RequestAuth, proposer auction.PublicKey) error {
	signed := signedAuth{auth, proposer}
	if a.signed.Contains(signed) {
		return nil
	}
	return a.mux.Check(ctx, client, func() error {
		if !a.signed.Contains(signed) && !auth.SignedBy(a.backend.Network(), proposer) {
			return auction.Refuse(web.Unauthorized, "the request auth is not signed by %s, or by its delegate for slot %d", proposer, auth.Slot)
		}
		if a.signs.proposing.Contains(proposer) { // anybody can sign auth for a key of their own
			a.signed.Add(signed, struct{}{})
		}
		return nil
	})
}
