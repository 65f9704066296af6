package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABidIsSavedThoughEveryHolderFailsItsFirstSync(t *testing.T) {
	for _, voters := range []int{1, 3} {
		shape := shape{slotDuration: 12 * time.Second, linkPercent: 100}
		for site := range 3 {
			shape.regions = append(shape.regions, region{site: site, voters: voters, followers: 1})
		}
		tellOn(t, shape, func(s story) {
			key := s.open(1)
			s.runFor(settleTime)
			b := s.newBid(key, 10, 2)
			for _, r := range s.relays {
				failed := false
				r.disk.declines = func(*auction.Bid) (fails bool) {
					fails, failed = !failed, true
					return fails
				}
			}
			s.offer(b, s.follower(usEast))
			s.runFor(2 * time.Second)
			require.True(t, b.acked())
		})
	}
}

// The entry relay has yet to hear of the failures, or has heard and leaves its own region out.
func TestALargeBidGoesElsewhereAtOnceWhenTwoRegionsDisksFail(t *testing.T) {
	for _, known := range []time.Duration{0, time.Second} {
		tell(t, func(s story) {
			key := s.bidEarly().Key
			for _, r := range slices.Concat(s.voters(usEast), s.voters(euWest)) {
				s.failDisk(r, longestFault)
			}
			s.runFor(known)
			b := s.newBid(key, 1_000_000, 1)
			b.fill(3_000_000)
			s.offer(b, s.follower(usEast))
			s.runFor(3 * time.Second)
			require.True(t, b.acked())
			if took := b.ackedAt - b.offeredAt; took >= 450*ms {
				s.violate(Progress, "%v took %v", b, took)
			}
		})
	}
}
