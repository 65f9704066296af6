package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (n aging) wipeInTurn(voters ...roster.RelayID) {
	for _, id := range voters {
		n.wipe(id, 1060)
		n.relays[id].learnMissed(n.t.Context(), new(deletions))
	}
}

func TestWipedVotersLearnWhatAShorterRetentionDeleted(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipeInTurn(0, 1)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))
}

func TestOneVotersRetentionIsNotPassedOn(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	require.NoError(t, n.relays[2].config.Store.DeleteBefore(951))
	n.wipeInTurn(0, 1)
	require.Empty(t, n.find(Received, inSlot(950)))
}
