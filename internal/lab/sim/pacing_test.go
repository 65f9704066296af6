package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const burstBuilders, firstBurstBuilder = 20, honestBuilders + hostileBuilders

func tellOfPacing(t *testing.T, script func(story, auction.Key)) {
	t.Helper()
	shape := storyShape()
	shape.slotDuration, shape.costs = 12*time.Second, fastMachines()
	tellAfter(t, shape, func(*world) {}, func(s story) {
		s.runUntil(s.slotStart(1) - 6*time.Second)
		key := s.open(1)
		s.runFor(settleTime)
		script(s, key)
	})
}

// topEachOther has builders in each region in turn bid at even gaps, and returns how many bids were uploaded.
func (s story) topEachOther(key auction.Key, bytes int, gap, span time.Duration, value func() uint64) (uploads int) {
	before := s.counts["bid: uploaded"]
	for n, end := 0, s.now+span; s.now < end; n++ {
		b := s.newBid(key, value(), firstBurstBuilder+n%burstBuilders)
		b.fill(bytes)
		b.blobs, b.wholeBody = nil, false
		s.offer(b, s.voters(roster.Region(n % len(kestrelRoundTrips)))[1])
		s.runFor(gap)
	}
	return s.counts["bid: uploaded"] - before
}

func (s story) risingValue() uint64 { return uint64(s.now / ms) }

func (s story) syncsTake(d time.Duration) {
	for _, r := range s.relays {
		r.disk.syncTime = d
	}
}

func TestRegionsYieldToPledgesAsTheyDoToValidBids(t *testing.T) {
	tellOfPacing(t, func(s story, key auction.Key) {
		plain := s.topEachOther(key, 200_000, 2*ms, time.Second, s.risingValue)
		for builder := range burstBuilders {
			s.lodge(firstBurstBuilder+builder, 1e9)
		}
		s.runFor(2 * time.Second)
		s.simulation = 300 * ms
		if pledged := s.topEachOther(key, 200_000, 2*ms, time.Second, s.risingValue); pledged > plain*3/2 {
			s.violate(Once, "%d uploads with collateral, and %d with no simulator", pledged, plain)
		}
	})
}

func TestRegionsYieldToALaunchBeforeItsVerdict(t *testing.T) {
	tellOfPacing(t, func(s story, key auction.Key) {
		plain := s.topEachOther(key, 200_000, 2*ms, time.Second, s.risingValue)
		s.runFor(2 * time.Second)
		s.simulation, s.evenRuns = 120*ms, true
		if simulated := s.topEachOther(key, 200_000, 2*ms, time.Second, s.risingValue); simulated > plain*5/4 {
			s.violate(Once, "%d uploads with a simulator, and %d with none", simulated, plain)
		}
	})
}

func TestRegionsThatShareAQueueDoNotEachPaceAsIfAlone(t *testing.T) {
	for _, c := range []struct {
		sync        time.Duration
		bytes, most int
	}{{60 * ms, 400_000, 34}, {110 * ms, 200_000, 25}} { // in the first, each region has room for several of its own
		tellOfPacing(t, func(s story, key auction.Key) {
			wei := 1000.0
			leaping := func() uint64 { wei *= 1.025; return uint64(wei) } // so that no region yields
			s.syncsTake(c.sync)
			s.topEachOther(key, c.bytes, 2*ms, time.Second, leaping)
			if uploads := s.topEachOther(key, c.bytes, 2*ms, time.Second, leaping); uploads > c.most {
				s.violate(Once, "%d uploads joined the queue in a second", uploads)
			}
		})
	}
}

func TestAQueueThatPassesLeavesNoBidWaitingForTheWay(t *testing.T) {
	tellOfPacing(t, func(s story, key auction.Key) {
		s.topEachOther(key, 500_000, 100*ms, time.Second, s.risingValue)
		s.syncsTake(130 * ms)
		s.topEachOther(key, 300_000, 30*ms, time.Second, s.risingValue)
		s.syncsTake(0)
		s.runFor(400 * ms)
		b := s.newBid(key, uint64(s.now/ms), firstBurstBuilder)
		b.fill(1_000_000)
		s.offer(b, s.follower(usEast))
		s.demandSavedWithin(b, 220*ms)
	})
}
