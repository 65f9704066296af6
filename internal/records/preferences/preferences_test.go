package preferences

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

var (
	first  = eth.Registration{Validator: auction.PublicKey{7}, FeeRecipient: eth.Address{1}, GasLimit: 1}
	second = eth.Registration{Validator: first.Validator, FeeRecipient: eth.Address{2}, GasLimit: 2}
)

func openAll(t *testing.T) (*replicatedtest.Network, []*Table) {
	n := replicatedtest.New(t, replicatedtest.Members)
	var tables []*Table
	for _, m := range replicatedtest.Members {
		table, err := Open(func() auction.Slot { return 1 }, replicated.Config{Dir: t.TempDir(), Self: m.ID, Roster: n.Roster, Peers: n.Ports[m.ID]})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, table.Close()) })
		tables = append(tables, table)
	}
	for _, table := range tables {
		table.Refill(t.Context())
	}
	return n, tables
}

func TestAProposersFirstPreferencesOnABranchStand(t *testing.T) {
	_, tables := openAll(t)
	table := tables[0]
	branch, other := auction.Hash{1}, auction.Hash{2}
	require.NoError(t, table.SetWishes(t.Context(), 5, branch, first))
	for root, want := range map[auction.Hash]eth.Registration{branch: first, other: second} {
		require.NoError(t, table.SetWishes(t.Context(), 5, root, second))
		got, _ := table.WishesOn(5, root, first.Validator)
		require.Equal(t, want, got)
	}
}

func TestPreferencesThatARelayRecallsOnItsReturnReplaceNone(t *testing.T) {
	n, tables := openAll(t)
	branch := auction.Hash{1}
	n.SetDown(true, 5)
	require.NoError(t, tables[0].RecallWishes(t.Context(), 5, branch, first))
	n.Settle(t)
	n.SetDown(false, 5)
	require.NoError(t, tables[5].RecallWishes(t.Context(), 5, branch, second))
	n.Settle(t)
	for _, table := range tables {
		require.NoError(t, table.ConfirmSlots(t.Context(), []auction.Slot{5}, 0))
		got, _ := table.WishesOn(5, branch, first.Validator)
		require.Equal(t, first, got)
	}
}

func TestFirstPreferencesStandThoughARelayHearsOnlyTheSecond(t *testing.T) {
	n, tables := openAll(t)
	branch := auction.Hash{1}
	n.SetDown(true, 5)
	require.NoError(t, tables[0].SetWishes(t.Context(), 5, branch, first))
	n.Settle(t)
	n.SetDown(false, 5)
	require.NoError(t, tables[5].SetWishes(t.Context(), 5, branch, second))
	n.Settle(t)
	require.NoError(t, tables[0].ConfirmSlots(t.Context(), []auction.Slot{5}, 0))

	var breach error
	if got, _ := tables[0].WishesOn(5, branch, first.Validator); got != first {
		breach = fmt.Errorf("the stored preferences now pay %s", got.FeeRecipient)
	}
	knownbug.Expect(t, "C16", breach)
}
