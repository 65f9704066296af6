package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// tellOfLostLaunches has a bid enter each of three regions at once, just before its slot, and demands that the best is saved in time.
// Some harm keeps every receipt away from their first copies, which is also how queues look. Syncs have lately taken as long as the stall.
func tellOfLostLaunches(t *testing.T, stall time.Duration, harm func(story)) {
	t.Helper()
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range 3 {
		sh.regions = append(sh.regions, region{site: site, voters: 3, followers: 1})
	}
	tellOn(t, sh, func(s story) {
		s.runUntil(s.slotStart(1) - 2200*ms)
		key := s.open(1)
		s.save(key, 1, usEast)
		for _, r := range s.relays {
			r.disk.syncTime = stall
		}
		s.bidInTurn(key, 10_000, 30*ms, 150*ms)
		s.runFor(1500 * ms)
		for _, r := range s.relays {
			r.disk.syncTime = 0
		}
		s.runUntil(s.slotStart(1) - 200*ms)
		var best *bid
		for region := range s.roster.Regions() {
			best = s.risingBid(key, 10_000)
			s.offer(best, s.voters(region)[region])
		}
		harm(s)
		s.runFor(4 * time.Second)
		if took := best.ackedAt - best.offeredAt; !best.acked() || took > 2500*ms {
			s.violate(Progress, "%v was refused (%v), or saved after %v", best, best.refusal, took)
		}
	})
}

func TestABidWhoseHoldersDieAfterAStallIsSentAgainWhateverTheBacklog(t *testing.T) {
	tellOfLostLaunches(t, 700*ms, func(s story) {
		s.simulation = 100 * ms
		s.runFor(20 * ms)
		s.killAll(func(r *relay) bool { return r.Region == 0 || r == s.voters(1)[2] || r == s.voters(2)[0] })
	})
}

func TestABidWhoseCopiesAreLostIsSentAgainWhateverTheBacklog(t *testing.T) {
	tellOfLostLaunches(t, 0, func(s story) {
		s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Copy]()}}, 200*ms)
	})
}
