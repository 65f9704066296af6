package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestARowHasTheFateThatTheVotersAddUpTo(t *testing.T) {
	n, genesis := newNetwork(t), time.Unix(1000, 0)
	replaced, resent := n.bid(5, 0, 30, 0, 1), n.bid(5, 0, 20, 1, 2)
	n.bid(5, 1, 10, 0, 2)
	all := []auction.Fate{{ID: replaced.ID, Sequence: 1, ReplacedAt: time.Second}, {ID: resent.ID, Sequence: 4}}
	// The first has missed the earliest news of one bid, and that the other was sent again.
	n.relays[0].NoteFates(t.Context(), 5, genesis, []auction.Fate{
		{ID: replaced.ID, Sequence: 1, ReplacedAt: 2 * time.Second}, {ID: resent.ID, Sequence: 2, ReplacedAt: 3 * time.Second},
	})
	for _, l := range n.relays[1:] {
		l.NoteFates(t.Context(), 5, genesis, all)
	}

	facts, err := n.relays[follower].Facts(t.Context(), 5)
	require.NoError(t, err)
	require.Len(t, facts, 2, "the last voter had nothing to add")
	q := All(Received)
	inSlot(5)(&q)
	for _, l := range n.relays {
		rows, err := l.Find(t.Context(), q)
		require.NoError(t, err)
		require.Len(t, rows, 3)
		require.Equal(t, []time.Duration{1001 * time.Second, 0, 0}, []time.Duration{rows[0].Fate.ReplacedAt, rows[1].Fate.ReplacedAt, rows[2].Fate.ReplacedAt})
	}
}
