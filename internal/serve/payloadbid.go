package serve

import (
	"net/http"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// wrongAuth refuses request auth that was made for another builder or slot.
const wrongAuth auction.Code = "wrong_request_auth"

// getPayloadBid is getHeader from Gloas on.
func (a *API) getPayloadBid(w http.ResponseWriter, r *http.Request) error {
	request, err := a.readBidRequest(r, eth.Envelopes)
	if err != nil {
		return err
	}
	parentRoot, err := eth.ParseHash(r.PathValue("parent_root"))
	if err != nil {
		return web.Invalid("parent_root", err)
	}
	_, ok := a.authenticate(w, r, request.proposer, a.signs.proposing.Contains(request.proposer), func(body []byte, isSSZ bool) (eth.RequestAuth, error) {
		auth, err := eth.ParseRequestAuth(body, isSSZ)
		if err == nil && auth.Slot != request.key.Slot {
			err = auction.Refuse(wrongAuth, "the request auth is for slot %d, not %d", auth.Slot, request.key.Slot)
		}
		return auth, err
	})
	if !ok {
		return nil
	}
	bid, err := a.backend.Header(r.Context(), request.key, &parentRoot, request.proposer, sentAt(r))
	if err == nil {
		a.answer(w, r, request, bid)
	}
	return err
}

func (a *API) submitPreferences(w http.ResponseWriter, r *http.Request) error {
	proposer, err := proposerIn(r)
	if err != nil {
		return err
	}
	var paymentCap eth.Gwei
	auth, ok := a.authenticate(w, r, proposer, false, func(body []byte, isSSZ bool) (auth eth.RequestAuth, err error) {
		if paymentCap, auth, err = eth.ParseBuilderPreferences(body, isSSZ); err != nil {
			return auth, err
		}
		if auth.Slot < a.backend.Network().SlotAt(a.backend.Now()) {
			return auth, auction.Refuse(auction.PastSlot, "slot %d is over", auth.Slot)
		}
		_, err = a.backend.Network().ForkOn(auth.Slot, eth.Envelopes)
		return auth, err
	})
	if !ok {
		return nil
	}
	isFirst, err := a.backend.SetPaymentCap(r.Context(), auth.Slot, proposer, paymentCap)
	if err == nil {
		a.signs.heardFrom(proposer, web.ClientOf(r).Tag(), isFirst)
		w.WriteHeader(http.StatusAccepted)
	}
	return err
}

// authenticate checks that a request's body holds proposer's auth for this network, or answers with the reason why not.
func (a *API) authenticate(w http.ResponseWriter, r *http.Request, proposer auction.PublicKey, urgent bool, parse func(body []byte, isSSZ bool) (eth.RequestAuth, error)) (auth eth.RequestAuth, ok bool) {
	body := web.NewBody(w, r, a.memory)
	defer body.Release()
	if !urgent {
		body.Client.Standing = web.Unlikely
	}
	err := body.Open(maxAuthBytes, maxAuthBytes)
	if err == nil {
		err = a.mux.Decode(body, func(data []byte) (err error) {
			switch auth, err = parse(data, body.IsSSZ); {
			case err != nil:
				return err
			case !slices.ContainsFunc(a.backend.URLs(), auth.Names):
				return auction.Refuse(wrongAuth, "the request auth is for %.100q, which is none of this network's URLs %q", auth.Data, a.backend.URLs())
			case auth.Parameters() != "":
				return auction.Refuse(wrongAuth, "the request auth asks for %.100q, and this network honours no parameters", auth.Parameters())
			}
			return nil
		})
	}
	if err == nil {
		err = a.mux.Check(body.Context(), body.Client, func() error {
			if !auth.SignedBy(a.backend.Network(), proposer) {
				return auction.Refuse(web.Unauthorized, "the request auth is not signed by %s", proposer)
			}
			return nil
		})
	}
	if err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return auth, err == nil
}
