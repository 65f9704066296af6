package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// everywhereAfter offers a megabyte at a relay, and returns how long it takes until all but a stalled one serve it.
func (s story) everywhereAfter(key auction.Key, entry, stalled *relay) time.Duration {
	b, serving := s.risingBid(key, 0), map[*relay]bool{stalled: true}
	for part := range uint32(200) {
		b.transactions = append(b.transactions, traffic.Tx{ID: numberOf(b.ID)<<8 + part, Size: 5000})
	}
	s.ledger.onLeading = func(p *process, leader *bid) {
		if leader == b {
			serving[p.relay] = true
		}
	}
	s.offer(b, entry)
	s.runWhile(func() bool { return len(serving) < len(s.relays) && s.now < b.offeredAt+time.Second })
	return s.now - b.offeredAt
}

// The next region's receipt stands in for a stalled one, and takes up to 30 ms longer.
func TestNoOneHolderThatStallsHoldsUpABid(t *testing.T) {
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100, costs: fastMachines()}
	for site := range kestrelRoundTrips {
		sh.regions = append(sh.regions, region{site: site, voters: 5, followers: 1})
	}
	tellOn(t, sh, func(s story) {
		key := s.open(1)
		s.runFor(settleTime)
		for _, region := range []roster.Region{usEast, euWest} {
			entry := s.follower(region)
			calm := s.everywhereAfter(key, entry, entry)
			holders, _ := entry.process.node.Ahead(entry.clocks(), key.Slot)
			for _, group := range holders {
				s.runFor(400 * ms)
				stalled := s.relays[group[len(group)-1]]
				if stalled == s.voters(region)[0] { // the scheduler
					stalled = s.relays[group[0]]
				}
				s.pause(stalled, 300*ms)
				if took := s.everywhereAfter(key, entry, stalled); took > calm+50*ms {
					s.violate(Progress, "a bid took %v while %v stalled, and otherwise %v", took, stalled, calm)
				}
			}
			s.runFor(400 * ms)
		}
	})
}
