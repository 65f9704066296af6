package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Together they fill the reader's link for longer than a read-back that hears nothing may take.
func TestManyReadersOfLargeBidsAllSucceed(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		var bids []*bid
		for range 32 {
			b := s.newBid(key, 1, 1)
			b.fill(8_800_000)
			b.pieces() // which gives it its root
			for _, r := range s.list(in(usEast, usWest, euWest)) {
				if r.Voter {
					r.disk.apply(&write{bid: b})
				}
			}
			bids = append(bids, b)
		}
		s.runFor(settleTime)
		s.costs.packet = 8 * packetBytes * time.Microsecond / 600 // Mbit a second
		s.costs.nearPacket = s.costs.packet
		waiting, sentBefore := len(bids), len(s.notes)
		for _, b := range bids {
			s.readBack(b, b.Rank.Builder, s.follower(tokyo), func(a host.Answer) {
				if waiting--; a.Refusal != nil {
					s.violate(Available, "%v was not read back: %v", b, a.Refusal)
				}
			})
		}
		start := s.now
		if s.runFor(8 * time.Second); waiting > 0 {
			s.violate(Available, "%d read-backs are unanswered after %v", waiting, s.now-start)
		}
		if sent := len(s.notes) - sentBefore; sent > len(bids)*3/2 {
			s.violate(Available, "%d payloads were sent for %d read-backs", sent, len(bids))
		}
	})
}
