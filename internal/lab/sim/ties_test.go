package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// loseAsABidIsStored cuts regions off some time after a bid has entered, and asks every relay for the dates that follow.
func loseAsABidIsStored(t *testing.T, seed uint64, sites, voters, lost int, got *tally) {
	t.Helper()
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range sites {
		sh.regions = append(sh.regions, region{site: site * 4 / (sites - 1), voters: voters})
	}
	s := story{newWorld(sh, newDice(seed), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	key, regions := s.open(1), shuffled(s.dice, []roster.Region{0, 1, 2, 3, 4}[:sites])
	s.runFor(staleLimit)
	for wei := range uint64(3) {
		s.after(s.upTo(100*ms), func() { s.offer(s.newBid(key, 1+wei, 1), pick(s.dice, s.relays...)) })
	}
	s.runFor(s.between(50*ms, 200*ms))
	gone := in(regions[:lost]...)
	// A region that still hears the rest serves by its own word, which they never get.
	if s.cut(gone, gone.others, time.Hour); seed%2 == 0 {
		s.cut(gone.others, gone, time.Hour)
	}
	for range 25 {
		s.askAll(key, gone, got)
		s.runFor(10 * ms)
	}
	s.runFor(time.Second)
	assert.Empty(t, s.violations)
}

func TestNoDateIsRefusedWhenARegionIsCutOffAsABidIsStored(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3} {
		const parts = 4 // so that the suite does not end with this test on one core
		for part := range uint64(parts) {
			t.Run(fmt.Sprintf("%d voters a region, part %d", voters, part), func(t *testing.T) {
				t.Parallel()
				got := &tally{}
				for seed := part; seed < uint64(400/voters); seed += parts {
					loseAsABidIsStored(t, seed, 5, voters, 1, got)
				}
				assert.Zero(t, got.split+got.refused, "%v", got)
			})
		}
	}
}

func TestNoDateIsRefusedWhenThatLeavesABareQuorum(t *testing.T) {
	t.Parallel()
	var breach error
	for _, sites := range []int{3, 5} {
		got := &tally{}
		for seed := range uint64(100) {
			loseAsABidIsStored(t, seed, sites, 1, sites/2, got)
		}
		if assert.Zero(t, got.split, "VIOLATION of %s: %v", Agreed, got); got.refused > 0 {
			breach = errors.New(got.String())
		}
	}
	knownbug.Expect(t, "R13", breach)
}

// v0.6.1 refused 21 of these requests.
func TestFewDatesAreRefusedWhenTwoRegionsOfFiveAreCutOff(t *testing.T) {
	t.Parallel()
	got := &tally{}
	for seed := range uint64(100) {
		loseAsABidIsStored(t, seed, 5, 1, 2, got)
	}
	assert.LessOrEqual(t, got.refused, 21, "VIOLATION of %s: %v", Available, got)
}

// Voters that have restarted since an auction opened hold none of its pledges, so the others' copies are never enough.
func TestABareQuorumRefusesNoDateForAPledgeThatOneRegionWillNotHold(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.save(key, 5, usEast)
		for _, r := range s.voters(euWest) {
			s.stop(r, crash, 10*ms)
		}
		s.runFor(time.Second)
		for _, r := range s.list(in(euNorth, tokyo)) {
			s.stop(r, crash, time.Minute)
		}
		s.runUntil(s.slotStart(1) - 300*ms)
		s.simulation = 1800 * ms
		s.after(100*ms, func() { s.offer(s.newBid(key, 100, secured), s.follower(usEast)) })
		refused := 0
		for range 30 {
			s.poll(in(usEast, usWest, euWest), key, func(_ *relay, a host.Answer) {
				if a.Refusal != nil {
					refused++
				}
			})
			s.runFor(20 * ms)
		}
		s.runFor(time.Second)
		assert.Zero(t, refused)
	})
}
