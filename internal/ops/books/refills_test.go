package books

import (
	"maps"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestWhatLeavesTheWalletIsMatchedWithLaterDeposits(t *testing.T) {
	const gas, ether = 3e14, 1e18
	type bySlot[T any] = map[auction.Slot]T
	for name, c := range map[string]struct {
		sent   bySlot[int64]
		listed bySlot[[]stake.Gwei]
		want   bySlot[string]
	}{
		"beside another's deposit": {bySlot[int64]{2: 2 * ether}, bySlot[[]stake.Gwei]{3: {1e9, 2e9}}, nil},
		"two of three":             {bySlot[int64]{3: 3 * ether}, bySlot[[]stake.Gwei]{4: {1e9, 7e9, 2e9}}, nil},
		"queued":                   {bySlot[int64]{2: 2 * ether}, bySlot[[]stake.Gwei]{4: {2e9}}, nil},
		"queued for epochs":        {bySlot[int64]{2: 2 * ether}, bySlot[[]stake.Gwei]{3: {1e9}, 14: {2e9}}, nil},
		"a theft, and then a refill of as much": {
			bySlot[int64]{2: 2 * ether, 6: 2 * ether}, bySlot[[]stake.Gwei]{7: {2e9}}, bySlot[string]{2: "2.0003 ETH less"},
		},
		"a deposit, and then a theft": {bySlot[int64]{3: 2 * ether}, bySlot[[]stake.Gwei]{3: {2e9}}, bySlot[string]{3: "ETH less"}},
		"a deposit long after":        {bySlot[int64]{2: 2 * ether}, bySlot[[]stake.Gwei]{3 + queueSlots: {2e9}}, bySlot[string]{2: "ETH less"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			w.moved = bySlot[int64]{}
			for slot, wei := range c.sent {
				w.moved[slot] = -wei - gas
			}
			for range queueSlots + 4*epoch {
				b := w.extend(0)
				for _, amount := range c.listed[b.Slot] {
					b.Deposits, w.balance = append(b.Deposits, beacon.BuilderDeposit{Key: ourKey, Amount: amount}), w.balance+amount
				}
				require.NoError(t, w.catchUp(t))
			}
			for _, to := range []string{"", "6"} {
				d, err := w.statement(t, Request{By: "slot", To: to})
				require.NoError(t, err)
				d.requireDifferences(t, c.want)
			}
		})
	}
}

func TestADepositThatTheChainIgnoredIsALossFromTheWallet(t *testing.T) {
	w := newWorld()
	w.finish(t, 2)
	sent := w.extend(0).Slot
	w.moved = map[auction.Slot]int64{sent: -2e18}
	w.extend(0).Deposits = []beacon.BuilderDeposit{{Key: ourKey, Amount: 2e9, DepositProof: eth.DepositProof{Credentials: append([]byte{1}, make([]byte, 31)...)}}}
	w.finish(t, owedEpochs+3)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Equal(t, "0", d.Summary.Deposits)
	d.requireDifferences(t, map[auction.Slot]string{sent: "2 ETH less"})
}

func TestOnlyASignedDepositFoundsABuilder(t *testing.T) {
	w, key := newWorld(), ethtest.OnChainBuilder().Key
	listed := func(tx eth.Transaction, amount stake.Gwei) []beacon.BuilderDeposit {
		return []beacon.BuilderDeposit{{Key: key.Public(), Amount: amount, DepositProof: eth.DepositProof{Credentials: tx.Data[48:80], Signature: tx.Data[88:]}}}
	}
	w.agree(key.Public(), ethtest.CoopWallet)
	w.extend(0).Deposits = listed(eth.BuilderTopUp(1, key.Public(), ethtest.CoopOwner, 4e9), 4e9)
	w.extend(0).Deposits = listed(eth.BuilderDeposit(w.network, 1, key, ethtest.CoopOwner, 1e9), 1e9)
	w.extend(0).Deposits = listed(eth.BuilderTopUp(1, key.Public(), ethtest.CoopOwner, 2e9), 2e9)
	w.finish(t, 1)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Equal(t, "3", d.Summary.Deposits)
}

func TestAStatementThatLacksFinalSlotsSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		lacked            int
		cutOff, elsewhere bool
		to, failure       string
	}{
		"cut off, with its beacon node":      {cutOff: true, failure: "lacks"},
		"cut off, and asked for what it has": {lacked: 1, cutOff: true, to: "7"},
		"behind the others":                  {lacked: 1, elsewhere: true, failure: "lacks 4 slots"},
		"no voter can write":                 {lacked: 2, failure: "lacks 8 slots"},
		"the newest page is due":             {lacked: 1},
		"that, and asked for its slots":      {lacked: 1, to: "9", failure: "lacks 2 slots"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			w.network.GenesisTime = time.Now().Add(-time.Hour)
			w.finish(t, 2)
			own := maps.Clone(w.pages)
			if w.finish(t, c.lacked); c.elsewhere {
				w.elsewhere = w.pages
			}
			w.pages, w.cutOff = own, c.cutOff
			if _, err := w.statement(t, Request{By: "slot", To: c.to}); c.failure == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.failure)
			}
		})
	}
}

func TestAChangeOfWalletInAnEarlierReleasesPagesIsMarked(t *testing.T) {
	for _, c := range []struct{ earlier, changed bool }{{true, true}, {true, false}, {false, true}} {
		w := newWorld()
		w.sell(w.extend(10), 10e9)
		w.finish(t, 1)
		second := w.extend(10)
		w.sell(second, 10e9)
		w.finish(t, 2)
		for first, encoded := range w.pages {
			page, err := decodePage(encoded)
			require.NoError(t, err)
			if page.ByHistory = !c.earlier; c.changed && first == epoch {
				page.Blocks[second.Slot-first].Wallet = &Movement{After: big.NewInt(10e9).Bytes()}
			}
			w.pages[first] = page.encode()
		}
		d, err := w.statement(t, Request{By: "slot"})
		require.NoError(t, err)
		want := map[auction.Slot]string{}
		if c.earlier && c.changed {
			want[second.Slot] = "changed since slot 1"
		}
		d.requireDifferences(t, want)
	}
}
