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

func TestAStreamIsNotSteppedDownWhileItsLeaderRaisesOnCollateral(t *testing.T) {
	r := newRelay().at(start).refresh()
	r.store(5, 0)
	for i, pledged := range []bool{false, true, false} {
		n := uint64(100 + i)
		want := &auction.Bid{ID: auction.Hash{byte(n)}, Key: key, Rank: auction.Rank{Value: auction.Wei(n)}, Sequence: n, Pledged: pledged}
		if r.gossip.Merge(want, 0, nil); pledged {
			want = nil
		}
		got, answered := r.Snapshot().Winner(Query{Key: key.Bare(), Passed: true, Holds: true}, start)
		require.True(t, answered)
		require.Equal(t, want, got)
	}
}
