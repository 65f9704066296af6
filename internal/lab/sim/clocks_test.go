package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Builders stop bidding at every relay on past_slot, and proposers give up on too_late.
func TestFastClocksAloneDoNotEndASlot(t *testing.T) {
	stepAll := func(s story, by time.Duration) {
		for _, r := range s.relays {
			s.stepClock(r, by, time.Second)
		}
		s.runFor(staleLimit)
	}
	refusalOfBid := func(s story, key auction.Key) auction.Code {
		b := s.newBid(key, 2, 1)
		s.offer(b, s.follower(usEast))
		s.runWhile(func() bool { return b.refusal == nil })
		return b.refusal.Code
	}
	tell(t, func(s story) {
		key := s.open(1)
		s.save(key, 1, usEast)
		stepAll(s, 2500*ms)
		require.Equal(t, auction.AuctionClosed, refusalOfBid(s, key))
	})
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		s.runUntil(s.slotStart(1) - staleLimit)
		stepAll(s, time.Hour)
		require.Equal(t, auction.Unavailable, refusalOfBid(s, b.Key))
		var header *host.Answer
		s.query(s.follower(usEast), headers.Query{Key: b.Key, ToSign: true}, func(a host.Answer) { header = &a })
		s.runWhile(func() bool { return header == nil })
		require.Equal(t, auction.Unavailable, header.Refusal.Code)
		d := s.deliver(s.sign(b), s.follower(usEast), false)
		s.runWhile(func() bool { return d.answer == nil })
		require.Equal(t, auction.Unavailable, d.answer.Refusal.Code)
	})
}

func TestAFollowerTakesNoWrongClockFromAVoterThatHasJustStarted(t *testing.T) {
	sh := storyShape()
	for i := range sh.regions {
		sh.regions[i].voters = 1
	}
	tellOn(t, sh, func(s story) {
		voter, follower := s.voters(tokyo)[0], s.follower(tokyo)
		s.stepClock(voter, 2*time.Second, time.Hour)
		s.runFor(clockMemory)
		s.stop(voter, crash, ms)
		for end := s.now + 2*time.Second; s.now < end; s.runFor(10 * ms) {
			if out := follower.process.node.Status(follower.clocks()).ClockAhead.Abs(); out > 100*ms {
				s.violate(RightTime, "the follower's network time is %v out, though only one clock is wrong", out)
			}
		}
	})
}

func TestAFollowerThatStartsBesideAWrongClockKeepsItsOwn(t *testing.T) {
	sh := storyShape()
	for i := range sh.regions {
		sh.regions[i].voters = 1
	}
	tellOn(t, sh, func(s story) {
		voter, follower := s.voters(tokyo)[0], s.follower(tokyo)
		s.stepClock(voter, 2*time.Second, time.Hour)
		s.runFor(clockMemory)
		s.stop(voter, crash, ms)
		s.stop(follower, crash, 2*ms)
		s.runWhile(func() bool { return !follower.up() })
		for end := s.now + 2*time.Second; s.now < end; s.runFor(10 * ms) {
			if out := follower.process.node.Status(follower.clocks()).ClockAhead.Abs(); out > 100*ms {
				s.violate(RightTime, "the follower's network time is %v out, though only one clock is wrong", out)
			}
		}
	})
}
