package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// Each voter restarts as soon as the last is ready, and the last of them just before the slot.
func TestAQuickRollingRestartLeavesATurnToGossip(t *testing.T) {
	members := rostertest.Voters(1, 1, 1, 1, 1)
	someoneHasATurn := func(apart time.Duration) bool {
		return slices.ContainsFunc(members.AllVoters(), func(id roster.RelayID) bool {
			o := stake.Occasion{Roster: members, Account: stake.Account{Balance: 20e9}, Uptime: time.Duration(id+1) * apart}
			return stake.NewTurns(id, marketSlot).Has(o)
		})
	}
	require.True(t, someoneHasATurn(2*marketSlot))
	var breach error
	if !someoneHasATurn(1300 * ms) {
		breach = errors.New("every voter is ready, and none may gossip a bid")
	}
	knownbug.Expect(t, "G9", breach)
}
