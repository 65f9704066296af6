package relay

import (
	"context"
	"errors"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/books"
)

func (r *Relay) keepBooks(ctx context.Context) {
	keeper := &books.Keeper{
		Network: r.network, Ledger: r.ledger, Chain: r.beacon, History: r.stakeHistory, Logger: r.log,
		HasTurn: func(slot auction.Slot) bool {
			voters := r.home().Members().AllVoters()
			return voters[slot%auction.Slot(len(voters))] == r.setup.Self.ID
		},
		NameOf: func(slot auction.Slot, id roster.RelayID) string {
			for _, m := range r.rosters.Load().RelaysIn(slot) {
				if m.ID == id {
					return m.Name
				}
			}
			return fmt.Sprint("relay ", id)
		},
	}
	if r.simulator != nil {
		keeper.Execution = r.simulator
	}
	keeper.Run(ctx)
}

// stakeHistory compares copies each time, since a page stands for good.
func (r *Relay) stakeHistory(ctx context.Context) (stake.History, error) {
	if err := r.stakeBook.CatchUp(ctx); err != nil {
		return stake.History{}, err
	}
	history, current, err := r.treasury.History(ctx)
	if err == nil && !current {
		err = errors.New("this relay may have missed a change of roster")
	}
	return history, err
}

func (r *Relay) booksDesk() books.Desk {
	return books.Desk{Network: r.network, Ledger: r.ledger, Chain: r.beacon}
}
