package sim

import (
	"testing"

	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

func TestAnUploadThatBreaksOffKeepsNoBetterBidOut(t *testing.T) {
	tell(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.save(key, 1, usEast)
		claim := s.newBid(key, 900, honestBuilders)
		claim.flaw = brokenOff
		for part := range uint32(130) {
			claim.transactions = append(claim.transactions, traffic.Tx{ID: 1000 + part, Size: 65_000})
		}
		s.offer(claim, entry)
		s.runFor(200 * ms)

		honest := s.newBid(key, 50, 2)
		s.offer(honest, entry)
		if s.runFor(fairLimit / 2); !honest.acked() {
			s.violate(Fair, "%v was not saved in %v", honest, fairLimit/2)
		}
	})
}
