package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func TestAGossipedBidCountsFromWhenItReachesTheProposer(t *testing.T) {
	require.Nil(t, build().Gossip)

	gossiped := func(at int, value uint8, ignored string) history.Offer {
		return history.Offer{At: ht.At(at), Key: ht.Key, Served: ht.Rank(value), Gossip: &history.Gossip{Limit: 8, Ignored: ignored}}
	}
	// The best bid is 30, sent at -300 ms. Of the 61 moments, 10 have no bid, 20 have 20, and 31 have 30.
	g := build(gossiped(0, 20, ""), gossiped(-200, 30, "the builder is at its limit"), gossiped(200, 30, "")).Gossip
	require.Equal(t, 2, g.Bids)
	require.Zero(t, g.ShareAtStart)
	require.InDelta(t, (20*2.0/3+31)/61, g.Share, 1e-9)
	require.Equal(t, 51, g.Age.N)
	require.InDelta(t, 1290, g.Age.Max, 0)
}
