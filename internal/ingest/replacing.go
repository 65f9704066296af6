package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var (
	errMayNotReplace = auction.Refuse(auction.NoCancellations, "only a builder that was listed when it logged in may replace its bids")
	errConsentGone   = auction.Refuse(auction.Unavailable, "the builder is no longer listed for firm bids")
)

// checkEvery keeps a stream's checks of replacements to about a tenth of a core for each parent.
const checkEvery = 10 * time.Millisecond

// replace hands over a replaceable bid once its signature holds, since the auction withdraws earlier bids on sight of it.
func (s *session) replace(ctx context.Context, offer *Offer) {
	if offer.SignedLast() {
		go s.replaceOnceRead(ctx, offer)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unchecked = append(s.unchecked, offer); !s.checking {
		s.checking = true
		go func() {
			for offers := s.takeUnchecked(); offers != nil; offers = s.takeUnchecked() {
				s.api.backend.Bid(ctx, s.dropForged(offers)...)
				wait.For(ctx, checkEvery)
			}
		}()
	}
}

func (s *session) takeUnchecked() (offers []*Offer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	offers, s.unchecked, s.checking = s.unchecked, nil, s.unchecked != nil
	return offers
}

// dropForged leaves unchecked a bid that a signed one replaces, as it can withdraw nothing more.
func (s *session) dropForged(offers []*Offer) []*Offer {
	signed := map[auction.Key]uint64{}
	for i, offer := range slices.Backward(offers) {
		if offer.Sequence < signed[offer.Trace.Key()] {
			continue
		}
		if err := offer.Trace.Verify(s.api.backend.Network()); err != nil {
			offer.Answer(err)
			offers[i] = nil
		} else {
			signed[offer.Trace.Key()] = offer.Sequence
		}
	}
	return slices.DeleteFunc(offers, func(offer *Offer) bool { return offer == nil })
}

func (s *session) replaceOnceRead(ctx context.Context, offer *Offer) {
	var pieces payload.Payload
	if err := guard.Run(func() (err error) {
		if pieces, err = offer.FetchSigned(ctx, nil); err != nil {
			return err
		}
		return offer.Trace.Verify(s.api.backend.Network())
	}); err != nil {
		s.api.backend.TurnedAway(offer, err)
		offer.Answer(err)
		return
	}
	offer.Fetch = func(context.Context, func(payload.Piece)) (payload.Payload, error) { return pieces, nil }
	s.api.backend.Bid(ctx, offer)
}

// needConsent keeps a bid that is firm only by its builder's listing from being stored on a list that is out of date.
func (a *API) needConsent(offer *Offer) {
	fetch, builder := offer.Fetch, offer.Trace.Builder
	offer.Fetch = func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		if err := a.backend.Ready(); err != nil || !a.backend.ConsentsToFirmBids(builder) {
			return nil, cmp.Or[error](err, errConsentGone)
		}
		return fetch(ctx, arrived)
	}
}
