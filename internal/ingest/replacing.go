package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

var (
	errMayNotReplace = auction.Refuse(auction.NoCancellations, "only a builder that was listed when it logged in may replace its bids")
	errConsentGone   = auction.Refuse(auction.Unavailable, "the builder is no longer listed for firm bids")
	errOutnumbered   = auction.Refuse(auction.StaleSequence, "already using a newer payload")
)

// checkEvery keeps a stream's checks of replacements to about a tenth of a core for each parent.
const checkEvery = 10 * time.Millisecond

// maxRevealed bounds the checks that a builder costs whose every bid is refused.
const maxRevealed = 4

// signatureLimit is the time of any upload, and of the wait for a check.
const signatureLimit = 2 * time.Second

// replace hands over a replaceable bid once its signature holds, since the auction withdraws earlier bids on sight of it.
func (s *session) replace(ctx context.Context, offer *Offer) {
	answer, answered := offer.Answer, s.api.backend.Holding(offer)
	offer.checkBy = time.Now().Add(signatureLimit)
	offer.Answer = func(err error) {
		answered()
		answer(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unchecked = append(s.unchecked, offer); !s.checking {
		s.checking = true
		go func() {
			for offers := s.takeUnchecked(); offers != nil; offers = s.takeUnchecked() {
				s.api.backend.Bid(ctx, s.latestSigned(ctx, offers)...)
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

// latestSigned returns those of some offers that the auction must see. One that a signed bid replaces is neither read nor checked.
func (s *session) latestSigned(ctx context.Context, offers []*Offer) (signed []*Offer) {
	latest, replaced := map[auction.Key]*Offer{}, map[*Offer][]*Offer{}
	var overloaded error
	for _, offer := range slices.Backward(offers) {
		if next := latest[offer.Trace.Key()]; next != nil && offer.Sequence < next.Sequence {
			replaced[next] = append(replaced[next], offer)
		} else if overloaded != nil { // the rest have waited longer still
			s.turnAway(overloaded, offer)
		} else if err := guard.Run(func() error { return s.checkSignature(ctx, offer) }); err != nil {
			if refusal, is := errors.AsType[*auction.Refusal](err); is && refusal.Code == auction.Overloaded {
				overloaded = err
			}
			s.turnAway(err, offer)
		} else {
			latest[offer.Trace.Key()], signed = offer, append(signed, offer)
		}
	}
	for next, earlier := range replaced {
		answer := next.Answer
		next.Answer = func(err error) {
			s.answerHidden(ctx, earlier, next, s.whyReplaced(err))
			answer(err)
		}
	}
	slices.Reverse(signed)
	return signed
}

// answerHidden gives offers turns of their own if a replacement that is no lower was refused:
// the latest few, which may yet stand, and the lowest, which ends most. It does not block.
func (s *session) answerHidden(ctx context.Context, latestFirst []*Offer, replacement *Offer, why error) {
	byValue := func(a, b *Offer) int { return bytes.Compare(a.Trace.Value[:], b.Trace.Value[:]) }
	var revealed []*Offer
	lowest := slices.MinFunc(latestFirst, byValue)
	for _, offer := range latestFirst {
		if errors.Is(why, errOutnumbered) && byValue(offer, replacement) <= 0 && (len(revealed) < maxRevealed || offer == lowest) {
			revealed = append(revealed, offer)
		} else {
			s.turnAway(why, offer)
		}
	}
	if len(revealed) == 0 {
		return
	}
	go func() {
		var signed []*Offer
		checkBy := time.Now().Add(signatureLimit)
		for _, offer := range slices.Backward(revealed) {
			offer.checkBy = checkBy
			signed = append(signed, s.latestSigned(ctx, []*Offer{offer})...)
		}
		s.api.backend.Bid(ctx, signed...)
	}()
}

// whyReplaced answers a bid by what became of its replacement, since replaced promises that earlier bids are gone.
func (s *session) whyReplaced(replacement error) error {
	if replacement == nil {
		return lanes.Replaced
	}
	switch refusal := s.api.mux.RefusalOf(replacement); {
	case refusal.Code.Replaces():
		return lanes.Replaced
	case refusal.Code == auction.Unavailable, refusal.Code == auction.Overloaded:
		return refusal
	}
	return errOutnumbered
}

func (s *session) turnAway(err error, offer *Offer) {
	s.api.backend.TurnedAway(offer, err)
	offer.Answer(err)
}

// checkSignature spends nothing on an offer that would be refused anyway. It fetches one whose trace has no signature.
func (s *session) checkSignature(ctx context.Context, offer *Offer) error {
	if err := s.api.backend.WhyUnheard(offer); err != nil {
		return err
	}
	if offer.SignedLast() {
		ctx, cancel := context.WithTimeout(ctx, signatureLimit)
		defer cancel()
		start := time.Now()
		pieces, err := offer.FetchSigned(ctx, nil)
		if err != nil {
			return err
		}
		offer.checkBy = offer.checkBy.Add(time.Since(start))
		offer.Fetch = func(context.Context, func(payload.Piece)) (payload.Payload, error) { return pieces, nil }
	}
	// A lowering counts even if its stream has ended since.
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), offer.checkBy)
	defer cancel()
	return s.api.signatures.verify(ctx, s.api.mux.Replacements, web.ClientOf(s.request), &s.signer, offer.Trace, s.api.backend.Network())
}

// consent is what a builder's listing says of firm bids.
type consent struct {
	always bool
	before time.Duration
}

func (a *API) consentOf(builder auction.PublicKey) consent {
	return consent{a.backend.ConsentsToFirmBids(builder), a.backend.FirmBefore(builder)}
}

func (c consent) covers(relied consent) bool {
	return c.always || !relied.always && c.before >= relied.before
}

// needConsent keeps a bid that is firm only by its builder's listing from being stored on a list that is out of date.
func (a *API) needConsent(offer *Offer, relied consent) {
	fetch, builder := offer.Fetch, offer.Trace.Builder
	offer.Fetch = func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		if err := a.backend.Ready(); err != nil || !a.consentOf(builder).covers(relied) {
			return nil, cmp.Or[error](err, errConsentGone)
		}
		return fetch(ctx, arrived)
	}
}
