package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoBidWaitsForARegionsDeathToBeNoticed(t *testing.T) {
	tell(t, func(s story) {
		key := s.bidEarly().Key
		s.killAll(in(usEast))
		b := s.save(key, 1_000_000, euWest)
		require.Less(t, b.ackedAt-b.offeredAt, 200*ms, "us-west is 125 ms away")
	})
}

func TestASlowDiskDoesNotUseUpTheSpareRegion(t *testing.T) {
	tell(t, func(s story) {
		key := s.bidEarly().Key
		for _, r := range s.voters(euNorth) {
			s.slowDisk(r, longestFault)
			r.disk.syncTime = 400 * ms
		}
		s.save(key, 2000, euWest)
		s.runFor(time.Second) // its peers hear that it is slow
		s.killAll(in(usEast))
		b := s.save(key, 1_000_000, euWest)
		require.Less(t, b.ackedAt-b.offeredAt, 230*ms, "tokyo is 175 ms away")
	})
}

func TestBidsGoToASpareAgainSoonAfterEveryDiskHasStalled(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, wei := s.bidEarly().Key, uint64(2000)
		setSyncs := func(takes time.Duration) {
			for _, r := range s.relays {
				r.disk.syncTime = takes
			}
		}
		setSyncs(230 * ms)
		s.save(key, wei, euWest)
		setSyncs(0)
		for range 20 { // the nearest majority recovers, and then the spare
			wei++
			s.save(key, wei, euWest)
		}
		s.runFor(time.Second)
		holders, _ := s.follower(euWest).process.node.Ahead(s.follower(euWest).process.clocks(), key.Slot)
		if len(holders) != 4 {
			s.violate(Progress, "bids go to %v", holders)
		}
	})
}
