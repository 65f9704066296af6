package relay

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// termsLead is how many slots before its own a slot's terms may be fixed.
const termsLead = 2

// namesCost is what reading a list of 2,000 builders takes of a core.
const namesCost = 2 * time.Millisecond

func (w wishes) Terms(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) (*eth.Terms, error) {
	return w.preferences.Fix(ctx, slot, proposer)
}

// fixTermsAhead has voters fix the terms of the slot after the one on sale, so that no auction opens with a wait for them.
// Each looks at moments of its own, so most find the work done.
func (r *Relay) fixTermsAhead(ctx context.Context) {
	for wait.For(ctx, rand.N(r.network.SlotDuration/2)) { //nolint:gosec // it only spreads the voters
		next, duties := r.auctions.Newest()+1, r.beacon.Duties()
		at := slices.IndexFunc(duties, func(d beacon.Duty) bool { return d.Slot == next })
		if at < 0 || next > r.beacon.SlotNow()+termsLead || !r.preferences.Roster().Votes(r.setup.Self.ID) {
			continue
		}
		fixing, cancel := context.WithTimeout(ctx, r.network.SlotDuration)
		if _, err := r.preferences.Fix(fixing, next, duties[at].Proposer); err != nil {
			r.log.Debug("cannot fix a slot's terms yet", "slot", next, "error", err)
		}
		cancel()
	}
}

// SetTerms implements serve.Backend.
func (r *Relay) SetTerms(ctx context.Context, request serve.TermsRequest) error {
	return r.setTerms(ctx, &request)
}

func (r *Relay) setTerms(ctx context.Context, request *serve.TermsRequest) error {
	if len(request.Trusted) > eth.MaxTrustedBuilders {
		return auction.Refuse(auction.TooLarge, "trusted_builders is over the limit of %d", eth.MaxTrustedBuilders)
	}
	var names []string
	for _, text := range request.Trusted {
		if key, err := eth.ParsePublicKey(text); err == nil {
			request.Terms.Builders = append(request.Terms.Builders, key)
		} else {
			names = append(names, text)
		}
	}
	if len(names) > 0 {
		named, err := r.buildersNamed(ctx, request, names)
		if err != nil {
			return err
		}
		request.Terms.Builders = append(request.Terms.Builders, named...)
	}
	return r.preferences.SetTerms(ctx, request.Request, r.confirmedTime())
}

// confirmedTime is network time, or zero if that may be only this relay's own clock.
func (r *Relay) confirmedTime() time.Time {
	if r.whyOutOfStep() != nil {
		return time.Time{}
	}
	return r.networkTime()
}

// buildersNamed returns the keys that are listed under some names. That reads the whole list, so the request must first show a token, and pay.
func (r *Relay) buildersNamed(ctx context.Context, request *serve.TermsRequest, names []string) (keys []auction.PublicKey, _ error) {
	if err := r.preferences.ScreenToken(ctx, request.Request); err != nil {
		return nil, err
	}
	if err := cmp.Or(web.Spend(ctx, namesCost), r.builders.Ready(), r.whyUninformed()); err != nil {
		return nil, err
	}
	listed := map[string][]auction.PublicKey{}
	r.builders.Read(func(book *trust.Book) {
		for _, key := range book.Builders() {
			name := book.Standing(key).Name
			listed[name] = append(listed[name], key)
		}
	})
	for _, name := range names {
		if name == "" || listed[name] == nil {
			return nil, auction.Refuse(auction.Malformed, "trusted_builders has %.100q, which is neither a key nor the name of a listed builder", name)
		}
		keys = append(keys, listed[name]...)
	}
	return keys, nil
}

// SetTermsFor implements serve.Backend.
func (r *Relay) SetTermsFor(ctx context.Context, slot auction.Slot, request serve.TermsRequest) error {
	if err := r.checkProposer(ctx, slot, request.Validators[0]); err != nil {
		return err
	}
	if err := r.setTerms(ctx, &request); err != nil || slot > r.beacon.SlotNow()+termsLead {
		return err
	}
	fixed, err := r.preferences.Fix(ctx, slot, request.Validators[0])
	if err != nil {
		return auction.Refuse(auction.Unavailable, "the terms are stored, but too few regions answered to know whether they bind slot %d", slot)
	}
	asked, _ := request.Terms.Encode() // both have been stored
	if binding, _ := fixed.Encode(); !bytes.Equal(binding, asked) {
		return auction.Refuse(auction.TooLate, "the terms are stored for your later slots, but others were already fixed for slot %d", slot)
	}
	return nil
}

// SetSignedTerms implements serve.Backend.
func (r *Relay) SetSignedTerms(ctx context.Context, signed eth.SignedTerms) error {
	if name := r.setup.Roster.Name; signed.Network != name {
		return auction.Refuse(auction.Malformed, "the terms are for the network %.100q, and this is %q", signed.Network, name)
	}
	if refusal := r.registry.CheckSigner(ctx, signed.Validator, signed.Timestamp/1000); refusal != nil {
		return refusal
	}
	return r.preferences.SetSignedTerms(ctx, signed, r.confirmedTime())
}
