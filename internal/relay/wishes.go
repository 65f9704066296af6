package relay

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// wishes is the relay as a terms.Registry: it reads registrations, or from Gloas on preferences.
type wishes struct{ *Relay }

func (w wishes) Get(slot auction.Slot, proposer auction.PublicKey) (eth.Registration, bool) {
	registration, found := w.RegistrationFor(slot, proposer)
	registration.Wallet = w.treasury.Wallet(slot)
	return registration, found
}

func (w wishes) Payable(trace *eth.SignedTrace, attributes *eth.Attributes, registration eth.Registration) error {
	return w.treasury.Admit(trace, attributes, registration)
}

func (w wishes) Prefetch(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) error {
	if w.network.InGloas(slot) {
		return w.preferences.Prefetch(ctx, slot)
	}
	return w.registry.Prefetch(ctx, []auction.PublicKey{proposer})
}

// RegistrationFor implements ingest.Backend.
func (r *Relay) RegistrationFor(slot auction.Slot, proposer auction.PublicKey) (eth.Registration, bool) {
	if r.network.InGloas(slot) {
		return r.preferences.Wishes(slot, r.beacon.DependentRoot(slot), proposer)
	}
	return r.registry.Get(proposer)
}

// SetPaymentCap implements serve.Backend.
func (r *Relay) SetPaymentCap(ctx context.Context, slot auction.Slot, proposer auction.PublicKey, limit eth.Gwei) error {
	duties, err := r.beacon.CurrentDuties()
	if err != nil {
		return err
	}
	switch i := slices.IndexFunc(duties, func(d beacon.Duty) bool { return d.Slot == slot }); {
	case i < 0:
		return auction.Refuse(auction.Unavailable, "this relay does not know yet who proposes slot %d", slot)
	case duties[i].Proposer != proposer:
		return auction.Refuse(auction.WrongProposer, "the proposer of slot %d is %s", slot, duties[i].Proposer)
	}
	return r.preferences.SetPaymentCap(ctx, slot, proposer, limit)
}
