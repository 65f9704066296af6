package serve

import (
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/web"
)

func (a *API) status(http.ResponseWriter, *http.Request) error {
	if err := a.backend.Ready(); err != nil {
		return auction.Refuse(auction.Unavailable, "%v", err)
	}
	return nil
}

// bidRequest is what all requests for a bid have in common.
type bidRequest struct {
	key      auction.Key
	proposer auction.PublicKey
	wantsSSZ bool
	// parentRoot is nil before Gloas.
	parentRoot *auction.Hash
}

func (a *API) readBidRequest(r *http.Request, flow eth.Flow) (request bidRequest, err error) {
	if request.key.Slot, request.key.Parent, err = web.SlotAndHashIn(r, "parent_hash"); err != nil {
		return request, err
	}
	if request.proposer, err = proposerIn(r); err != nil {
		return request, err
	}
	if request.wantsSSZ, err = web.AcceptsSSZ(r); err != nil {
		return request, err
	}
	if flow == eth.Envelopes {
		root, err := eth.ParseHash(r.PathValue("parent_root"))
		if err != nil {
			return request, web.Invalid("parent_root", err)
		}
		request.parentRoot = &root
	}
	if _, err = a.backend.Network().ForkOn(request.key.Slot, flow); err != nil {
		return request, err
	}
	return request, a.backend.Network().NeedsBLS(request.key.Slot, "a request to a builder")
}

func proposerIn(r *http.Request) (auction.PublicKey, error) {
	proposer, err := eth.ParseValidatorKey(r.PathValue("pubkey"))
	if err != nil {
		return proposer, web.Invalid("pubkey", err)
	}
	return proposer, nil
}

func (a *API) answer(w http.ResponseWriter, r *http.Request, request bidRequest, bid *eth.SignedBuilderBid) {
	if bid == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	a.mux.Welcome(r)
	if request.wantsSSZ {
		web.WriteVersioned(w, bid.Fork, true, bid.SSZ())
	} else {
		web.WriteVersioned(w, bid.Fork, false, bid.JSON())
	}
}

func (a *API) getHeader(w http.ResponseWriter, r *http.Request) error {
	request, err := a.readBidRequest(r, eth.BlindedBlocks)
	if err != nil {
		return err
	}
	return a.serveBid(w, r, request, eth.RequestAuth{})
}

func (a *API) serveBid(w http.ResponseWriter, r *http.Request, request bidRequest, auth eth.RequestAuth) error {
	t, err := a.timingOf(r, request.key.Slot, auth)
	if err != nil {
		return err
	}
	asOf, err := a.awaitMoment(r, t)
	if err != nil {
		return err
	}
	bid, err := a.backend.Header(r.Context(), request.key, request.parentRoot, request.proposer, asOf)
	if err == nil {
		a.answer(w, r, request, bid)
	} else if headers.CameLate(err) { // or one long wait would slow the pace, and make all the next as long
		a.mux.Refund(r)
	}
	return err
}

// sentAt reads Date-Milliseconds. The header is a hint, so a proposer that garbles it, or
// gives a time that is nowhere near its slot, as in other units, is served as one that left it out.
func sentAt(r *http.Request, slotStart time.Time) time.Time {
	milliseconds, err := strconv.ParseInt(r.Header.Get("Date-Milliseconds"), 10, 64)
	if sent := time.UnixMilli(milliseconds); err == nil && sent.Sub(slotStart).Abs() <= time.Hour {
		return sent
	}
	return time.Time{}
}
