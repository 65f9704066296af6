package register_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func TestLanesMergeInAnyOrderAndReconcile(t *testing.T) {
	key, random := auction.Key{Slot: 1, Attributes: auction.Hash{1}}, rand.New(rand.NewPCG(1, 2))
	const forever = time.Hour
	for range 300 {
		steps := make([]register.Step, 12)
		for i := range steps {
			builder, sequence := auction.PublicKey{byte(random.IntN(3))}, 1+random.Uint64N(5)
			bid := &auction.Bid{ID: auction.Hash{byte(i + 1)}, Key: key, Rank: auction.Rank{Value: auction.Wei(random.Uint64N(9)), Builder: builder}, Sequence: sequence}
			if random.IntN(3) == 0 {
				bid = auction.Cut(key, builder, sequence)
			}
			steps[i] = register.Step{Bid: bid, VisibleAt: time.Duration(random.IntN(8)), Deadline: forever}
		}
		merge := func(into register.Lanes, steps []register.Step) register.Lanes {
			for _, i := range random.Perm(len(steps)) {
				into, _ = into.Merge(steps[i])
			}
			return into
		}
		half := merge(register.Lanes{}, steps[:6])
		before, all := register.Digest(half), merge(half, steps)
		require.Equal(t, before, register.Digest(half), "a merge changes no earlier value")

		for moment := range time.Duration(8) {
			var want *auction.Bid
			for _, s := range steps {
				replaced := slices.ContainsFunc(steps, func(o register.Step) bool {
					return o.VisibleAt <= moment && o.Bid.Rank.Builder == s.Bid.Rank.Builder && o.Bid.Sequence > s.Bid.Sequence
				})
				if s.VisibleAt <= moment && !replaced && !s.Bid.IsCut() && register.Compare(s.Bid, want) > 0 {
					want = s.Bid
				}
			}
			require.Equal(t, want, all.Forget(moment).Winner(key, &register.Register{}, moment, 0))
		}
		require.Empty(t, all.MissingFrom(merge(register.Lanes{}, steps).Summarize(), register.TopStep))
		require.Equal(t, register.Digest(all), register.Digest(merge(half, all.MissingFrom(half.Summarize(), register.TopStep))))
	}
}

func TestALoweredBidMakesWayButLeavesNoGap(t *testing.T) {
	key := auction.Key{Slot: 1, Attributes: auction.Hash{1}}
	bid := func(builder byte, wei uint64) *auction.Bid {
		return &auction.Bid{ID: auction.Hash{builder}, Key: key, Rank: auction.Rank{Value: auction.Wei(wei), Builder: auction.PublicKey{builder}}, Sequence: 1}
	}
	older, lowered, poor, next := bid(1, 95), bid(2, 100), bid(3, 80), bid(4, 96)
	var lanes register.Lanes
	for at, b := range []*auction.Bid{older, lowered, poor, next} {
		lanes, _ = lanes.Merge(register.Step{Bid: b, VisibleAt: time.Duration(at), Deadline: time.Hour})
		if b != lowered {
			lanes, _ = lanes.Merge(register.Step{Bid: auction.Cut(key, b.Rank.Builder, 2), VisibleAt: 5, Deadline: time.Hour})
		}
	}
	winners := func(stamps ...time.Duration) (bids []*auction.Bid) {
		marked := lanes
		for _, from := range stamps {
			marked = marked.Lower(1, &register.Lowering{To: bid(2, 90).Rank, From: from})
		}
		for moment := range time.Duration(6) {
			bids = append(bids, marked.Winner(key, &register.Register{}, moment, 0))
		}
		return bids
	}
	require.Equal(t, []*auction.Bid{older, lowered, lowered, next, next, lowered}, winners(4, 0, 5))
	require.Equal(t, []*auction.Bid{older, lowered, lowered, lowered, next, lowered}, winners(4))
}

// A ceiling makes its cut only when the bid comes. Clocks that were put back can by then have stamped a later step earlier.
func TestACutIsDueAtItsDeadlineThoughALaterStepCameFirst(t *testing.T) {
	key, builder := auction.Key{Slot: 1, Attributes: auction.Hash{1}}, auction.PublicKey{1}
	ended := register.Step{Bid: &auction.Bid{ID: auction.Hash{1}, Key: key, Rank: auction.Rank{Value: auction.Wei(9), Builder: builder}, Sequence: 1}, VisibleAt: 10, Deadline: 100}
	cut := register.Step{Bid: auction.Cut(key, builder, 2), VisibleAt: 30, Deadline: 50}
	later := register.Step{Bid: auction.Cut(key, builder, 3), VisibleAt: 20, Deadline: 100}
	for _, order := range [][]register.Step{{ended, cut, later}, {later, ended, cut}} {
		var lanes register.Lanes
		for _, step := range order {
			lanes, _ = lanes.Merge(step)
		}
		require.Same(t, ended.Bid, lanes.Winner(key, &register.Register{}, 15, 49))
		require.Nil(t, lanes.Winner(key, &register.Register{}, 15, 50))
	}
}
