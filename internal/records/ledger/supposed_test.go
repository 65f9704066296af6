package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASupposedSaleIsListedAsSuchUntilAnyRelayKnowsBetter(t *testing.T) {
	n := newNetwork(t)
	bid, r := n.bid(950, 0, 10, 0, 1), n.relays[0]
	for _, known := range []bool{false, true} {
		require.NoError(t, r.marked(supposedMark)(bid))
		rows, err := n.relays[1].Find(t.Context(), All(Delivered))
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.Equal(t, !known, rows[0].IsSupposed())
		id, err := r.DeliveredID(950, bid.Rank.BlockHash)
		require.NoError(t, err)
		require.Equal(t, known, id == bid.ID)
		require.NoError(t, r.Sold(Sale{Bid: bid, Value: bid.Rank.Value}))
	}
}

func TestASupposedSaleStaysContestedOnceAnyRelayKnowsAnotherValue(t *testing.T) {
	n := newNetwork(t)
	bid := n.bid(950, 0, 10, 0, 1)
	for i, mark := range []int64{supposedMark, supposedContestMark, supposedMark} {
		require.NoError(t, n.relays[0].marked(mark)(bid))
		rows, err := n.relays[1].Find(t.Context(), All(Delivered))
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.True(t, rows[0].IsSupposed())
		require.Equal(t, i > 0, rows[0].IsContested())
	}
}
