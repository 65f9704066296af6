package stake_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func tenure(from auction.Slot, builder byte) stake.Tenure {
	return stake.Tenure{From: from, Builder: auction.PublicKey{builder}}
}

func TestAHistoryGainsEachRosterAndRewritesNoSlot(t *testing.T) {
	var h stake.History
	learn := func(onSale auction.Slot, inHand ...stake.Tenure) {
		h = h.Merge(h.Lacks(inHand, onSale))
		require.Empty(t, h.Lacks(inHand, onSale).Tenures)
	}
	learn(5, tenure(0, 1))
	learn(8, tenure(0, 1), tenure(10, 1)) // a seat moves
	learn(28, tenure(20, 2), tenure(30, 3))
	learn(50, tenure(0, 9)) // the network is founded again
	require.Equal(t, []stake.Tenure{tenure(0, 1), tenure(20, 2), tenure(30, 3), tenure(50, 9)}, h.Tenures)
}

func TestHistoriesMergeInAnyOrder(t *testing.T) {
	a := stake.History{Tenures: []stake.Tenure{tenure(9, 2)}, Strays: []auction.Slot{7}, Listings: []stake.Listing{{Index: 2}}}
	b := stake.History{Tenures: []stake.Tenure{tenure(0, 1), tenure(9, 1)}, Accepted: []auction.Slot{7}, Listings: []stake.Listing{{Index: 1}, {Index: 2}}}
	c := stake.History{Strays: []auction.Slot{6}, Uncounted: 3}
	all := a.Merge(b).Merge(c)
	require.Equal(t, all, c.Merge(b.Merge(a)).Merge(a))
	require.True(t, all.Has(b))
	require.False(t, a.Has(b))
	require.Equal(t, [][]auction.Slot{{7}, {}, {6}}, [][]auction.Slot{a.Unaccepted(), a.Merge(b).Unaccepted(), all.Unaccepted()})
}
