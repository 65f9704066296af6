package serve

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// clockDisparity is the consensus specs' allowance. Clients send the next epoch's preferences just as an epoch starts.
const clockDisparity = 500 * time.Millisecond

// getPayloadBid is getHeader from Gloas on.
func (a *API) getPayloadBid(w http.ResponseWriter, r *http.Request) error {
	request, err := a.readBidRequest(r, eth.Envelopes)
	if err != nil {
		return err
	}
	auth, ok := a.authenticate(w, r, request.proposer, a.signs.proposing.Contains(request.proposer), func(body []byte, isSSZ bool) (eth.RequestAuth, error) {
		return a.parseAuthFor(request.key.Slot, body, isSSZ)
	})
	if !ok {
		return nil
	}
	a.backend.ClosePaymentCap(request.key.Slot, request.proposer)
	return a.serveBid(w, r, request, auth)
}

func (a *API) submitPreferences(w http.ResponseWriter, r *http.Request) error {
	proposer, err := proposerIn(r)
	if err != nil {
		return err
	}
	if err := a.needsBLS("builder preferences"); err != nil {
		return err
	}
	var paymentCap eth.Gwei
	auth, ok := a.authenticate(w, r, proposer, false, func(body []byte, isSSZ bool) (auth eth.RequestAuth, err error) {
		if paymentCap, auth, err = eth.ParseBuilderPreferences(body, isSSZ); err != nil {
			return auth, err
		}
		return auth, a.checkLookahead(auth.Slot)
	})
	if !ok {
		return nil
	}
	// A client may hang up within a second, and not ask again.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), registerPatience)
	defer cancel()
	terms := make(chan error, 1)
	go func() { terms <- a.setTermsWithCap(ctx, r, auth.Slot, proposer) }()
	isFirst, err := a.backend.SetPaymentCap(ctx, auth.Slot, proposer, paymentCap)
	if err == nil {
		a.signs.heardFrom(proposer, web.ClientOf(r).Tag(), isFirst)
	}
	if err = cmp.Or(err, <-terms); err == nil {
		w.WriteHeader(http.StatusAccepted)
	}
	return err
}

// checkLookahead refuses a slot that is over, or whose proposer the chain has yet to choose.
func (a *API) checkLookahead(slot auction.Slot) error {
	network, now := a.backend.Network(), a.backend.Now()
	switch next := network.Epoch(network.SlotAt(now.Add(clockDisparity))) + 1; {
	case slot < network.SlotAt(now):
		return auction.Refuse(auction.PastSlot, "slot %d is over", slot)
	case network.Epoch(slot) > next:
		return auction.Refuse(auction.WrongProposer, "slot %d has no proposer yet: they are chosen up to epoch %d", slot, next)
	}
	_, err := network.ForkOn(slot, eth.Envelopes)
	return cmp.Or(err, network.NeedsBLS(slot, "builder preferences"))
}

// needsBLS refuses a request that is signed with BLS once the chain is in Izar.
func (a *API) needsBLS(what string) error {
	network := a.backend.Network()
	return network.NeedsBLS(network.SlotAt(a.backend.Now()), what)
}
