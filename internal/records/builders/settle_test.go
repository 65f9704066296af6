package builders

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func soldIn(slot auction.Slot) auction.Pledge {
	return auction.Pledge{Slot: slot, Rank: auction.Rank{Builder: acme}}
}

func (n *network) age(t *testing.T, slots auction.Slot) {
	var ended []trust.Entry
	for slot := range slots {
		ended = append(ended, trust.Discharge(soldIn(slot)))
	}
	for _, r := range n.relays {
		require.NoError(t, r.table.Absorb(encode(ended)))
	}
}

func (n *network) settleLiens(t *testing.T, oldest auction.Slot) {
	for _, r := range n.relays {
		_, err := r.Settle(t.Context(), oldest)
		require.NoError(t, err)
		time.Sleep(time.Second)
	}
}

func TestEndedLiensLeaveMemoryAndDiskAndDoNotComeBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.age(t, 1100)
		n.settleLiens(t, 1100)
		n.relays[0].stop()
		n.start(t, 0, listing())
		stale := encode([]trust.Entry{trust.LienOn(soldIn(7))})
		for _, r := range n.relays {
			r.Heed(stale[0])
			require.NoError(t, r.table.Absorb(stale))
			require.False(t, r.Standing(acme).Encumbered)
			require.True(t, r.IsObsolete(stale[0]))
			require.Len(t, r.records(), settleAfter+2, "with the listing and the mark")
			require.Equal(t, settleAfter+2, r.table.Count())
			require.Equal(t, n.relays[0].table.Digest(), r.table.Digest())
		}
		require.Error(t, n.relays[1].Record(trust.LienOn(soldIn(7)), false), "no vote may rest on it")
	})
}

func TestNoMarkEndsALienThatItsMakerHadMissed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, owed := start(t), soldIn(500)
		n.age(t, 1100)
		owed.Rank.Value = auction.Wei(1)
		n.SetDown(true, 0)
		for _, r := range n.relays[1:] {
			require.NoError(t, r.table.Absorb(encode([]trust.Entry{trust.LienOn(owed)})))
		}
		n.SetDown(false, 0)
		require.False(t, n.relays[0].Standing(acme).Encumbered)
		n.settleLiens(t, 1100)
		for _, r := range n.relays {
			require.True(t, r.AwaitsVerdict(owed))
			require.Equal(t, 600+3, r.table.Count())
		}
	})
}
