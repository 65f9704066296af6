package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestAProposerGetsABidThatCameJustAfterALateReorg(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		s.save(s.open(1), 9, usEast)
		s.runUntil(s.slotStart(1) - 150*ms)
		key := s.newKey(1)
		s.reorg(key)
		s.runFor(50 * ms)
		s.offer(s.newBid(key, 5, 1), s.follower(tokyo))
		s.runUntil(s.slotStart(1))
		s.poll(everyone, key, func(_ *relay, a host.Answer) {
			if a.Bid == nil {
				breach = errors.New("the proposer got no bid while the first was being stored")
			}
		})
		s.runFor(time.Second)
	})
	knownbug.Expect(t, "Y1", breach)
}
