package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// demandRisingBids has a builder raise ten times a second, and demands that its bids are served while it still does.
func (s story) demandRisingBids(key auction.Key, at *relay, meanwhile func(step uint64)) {
	var bids []*bid
	for i := range uint64(30) {
		meanwhile(i)
		s.runFor(50 * ms)
		bids = append(bids, s.newBid(key, 1+i, 1))
		s.offer(bids[i], at)
		s.runFor(50 * ms)
	}
	if got := s.header(at, key); got.Bid == nil || bids[25].Rank.Beats(&got.Bid.Rank) {
		s.violate(Fair, "the bid of 450 ms ago is not served")
	}
}

func TestRisingBidsAreStoredThoughTheNearestRegionsDeclineThem(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		for _, r := range s.list(in(usEast, usWest)) {
			r.disk.declines = func(*auction.Bid) bool { return true }
		}
		key := s.open(1)
		s.runFor(settleTime)
		s.demandRisingBids(key, s.follower(euWest), func(uint64) {})
	})
}

func TestARelayWhoseBidsNeverLandHoldsNoOthersBack(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		wrong := s.newBid(key, 1000, 2).Rank.Builder
		for _, r := range s.list(in(tokyo).others) {
			r.disk.declines = func(b *auction.Bid) bool { return b.Rank.Builder == wrong }
		}
		s.runFor(settleTime)
		s.demandRisingBids(key, s.list(in(euWest))[0], func(step uint64) { s.offer(s.newBid(key, 1001+step, 2), s.follower(tokyo)) })
	})
}
