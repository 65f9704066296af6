package preferences

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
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

func TestFirstPreferencesStandThoughARelayHearsOnlyTheSecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		branch := auction.Hash{1}
		n.SetDown(true, 5)
		require.NoError(t, tables[0].SetWishes(t.Context(), 5, branch, first))
		n.Settle(t)
		n.SetDown(false, 5)
		require.NoError(t, tables[5].SetWishes(t.Context(), 5, branch, second))
		n.Settle(t)
		for _, table := range tables {
			require.NoError(t, table.ConfirmSlots(t.Context(), []auction.Slot{5}, 0))
			got, _ := table.WishesOn(5, branch, first.Validator)
			require.Equal(t, first, got)
		}
	})
}

func TestAFirstCapIsJudgedByWhenItArrivedAndNotByWhenItIsWritten(t *testing.T) {
	_, tables := openAll(t)
	asked := time.Now()
	require.NoError(t, tables[4].ClosePaymentCap(t.Context(), 5, validator, asked))
	requireRefusal(t, tables[5].SetPaymentCap(t.Context(), 5, validator, 9, asked.Add(2*clockSlack)), auction.TooLate)
	_, sent := tables[5].PaymentCap(5, validator)
	require.False(t, sent)

	require.NoError(t, tables[0].SetPaymentCap(t.Context(), 5, validator, 7, asked.Add(-50*time.Millisecond)))
	require.NoError(t, tables[5].SetPaymentCap(t.Context(), 5, validator, 9, asked.Add(time.Second)))
	requireCap(t, tables, 7)
}

func TestACapJustAfterTheRequestForABidIsRefused(t *testing.T) {
	_, tables := openAll(t)
	asked := time.Now()
	require.NoError(t, tables[4].ClosePaymentCap(t.Context(), 5, validator, asked))
	var breach error
	if tables[5].SetPaymentCap(t.Context(), 5, validator, 9, asked.Add(clockSlack/2)) == nil {
		breach = errors.New("a cap that came 50 ms after the request was taken")
	}
	knownbug.Expect(t, "X12", breach)
}

func TestARelayThatMissedTheRequestForABidRefusesALaterCap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		n.SetDown(true, 5)
		require.NoError(t, tables[0].ClosePaymentCap(t.Context(), 2, validator, time.Now()))
		n.Settle(t)
		n.SetDown(false, 5)
		requireRefusal(t, tables[5].SetPaymentCap(t.Context(), 2, validator, 9, time.Now().Add(2*clockSlack)), auction.TooLate)
		n.Settle(t)
	})
}

func TestARelayThatMissedTheFirstCapDoesNotCallASecondTooLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		asked := time.Now()
		require.NoError(t, tables[5].ClosePaymentCap(t.Context(), 5, validator, asked))
		n.SetDown(true, 5)
		require.NoError(t, tables[0].SetPaymentCap(t.Context(), 5, validator, 7, asked))
		n.Settle(t)
		n.SetDown(false, 5)
		require.NoError(t, tables[5].SetPaymentCap(t.Context(), 5, validator, 9, asked.Add(time.Second)))
		requireCap(t, tables, 7)
	})
}

func requireCap(t *testing.T, tables []*Table, want eth.Gwei) {
	for _, table := range tables {
		require.NoError(t, table.ConfirmSlots(t.Context(), []auction.Slot{5}, 0))
		got, sent := table.PaymentCap(5, first.Validator)
		require.True(t, sent)
		require.Equal(t, want, got)
	}
}

func TestTheFirstCapStandsAndLaterOnesAreIgnored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		n.SetDown(true, 5)
		require.NoError(t, tables[0].SetPaymentCap(t.Context(), 5, first.Validator, 60, time.Now()))
		n.Settle(t)
		n.SetDown(false, 5)
		require.NoError(t, tables[5].SetPaymentCap(t.Context(), 5, first.Validator, eth.NoCap, time.Now()))
		require.NoError(t, tables[0].SetPaymentCap(t.Context(), 5, first.Validator, 0, time.Now()))
		requireCap(t, tables, 60)
	})
}

func TestAFloodOfRivalCapsEndsWithOneThatNeverChanges(t *testing.T) {
	_, tables := openAll(t)
	var flood errgroup.Group
	seen := make([]eth.Gwei, 120)
	for i := range seen {
		flood.Go(func() error {
			table := tables[i%len(tables)]
			err := table.SetPaymentCap(t.Context(), 5, first.Validator, eth.Gwei(1+i), time.Now())
			seen[i], _ = table.PaymentCap(5, first.Validator)
			return err
		})
	}
	require.NoError(t, flood.Wait())
	require.Len(t, slices.Compact(seen), 1)
	requireCap(t, tables, seen[0])
}

func TestACapThatFailedInACutIsSettledOnceTheCutEnds(t *testing.T) {
	n, tables := openAll(t)
	n.SetDown(true, 0, 1, 2, 4)
	require.Error(t, tables[5].SetPaymentCap(t.Context(), 5, first.Validator, 60, time.Now()))
	require.Eventually(t, func() bool { return tables[5].Count() == 1 }, time.Minute, time.Millisecond)
	_, sent := tables[5].PaymentCap(5, first.Validator)
	require.False(t, sent)
	n.SetDown(false, 0, 1, 2, 4)
	requireCap(t, append(tables[5:], tables...), 60)
}
