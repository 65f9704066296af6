package live

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func bidOn(key auction.Key, wei uint64) *auction.Bid {
	return &auction.Bid{Key: key, Rank: auction.Rank{Value: auction.Wei(wei)}}
}

func TestTheSurveyFollowsReorgs(t *testing.T) {
	var b Board
	earlier, first, second := auction.Key{Slot: 4}, auction.Key{Slot: 5}, auction.Key{Slot: 5, Parent: auction.Hash{1}}
	for _, key := range []auction.Key{earlier, first, second} {
		b.Lead(bidOn(key, 1), time.Now())
	}
	contestedAfter := func(abandoned ...auction.Key) auction.Key {
		b.Observe(auction.FeedView{Openings: []auction.Opening{{Key: first}, {Key: second}}, Abandoned: abandoned}, time.Now())
		key, _ := b.contested(earlier.Slot)
		return key
	}
	require.Equal(t, second, contestedAfter(first))
	require.Equal(t, first, contestedAfter(second))
	require.Equal(t, earlier, contestedAfter(first, second))
}

func TestTheBoardIsBoundedAndKeepsTheNewest(t *testing.T) {
	var b Board
	for slot := range auction.Slot(2 * maxClimbs) {
		for wei := range uint64(maxSteps + 10) {
			b.Lead(bidOn(auction.Key{Slot: slot}, wei), time.Now())
		}
	}
	require.Len(t, b.climbs, maxClimbs)
	last := b.climbs[maxClimbs-1]
	require.EqualValues(t, 2*maxClimbs-1, last.key.Slot)
	require.Len(t, last.steps, maxSteps)
	require.Equal(t, auction.Wei(maxSteps+9), last.steps[maxSteps-1].rank.Value)
}

func TestOnlyAnswersCanDisagree(t *testing.T) {
	require.Equal(t, round{Asked: 3, Answered: 2, Agreed: true}, judge(0, []look{{Block: "a"}, {Block: "a"}, {Problem: "no answer"}}))
	require.False(t, judge(0, []look{{Block: "a"}, {}}).Agreed, "no bid is another answer than a bid")
}
