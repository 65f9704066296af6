package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Most regions hold the better bid as a valid one, but its own region's receipt never leaves.
func TestNoBidIsOutbidByOneThatOnlyItsRegionKnowsToBeStored(t *testing.T) {
	script := func(s story, key auction.Key) {
		entry, high, rival := s.voters(usEast)[0], s.newBid(key, 100, 1), s.newBid(key, 90, 2)
		s.simulation, high.namesRoot, rival.namesRoot = 0, true, true
		for _, voter := range s.voters(usEast) {
			voter.disk.syncTime = 150 * ms
		}
		s.cut(in(usEast), in(euNorth, tokyo), 4*time.Second)
		s.offer(high, entry)
		s.runFor(70 * ms)
		s.cut(in(usEast), in(usEast).others, 4*time.Second)
		s.runWhile(func() bool { return !s.knowing(high)(entry) })
		s.offer(rival, entry)
		s.runWhile(func() bool { return rival.refusal == nil })
		if s.runFor(time.Second); rival.refusal.Code == auction.Outbid && !s.knowing(high)(s.voters(usWest)[0]) {
			s.violate(Truthful, "a bid was outbid by one that the majority never has")
		}
	}
	tellOfStake(t, script)
	tellInSlotsOf(t, 6*time.Second, func(s story) { // before Gloas
		key := s.open(1)
		s.runFor(settleTime)
		script(s, key)
	})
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

// The entry relay alone has a third region's receipt, and the other holders cannot finish the bid until long after its date.
func TestABidThatOutbidsIsFinishedOnceAPartitionHeals(t *testing.T) {
	t.Parallel()
	for name, gloasFrom := range map[string]auction.Slot{"in Gloas": 1, "before Gloas": 9} {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 12*time.Second, func(s story) {
				s.gloasFrom, s.simulation = gloasFrom, 0
				key := s.open(1)
				s.runFor(settleTime)
				entry, high, rival := s.voters(usEast)[0], s.newBid(key, 100, 1), s.newBid(key, 90, 2)
				high.namesRoot, rival.namesRoot = true, true
				for _, voter := range s.voters(usEast) {
					voter.disk.syncTime = 150 * ms
				}
				s.cut(in(usEast, usWest, euWest), in(euNorth, tokyo), 4*time.Second)
				s.offer(high, entry)
				s.runFor(70 * ms)
				s.cut(in(usEast), in(usEast).others, 6*time.Second)
				s.runWhile(func() bool { return !s.knowing(high)(entry) })
				s.offer(rival, entry)
				s.runFor(5500 * ms)
				if rival.refusal.Code == auction.Outbid && !s.knowing(high)(s.voters(tokyo)[0]) {
					s.violate(Truthful, "a bid was outbid by one that the majority never has")
				}
			})
		})
	}
}
