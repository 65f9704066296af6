package relay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// The list of proposers rests on a quorum's word of at most dutiesAge ago, and waits dutiesLimit for one.
const dutiesAge, dutiesLimit = time.Second, 2 * time.Second

// A bid is refused for good for its payment on a quorum's word of at most termsAge ago.
const termsAge = time.Second

// wishes is the relay as a terms.Registry: it reads registrations, or from Gloas on preferences.
type wishes struct{ *Relay }

func (w wishes) Get(slot auction.Slot, proposer auction.PublicKey) (eth.Registration, bool) {
	registration, found := w.registrationFor(slot, proposer)
	registration.Wallet = w.treasury.Wallet(slot)
	return registration, found
}

func (w wishes) Payable(trace *eth.SignedTrace, attributes *eth.Attributes, registration eth.Registration) error {
	known := w.knowsPaymentTerms(trace.Slot)
	err := w.treasury.Admit(trace, attributes, registration)
	if err == nil || known || asRefusal(err).Code == auction.Unavailable {
		return err
	}
	if err := w.awaitPaymentTerms(context.Background(), trace.Slot); err != nil {
		return err
	}
	return w.treasury.Admit(trace, attributes, registration)
}

// knowsPaymentTerms reports whether a bid may be refused for good on this relay's copy of a slot's payment cap and the stake's book.
func (r *Relay) knowsPaymentTerms(slot auction.Slot) bool {
	return !r.network.InGloas(slot) || r.tables.Gossip.Age() <= termsAge && r.stakeBook.IsBookConfirmed(termsAge)
}

func (r *Relay) awaitPaymentTerms(ctx context.Context, slot auction.Slot) error {
	ctx, cancel := context.WithTimeout(ctx, dutiesLimit)
	defer cancel()
	if r.stakeBook.ConfirmBook(ctx, termsAge) != nil || r.tables.Gossip.Age() > termsAge {
		return auction.Refuse(auction.Unavailable, "too few regions answered to know the proposer's payment cap and the state of the stake")
	}
	return nil
}

func (w wishes) Confirm(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) (binding *eth.Registration, err error) {
	if w.network.InGloas(slot) {
		err = w.preferences.ConfirmSlots(ctx, []auction.Slot{slot}, 0)
	} else {
		err = w.registry.Confirm(ctx, []auction.PublicKey{proposer}, 0)
	}
	registration, found := w.Get(slot, proposer)
	if w.network.InGloas(slot) {
		registration, found = w.preferences.WishesOn(slot, w.beacon.DependentRoot(slot), proposer)
		registration.Wallet = w.treasury.Wallet(slot)
	}
	if found {
		binding = &registration
	}
	return binding, err
}

// chosen reports whether this relay has a Gloas proposer's preferences for the chain's own branch, which never change.
func (w wishes) chosen(slot auction.Slot, proposer auction.PublicKey) bool {
	_, found := w.preferences.WishesOn(slot, w.beacon.DependentRoot(slot), proposer)
	return found && w.network.InGloas(slot)
}

// ConfirmRegistrations implements ingest.Backend.
func (r *Relay) ConfirmRegistrations(ctx context.Context, duties []ingest.Duty) error {
	ctx, cancel := context.WithTimeout(ctx, dutiesLimit)
	defer cancel()
	var slots []auction.Slot
	var proposers, registering []auction.PublicKey
	for _, duty := range duties {
		if slots, proposers = append(slots, duty.Slot), append(proposers, duty.Proposer); !r.network.InGloas(duty.Slot) {
			registering = append(registering, duty.Proposer)
		}
	}
	var reads errgroup.Group
	reads.Go(func() error { return r.registry.Confirm(ctx, registering, dutiesAge) })
	reads.Go(func() error { return r.preferences.ConfirmSlots(ctx, slots, dutiesAge, proposers...) })
	if reads.Wait() != nil {
		return auction.Refuse(auction.Unavailable, "too few regions answered to know what the proposers have registered")
	}
	return nil
}

// RegistrationFor implements ingest.Backend.
func (r *Relay) RegistrationFor(slot auction.Slot, proposer auction.PublicKey) (eth.Registration, bool) {
	registration, found := r.registrationFor(slot, proposer)
	if found {
		registration.Terms = r.preferences.ExpectedTerms(slot, proposer)
	}
	return registration, found
}

func (r *Relay) registrationFor(slot auction.Slot, proposer auction.PublicKey) (eth.Registration, bool) {
	if r.network.InGloas(slot) {
		return r.preferences.Wishes(slot, r.beacon.DependentRoot(slot), proposer)
	}
	return r.registry.Get(proposer)
}

// checkWishes fails for a bid that was saved while another branch's preferences stood in, if the chain's own differ.
func (r *Relay) checkWishes(key auction.Key, header *eth.SignedBuilderBid) error {
	if header.Fork < eth.Gloas {
		return nil
	}
	own, found := r.preferences.WishesOn(key.Slot, r.beacon.DependentRoot(key.Slot), header.Trace.Proposer)
	if found && (own.FeeRecipient != header.FeeRecipient || r.auctions.CheckGasLimit(key, &header.Trace, own) != nil) {
		return auction.Refuse(auction.Unavailable, "the best bid was made for another branch of the chain: here the proposer prefers %s and a gas limit of %d", own.FeeRecipient, own.GasLimit)
	}
	return nil
}

// SetPaymentCap implements serve.Backend.
func (r *Relay) SetPaymentCap(ctx context.Context, slot auction.Slot, proposer auction.PublicKey, limit eth.Gwei) (isFirst bool, _ error) {
	arrived := r.networkTime().Add(-web.Age(ctx))
	if err := r.checkProposer(ctx, slot, proposer); err != nil {
		return false, err
	}
	_, sent := r.preferences.PaymentCap(slot, proposer)
	return !sent, r.preferences.SetPaymentCap(ctx, slot, proposer, limit, arrived)
}

// ClosePaymentCap implements serve.Backend.
func (r *Relay) ClosePaymentCap(slot auction.Slot, proposer auction.PublicKey) {
	duty, last := ingest.Duty{Slot: slot, Proposer: proposer}, r.capClosed.Load()
	if last != nil && *last == duty || !r.Proposes(slot, proposer) {
		return
	}
	closing, asked := new(duty), r.networkTime()
	if _, sent := r.preferences.PaymentCap(slot, proposer); !r.capClosed.CompareAndSwap(last, closing) || sent {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), dutiesLimit)
		defer cancel()
		if r.preferences.ClosePaymentCap(ctx, slot, proposer, asked) != nil {
			r.capClosed.CompareAndSwap(closing, nil) // the next request tries again
		}
	}()
}

// checkProposer comes before any write for a client, since a slot's records have room only for its proposers.
func (r *Relay) checkProposer(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) error {
	ctx, cancel := context.WithTimeout(ctx, dutiesLimit)
	defer cancel()
	return r.beacon.CheckProposer(ctx, slot, proposer)
}
