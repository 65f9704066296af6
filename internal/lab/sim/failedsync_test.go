package sim

import (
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
