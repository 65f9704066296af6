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
	for name, c := range map[string]struct {
		pledger        byte
		pledge, passed uint64
		sent           bool
	}{
		"its builder raises":       {1, 101, 5, false},
		"its builder lowers by 1%": {1, 99, 5, false},
		"its builder lowers":       {1, 60, 5, true},
		"a rival's pledge leads":   {2, 101, 5, true},
		"a better bid has passed":  {1, 120, 110, true},
	} {
		r, held := newRelay().at(start).refresh(), auction.Rank{Value: auction.Wei(100), Builder: auction.PublicKey{1}}
		want := r.store(c.passed, 0)
		if !c.sent {
			want = nil
		}
		rank := auction.Rank{Value: auction.Wei(c.pledge), Builder: auction.PublicKey{c.pledger}}
		r.gossip.Merge(&auction.Bid{ID: auction.Hash{1}, Key: key, Rank: rank, Sequence: 2, Pledged: true}, 0, nil)
		got, answered := r.Snapshot().Winner(Query{Key: key.Bare(), Passed: true, Held: &held}, start)
		require.True(t, answered)
		require.Equal(t, want, got, name)
	}
}

func TestAStreamShowsABuilderThatRaisesFasterThanItIsSimulated(t *testing.T) {
	r := newRelay().at(start).refresh()
	r.store(5, 0)
	step := func(sequence uint64, pledged bool) *auction.Bid {
		rank := auction.Rank{Value: auction.Wei(100 + sequence), Builder: auction.PublicKey{1}}
		return &auction.Bid{ID: auction.Hash{9, byte(sequence)}, Key: key, Rank: rank, Sequence: sequence, Pledged: pledged}
	}
	r.gossip.Merge(step(1, false), 0, nil)
	r.gossip.Merge(step(2, true), 0, nil)
	got, answered := r.Snapshot().Winner(Query{Key: key.Bare(), Passed: true}, start)
	require.True(t, answered)
	require.Equal(t, step(1, false), got)
}
