package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestWhatIsReadAfterAStallMayHaveComeAtItsStart(t *testing.T) {
	var s stalls
	zero := time.Now()
	for _, look := range [][2]int64{{0, 0}, {25, 25}, {700, 25}, {790, 25}, {1000, 25}, {1090, 25}, {1180, 25}, {1260, 1260}} {
		require.Equal(t, look[1], s.earliest(zero.Add(time.Duration(look[0])*time.Millisecond)).Sub(zero).Milliseconds(), "at %d ms", look[0])
	}
}

func TestABidCameNoLaterThanAnyWithAHigherSequence(t *testing.T) {
	random, zero := rand.New(rand.NewPCG(1, 2)), time.Now().Truncate(arrivalGrain)
	for range 200 {
		var a arrivals
		var noted []wish
		for range 20 {
			w := wish{numbered: true, sequence: random.Uint64N(12), came: zero.Add(time.Duration(random.IntN(12)) * arrivalGrain)}
			a.note(auction.Key{Slot: 1}, w)
			want := w.came
			for _, other := range noted {
				if other.sequence > w.sequence && other.came.Before(want) {
					want = other.came
				}
			}
			require.Equal(t, want, a.cameBy(auction.Key{Slot: 1}, w))
			noted = append(noted, w)
		}
	}
}

func TestNoNumberOfAuctionsMakesAGatewayForgetALowering(t *testing.T) {
	var a arrivals
	early := time.Now().Truncate(arrivalGrain)
	for slot := range auction.Slot(2 * maxAuctions) {
		a.note(auction.Key{Slot: 1 + slot}, wish{numbered: true, sequence: 2, came: early})
	}
	require.Len(t, a.auctions, maxAuctions+1)
	for _, slot := range []auction.Slot{1, 2 * maxAuctions} {
		require.Equal(t, early, a.cameBy(auction.Key{Slot: slot}, wish{numbered: true, sequence: 1, came: early.Add(time.Second)}))
	}
}
