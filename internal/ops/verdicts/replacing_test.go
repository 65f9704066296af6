package verdicts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABidThatWasGoneBeatsNobody(t *testing.T) {
	r, waited, winner, loser, last := newRelay(), trace(ours, 40), trace(ours, 50), trace(ours, 45), trace(ours, 1)
	leads := func(bid *eth.SignedTrace) {
		r.now = r.now.Add(time.Second)
		r.Leading(&auction.Bid{Key: key, Rank: bid.Rank(), Sequence: 1})
		r.now = r.now.Add(time.Second)
	}
	leads(trace(rival, 100))
	r.answers(streamed(waited), nil)
	leads(waited)
	r.answers(streamed(winner), nil)
	leads(winner)
	r.answers(streamed(loser), nil)
	r.Vacated(key)
	r.now = r.now.Add(time.Second)
	r.answers(streamed(last), nil)

	won := lookUp(t, winner, r).Bids[0]
	require.NotZero(t, won.BestAt)
	require.Nil(t, won.BeatenBy)
	require.Equal(t, "50", lookUp(t, waited, r).Bids[0].BeatenBy.Value)
	require.Equal(t, "50", lookUp(t, loser, r).Bids[0].BeatenBy.Value)
	require.Nil(t, lookUp(t, last, r).Bids[0].BeatenBy)
}

func TestAReplaceableBidIsNotCalledSaved(t *testing.T) {
	r, bid := newRelay(), streamed(trace(ours, 5))
	bid.Replaceable = true
	r.answers(bid, nil)
	require.Equal(t, auction.Stored, lookUp(t, bid.Trace, r).Bids[0].Code)
}

func TestALeaderThatWasNotKeptIsNotRanked(t *testing.T) {
	r, lost, last := newRelay(), trace(ours, 2*maxLeaders), trace(ours, 3*maxLeaders)
	for wei := range uint64(maxLeaders) {
		r.Leading(&auction.Bid{Key: key, Rank: auction.Rank{Value: auction.Wei(wei)}})
	}
	for _, bid := range []*eth.SignedTrace{lost, last} {
		r.answers(streamed(bid), nil)
		r.Leading(&auction.Bid{Key: key, Rank: bid.Rank()})
	}
	require.False(t, lookUp(t, lost, r).Bids[0].Ranked)
	require.NotZero(t, lookUp(t, last, r).Bids[0].BestAt)
}
