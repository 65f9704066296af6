package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

type lentDuties struct{ Duties []beacon.Duty }

const (
	askDuties rpc.Procedure[struct{}, lentDuties] = "beacon.duties"
	// lenderPatience is how long one voter has to answer before the next is asked too.
	lenderPatience = 250 * time.Millisecond
	// urgentPatience is the same while clients wait. Any voter may be dead, and such a call is a few bytes.
	urgentPatience = 10 * time.Millisecond
)

var errNoDuties = errors.New("its beacon nodes have not given the duties")

// Duties implements ingest.Backend.
func (r *Relay) Duties() (duties []ingest.Duty, err error) {
	if r.treasury.Wallet(r.slotOnSale()) != (eth.Address{}) && r.hasOnlyADraft() { // builders would pay a wallet that only this relay's file names
		return nil, auction.Refuse(auction.Unavailable, "this relay has yet to hear that the network runs its roster")
	}
	if err := r.whyOutvoted(); err != nil {
		return nil, err
	}
	current, err := r.beacon.CurrentDuties()
	for _, duty := range current {
		duties = append(duties, ingest.Duty{Slot: duty.Slot, Index: duty.Index, Proposer: duty.Proposer})
	}
	return duties, err
}

// Proposes implements serve.Backend.
func (r *Relay) Proposes(slot auction.Slot, validator auction.PublicKey) bool {
	return slices.ContainsFunc(r.beacon.Duties(), func(d beacon.Duty) bool { return d.Slot == slot && d.Proposer == validator })
}

// shareDuties lends this relay's list of proposers to its peers, and borrows one while its own nodes give no whole one.
func (r *Relay) shareDuties(ctx context.Context) {
	askDuties.Handle(r.calls, func(context.Context, roster.RelayID, struct{}) (lentDuties, error) {
		if duties, _ := r.beacon.OwnDuties(); duties != nil {
			return lentDuties{duties}, nil
		}
		return lentDuties{}, errNoDuties
	})
	for range wait.Every(ctx, r.network.SlotDuration/8) {
		if _, whole := r.beacon.OwnDuties(); !whole {
			r.borrowDuties(ctx)
		}
	}
}

func (r *Relay) borrowDuties(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.network.SlotDuration)
	defer cancel()
	_, _ = hedge.First(ctx, r.otherVoters(), lenderPatience, func(ctx context.Context, voter roster.RelayID) (lentDuties, error) {
		lent, err := askDuties.Call(ctx, r.calls, voter, struct{}{})
		if err == nil && !r.beacon.Borrow(lent.Duties) {
			err = errNoDuties // the next voter may have both epochs
		}
		return lent, err
	})
}

// askAnyVoter returns the first answer to a small and urgent question about the chain.
func askAnyVoter[Q, A any](ctx context.Context, peers rpc.Peers, voters []roster.RelayID, ask rpc.Procedure[Q, A], question Q) (A, error) {
	return hedge.First(ctx, voters, urgentPatience, func(ctx context.Context, voter roster.RelayID) (A, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*lenderPatience)
		defer cancel()
		return ask.Call(ctx, peers, voter, question)
	})
}

func (r *Relay) otherVoters() []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(r.home().Members().AllVoters()), func(id roster.RelayID) bool { return id == r.setup.Self.ID })
}
