package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// nearSimulatedSlot returns a network in Gloas 900 ms before its slot, with one bid saved. Its simulators take 90 ms.
func nearSimulatedSlot(t *testing.T, sh shape, prepare func(story)) (story, auction.Key) {
	t.Helper()
	sh.slotDuration, sh.gloasFrom, sh.simulation, sh.evenRuns = 12*time.Second, 1, 90*ms, true
	s := story{newWorld(sh, newDice(0), Trace{}), t}
	s.startAll()
	s.runUntil(s.slotStart(1) - 4*time.Second)
	key := s.open(1)
	s.runFor(staleLimit)
	s.save(key, 1, usEast)
	prepare(s)
	s.runUntil(s.slotStart(1) - 900*ms)
	return s, key
}

// raiseInUSEast offers a better bid in each gap for 800 ms, and asks every relay for the dates that they may win.
func (s story) raiseInUSEast(key auction.Key, gap time.Duration, struck *group, kind func(*bid)) *tally {
	got := &tally{}
	for at := time.Duration(0); at < 800*ms; at += gap {
		s.after(at, func() {
			b := s.newBid(key, uint64(len(s.ledger.bids))+1, secured)
			kind(b)
			s.offer(b, s.follower(usEast))
		})
	}
	s.askFor(1100*ms, key, struck, got)
	s.runFor(2200 * ms)
	return got
}

func lodged(s story) { s.lodge(secured, 1000) }

func asPledge(*bid) {}

func asStake(b *bid) { b.staked = true }

func (s story) demandPromptAnswers(got *tally) {
	s.demandAnswers(got)
	if wait := got.waits[len(got.waits)*95/100]; wait > 15*ms {
		s.t.Errorf("VIOLATION of %s: one request in twenty waited %v", Available, wait)
	}
}

func TestNoDateWaitsForAPledge(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), lodged)
	s.demandPromptAnswers(s.raiseInUSEast(key, 50*ms, new(only()), asPledge))
}

func TestNoDateWaitsForAPromptSecondOpinion(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(story) {})
	s.demandPromptAnswers(s.raiseInUSEast(key, 50*ms, new(only()), asStake))
}

// Voters that have restarted since an auction opened hold none of its pledges, which its entry relay cannot know.
func TestNoDateIsRefusedForAPledgeThatMostRegionsWillNotHold(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(s story) {
		lodged(s)
		for _, region := range []roster.Region{euWest, euNorth, tokyo} {
			for _, r := range s.voters(region) {
				s.stop(r, crash, 10*ms)
			}
			s.runFor(700 * ms)
		}
	})
	s.demandAnswers(s.raiseInUSEast(key, time.Second, new(only()), asPledge))
}

// The two that will not hold it doubt the silent region, so the other two would be enough for it to win.
func TestNoDateIsRefusedForAPledgeWhileOneRegionIsDownAndTwoWillNotHoldIt(t *testing.T) {
	t.Parallel()
	s, key := nearSimulatedSlot(t, storyShape(), func(s story) {
		lodged(s)
		for _, region := range []roster.Region{usWest, euWest} {
			for _, r := range s.voters(region) {
				s.stop(r, crash, 10*ms)
			}
			s.runFor(700 * ms)
		}
		s.killAll(in(tokyo))
	})
	s.simulation = 600 * ms
	s.demandAnswers(s.raiseInUSEast(key, 400*ms, new(in(tokyo)), asPledge))
}

// A large pledge's news outruns its copies, and its collateral is spent in between.
func TestNoDateIsRefusedForAPledgeThatIsNoLongerCoveredWhenItsCopiesCome(t *testing.T) {
	t.Parallel()
	for spentAfter := 60 * ms; spentAfter < 160*ms; spentAfter += 20 * ms {
		s, key := nearSimulatedSlot(t, storyShape(), lodged)
		b, got := s.newBid(key, 2, secured), &tally{}
		b.fill(2 << 20)
		s.simulation = 500 * ms
		s.offer(b, s.follower(usWest))
		s.after(spentAfter, func() { s.lodge(secured, 0) })
		s.askFor(400*ms, key, new(only()), got)
		s.runFor(1500 * ms)
		s.demandAnswers(got)
	}
}

// If the entry's region had echoed the bid, the two that are left would be tied.
func TestNoDateIsRefusedWhenOneOfThreeRegionsDiesBeforeItsSecondOpinion(t *testing.T) {
	t.Parallel()
	sh := storyShape()
	sh.regions = sh.regions[:3]
	s, key := nearSimulatedSlot(t, sh, func(story) {})
	struck := only()
	s.after(110*ms, func() {
		struck = in(usWest)
		s.killAll(struck)
	})
	s.demandAnswers(s.raiseInUSEast(key, time.Second, &struck, func(b *bid) {
		b.staked, b.foolsOnly = true, roster.Regions(0).With(usEast).With(usWest)
	}))
}
