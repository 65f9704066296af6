package relay

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/books"
)

func (r *Relay) keepBooks(ctx context.Context) {
	keeper := &books.Keeper{
		Network: r.network, Ledger: r.ledger, Chain: r.beacon, Wallet: r.treasury.Wallet, Logger: r.log,
		HasTurn: func(slot auction.Slot) bool {
			voters := r.home().Members().AllVoters()
			return voters[slot%auction.Slot(len(voters))] == r.setup.Self.ID
		},
		Builders: func(slot auction.Slot) []auction.PublicKey {
			if policy, _ := r.policies.In(slot); policy.OnChainBuilder != nil {
				return []auction.PublicKey{auction.PublicKey(policy.OnChainBuilder.Key)}
			}
			return nil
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

func (r *Relay) booksDesk() books.Desk { return books.Desk{Network: r.network, Ledger: r.ledger} }
