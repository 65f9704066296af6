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

func TestAnAuctionHasABidWhileItsOnlyBuilderLowersFar(t *testing.T) {
	var breach error
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.settleOn(key, s.store(key, 1000, 2, s.follower(tokyo)))
		s.simulation = 600 * ms
		lower := s.sequence(s.newBid(key, 900, 2))
		s.offer(lower, s.follower(tokyo))
		s.runFor(350 * ms)
		s.poll(everyone, key, func(_ *relay, a host.Answer) {
			if a.Bid == nil {
				breach = errors.New("the proposer got no bid while the lower one was being stored")
			}
		})
		s.runFor(time.Second)
		s.settleOn(key, lower)
	})
	knownbug.Expect(t, "Y2", breach)
}
