package headers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAQueryForPassedBidsLeavesOutPledges(t *testing.T) {
	r := newRelay().at(start).refresh()
	passed := r.store(1, 0)
	pledged := &auction.Bid{ID: auction.Hash{2}, Key: key, Rank: auction.Rank{Value: auction.Wei(2)}, Pledged: true}
	r.gossip.Merge(pledged, 0, nil)
	for onlyPassed, want := range map[bool]*auction.Bid{false: pledged, true: passed} {
		winner, answered := r.Snapshot().Winner(Query{Key: key.Bare(), Passed: onlyPassed}, start)
		require.True(t, answered)
		require.Equal(t, want, winner)
	}
}
