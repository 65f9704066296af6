package leaders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/leaders"
)

func TestFiguresOfAnAuctionWhoseLeaderFalls(t *testing.T) {
	const ms = time.Millisecond
	offer := func(at time.Duration, builder byte, wei, sequence uint64) *leaders.Offer {
		return &leaders.Offer{At: at, Rank: auction.Rank{Value: auction.Wei(wei), Builder: auction.PublicKey{builder}}, Sequence: sequence}
	}
	high, low, rival := offer(0, 1, 100, 1), offer(300*ms, 1, 50, 2), offer(900*ms, 2, 60, 0)
	var f leaders.Figures
	f.Add([]*leaders.Offer{high, low, rival}, [][]leaders.Sight{
		{{At: 100 * ms, Leader: high}, {At: 450 * ms, Leader: low}, {At: 1000 * ms, Leader: rival}},
		{{At: 150 * ms, Leader: high}, {At: 500 * ms}, {At: 600 * ms, Leader: low}},
	}, 0, 500*ms)
	require.Equal(t, leaders.Figures{
		Gone: []time.Duration{200 * ms}, Everywhere: []time.Duration{150 * ms, 300 * ms}, Missed: 1,
		Burst: time.Second, NoBid: 100 * ms, Auctions: 1, Changed: 1,
	}, f)
}

func TestABurstCountsFromItsAuctionsFirstOffer(t *testing.T) {
	first := &leaders.Offer{At: 2 * time.Second, Rank: auction.Rank{Value: auction.Wei(1)}, Sequence: 1}
	var f leaders.Figures
	f.Add([]*leaders.Offer{first}, [][]leaders.Sight{{{At: 2300 * time.Millisecond, Leader: first}}}, 0, 3*time.Second)
	require.Equal(t, []time.Duration{time.Second, 100 * time.Millisecond}, []time.Duration{f.Burst, f.NoBid})
	require.InDelta(t, 0.7, f.WholeNoBidShare(), 1e-9)
}
