package onchain_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// maturing is a node whose builder deposited in epoch 1. Finalizes has what each block's branch makes final next.
type maturing struct {
	branch
	finalizes map[auction.Hash]uint64
}

var pendingEntry = beacon.Builder{Index: 3, Status: beacon.Pending, Deposit: beacon.Deposit{Epoch: 1, Balance: stake.Reserve + 100}}

func (maturing) BuilderAfter(context.Context, beacon.BidBlock, auction.PublicKey) (beacon.Builder, error) {
	return pendingEntry, nil
}

func (m maturing) FinalizedNext(_ context.Context, root auction.Hash) (uint64, error) {
	if epoch, told := m.finalizes[root]; told {
		return epoch, nil
	}
	return 0, errors.New("no such field")
}

// startPending starts relays that have seen their builder as pending. Open opens an auction at them all.
func startPending(t *testing.T, nodes ...maturing) (relays []relay, open func(slot, parent auction.Slot) auction.Key) {
	t.Helper()
	relays = startRelays(t, nodes...)
	once, cancel := context.WithCancel(t.Context())
	cancel()
	for _, r := range relays {
		r.id.Network.SlotsPerEpoch = 4
		r.id.Watch(once, func(context.Context, auction.PublicKey) (beacon.Builder, error) { return pendingEntry, nil }, slog.New(slog.DiscardHandler))
	}
	return relays, func(slot, parent auction.Slot) auction.Key {
		a := ethtest.Attributes(relays[0].id.Network, slot, named(parent), 0)
		a.ParentRoot = named(parent)
		for _, r := range relays {
			r.Open(a.Opening())
		}
		return a.Opening().Key
	}
}

func TestOneNodeCannotMakeAPendingBuilderActive(t *testing.T) {
	const first, parent = 8, 7
	blocks := branch{0: {}, parent: {Slot: parent, Payload: named(parent)}}
	finalizing := func(epoch uint64) maturing { return maturing{blocks, map[auction.Hash]uint64{named(parent): epoch}} }

	relays, open := startPending(t, finalizing(2), finalizing(1), finalizing(1))
	key := open(first, parent)
	require.Never(t, func() bool { return relays[0].WhyNotSign(key, &eth.SignedBuilderBid{}) == nil }, 300*time.Millisecond, 10*time.Millisecond)

	relays, open = startPending(t, finalizing(2), finalizing(1), finalizing(2))
	key = open(first, parent)
	require.Eventually(t, func() bool { return relays[0].WhyNotSign(key, &eth.SignedBuilderBid{}) == nil }, time.Minute, time.Millisecond)
	require.Error(t, relays[1].WhyNotSign(key, &eth.SignedBuilderBid{}))
}

func TestAPendingBuilderSellsOnlyOnAParentThatFinalizesItsDeposit(t *testing.T) {
	const first, untold, stalled, final = 8, 5, 6, 7
	node := maturing{branch{0: {}}, map[auction.Hash]uint64{named(stalled): 1, named(final): 2}}
	for _, slot := range []auction.Slot{untold, stalled, final} {
		node.branch[slot] = stake.Block{Slot: slot, Payload: named(slot)}
	}
	relays, open := startPending(t, node, node, node)
	r := relays[0]

	node.finalizes[named(4)], node.branch[4] = 2, stake.Block{Slot: 4, Payload: named(4)}
	refused := []auction.Key{open(first, untold), open(first, stalled), open(first-1, 4)} // the last is within its parent's epoch
	require.Never(t, func() bool { return r.id.WhyNotReady(first-1) == nil }, 200*time.Millisecond, 10*time.Millisecond)
	require.True(t, r.id.IsPending(first-1))

	sold := open(first, final)
	require.Eventually(t, func() bool { return r.id.WhyNotReady(first-1) == nil }, time.Minute, time.Millisecond)
	require.NoError(t, r.id.WhyNotServe(first))
	require.Error(t, r.id.WhyNotServe(first-1))
	require.False(t, r.id.IsPending(first-1))
	require.NoError(t, r.WhyNotSign(sold, &eth.SignedBuilderBid{}))
	for _, key := range refused {
		require.ErrorContains(t, r.WhyNotSign(key, &eth.SignedBuilderBid{}), "not known to be active")
	}
}
