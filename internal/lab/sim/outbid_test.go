package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABidThatMostRegionsHoldAsValidOutbidsAtOnce(t *testing.T) {
	t.Parallel()
	for name, at := range map[string]func(story) *relay{
		"a voter":    func(s story) *relay { return s.voters(euWest)[0] },
		"a follower": func(s story) *relay { return s.follower(euWest) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				s.simulation = 0
				high, rival := s.newBid(key, 100, 1), s.newBid(key, 90, 2)
				high.namesRoot, rival.namesRoot = true, true
				s.offer(high, s.voters(usEast)[0])
				s.runWhile(func() bool { return !s.knowing(high)(at(s)) })
				s.offer(rival, at(s))
				s.runFor(5 * ms)
				require.NotNil(t, rival.refusal)
				require.Equal(t, auction.Outbid, rival.refusal.Code)
			})
		})
	}
}

// Most regions hold the better bid as a valid one, but only two know of its second opinion.
func TestNoBidIsOutbidByStakeThatOnlyAMinorityCanSell(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		entry, high, rival := s.voters(usEast)[0], s.newBid(key, 100, 1), s.newBid(key, 90, 2)
		s.evenRuns, high.staked, high.namesRoot, rival.namesRoot = true, true, true, true
		s.offer(high, entry)
		s.runWhile(func() bool { return s.simulators[usEast].running == 0 })
		s.simulation = 600 * ms
		s.runFor(550 * ms)
		s.partition(in(usEast, usWest), 4*time.Second)
		s.runWhile(func() bool { return !s.knowing(high)(entry) })
		s.offer(rival, entry)
		s.runWhile(func() bool { return rival.refusal == nil })
		if rival.refusal.Code != auction.Unavailable {
			s.violate(Truthful, "a relay that is cut off said %v", rival.refusal)
		}
	})
}
