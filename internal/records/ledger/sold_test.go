package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestABlockIsASaleOnlyWithTheHashAndValueThatWereSold(t *testing.T) {
	n := newNetwork(t)
	bid := n.bid(1, 0, 30e9, 0, 1)
	require.NoError(t, n.relays[0].Deliver(bid))
	for block, want := range map[stake.Block]bool{
		{Slot: 1, Payload: bid.Rank.BlockHash, Value: 30}: true,
		{Slot: 1, Payload: bid.Rank.BlockHash, Value: 31}: false,
		{Slot: 1, Payload: auction.Hash{1}, Value: 30}:    false,
	} {
		require.Equal(t, want, n.relays[0].HasSold(block))
		sold, err := n.relays[follower].ConfirmSold(t.Context(), block)
		require.NoError(t, err)
		require.Equal(t, want, sold)
		stored, err := n.relays[follower].ConfirmBid(t.Context(), block)
		require.NoError(t, err)
		require.Equal(t, want, stored)
	}
}

// A proposer with the builder's key can bid a block that pays itself, and sign that as a bid from the stake.
func TestAStoredBidThatWasNotStakedExcusesNoBlock(t *testing.T) {
	n := newNetwork(t)
	bid := n.bid(1, 0, 30e9, 0, 1)
	stored, err := n.relays[0].ConfirmBid(t.Context(), stake.Block{Slot: 1, Payload: bid.Rank.BlockHash, Value: 30})
	require.NoError(t, err)
	require.False(t, stored)
}
