package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// loseInBursts plays bursts on links that take 30% over half their round trip one way, and demands P5's service around a loss in each.
// The script gets the regions in a random order. It may harm some at once, and returns the loss, which returns its victims.
func loseInBursts(t *testing.T, sites int, script func(s story, regions []roster.Region) (lose func() group)) {
	t.Helper()
	sideBySide(t)
	sh := shape{slotDuration: 3 * time.Second, linkPercent: 100, farLoss: 0.01}
	for site := range sites {
		sh.regions = append(sh.regions, region{site: site * 4 / (sites - 1), voters: 1})
	}
	var s story
	got := &tally{}
	for seed := range uint64(40) {
		s = story{newWorld(sh, newDice(seed), Trace{}), t}
		s.net.weather = weather{delay: 1, longestDelay: 6 * ms}
		for i, a := range s.relays {
			for _, b := range s.relays[i+1:] {
				tilt := s.oneWay(a.Region, b.Region) * 3 / 10
				s.link(a, b).lag, s.link(b, a).lag = tilt, -tilt
			}
		}
		s.startAll()
		s.runUntil(s.slotStart(1) - 1400*ms)
		key, struck := s.open(1), only()
		lose := script(s, shuffled(s.dice, []roster.Region{0, 1, 2, 3, 4}[:sites]))
		s.runFor(staleLimit)
		s.bidInTurn(key, 10_000, 17*ms, 1500*ms)
		s.runUntil(s.slotStart(1) - s.upTo(200*ms))
		s.askFor(600*ms, key, &struck, got)
		s.after(100*ms, func() { struck = lose() })
		s.runFor(1600 * ms)
		s.demandNoViolation()
	}
	if t.Log(got); got.split > 0 || got.refused+got.slow > len(got.waits)/100 {
		s.violate(Available, "%v", got)
	}
	s.demandNoViolation()
}

func (s story) killing(victims group) func() group {
	return func() group {
		s.killAll(victims)
		return victims
	}
}

// A voter whose news comes slowly would echo less than the other that is left.
func TestHeadersKeepTheirTimeAsOneOfThreeLopsidedRegionsDies(t *testing.T) {
	loseInBursts(t, 3, func(s story, regions []roster.Region) func() group { return s.killing(in(regions[0])) })
}

// Every bid then needs a slow disk, so no word should wait for one.
func TestHeadersKeepTheirTimeAsARegionDiesBesideTwoWithSlowDisks(t *testing.T) {
	loseInBursts(t, 5, func(s story, regions []roster.Region) func() group {
		for _, r := range s.list(in(regions[1:3]...)) {
			r.disk.syncTime = 250 * ms
		}
		return s.killing(in(regions[0]))
	})
}

// The copies that were on their way are lost, and their bids may have won dates.
func TestHeadersKeepTheirTimeAsTwoRegionsAreCutOff(t *testing.T) {
	loseInBursts(t, 5, func(s story, regions []roster.Region) func() group {
		return func() group {
			s.partition(in(regions[:2]...), time.Hour)
			return in(regions[:2]...)
		}
	})
}

// A network counts as short of CPU for long after its queues have gone. Two regions fail to sync a bid, and its entry relay dies.
func TestHoldersFinishABidThoughCoresHaveLatelyBeenFull(t *testing.T) {
	t.Parallel()
	s, _ := nearSlot(t, 0, 100)
	for _, r := range s.relays {
		s.stutter(r, 0, 2*time.Second)
	}
	s.runUntil(s.slotStart(4) - 1200*ms)
	key := s.open(4)
	s.runFor(staleLimit)
	s.save(key, 1, usEast)
	s.runUntil(s.slotStart(4) - 100*ms)
	for _, r := range s.list(in(usEast, usWest)) {
		s.failDisk(r, time.Hour)
	}
	struck, got := only(s.follower(euWest)), &tally{}
	s.offer(s.newBid(key, 2, 1), s.follower(euWest))
	s.after(50*ms, func() { s.killAll(struck) })
	s.askFor(500*ms, key, &struck, got)
	s.runFor(1600 * ms)
	s.demandAnswers(got)
}
