package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// These stories have faults that random seeds take thousands of runs to line up.

func TestABareQuorumDeliversThoughItHasLostEveryHolderThatItCan(t *testing.T) {
	const voters = 5
	large := storyShape()
	for i := range large.regions {
		large.regions[i].voters = voters
	}
	tellOn(t, large, func(s story) {
		key := s.open(1)
		s.runUntil(s.slotStart(1))
		b := s.save(key, 1, usEast)
		s.killAll(in(euNorth, tokyo))
		s.killAll(only(s.follower(usEast)))
		for _, region := range []roster.Region{usEast, usWest, euWest} {
			holders := slices.DeleteFunc(s.voters(region), func(r *relay) bool { return !r.process.inMemory(b) })
			s.killAll(only(holders[:voters/2]...))
		}
		d := s.deliver(s.sign(b), s.follower(usWest), false)
		if s.runFor(deliveryLimit); d.answer == nil || d.answer.Refusal != nil {
			s.violate(Delivered, "a quorum did not deliver %v", b)
		}
	})
}

func TestTwoVotersThatRunAheadMoveNobodysWindow(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.leapBy(8*time.Second, only(s.voters(tokyo)[:2]...), only(s.voters(tokyo)[:2]...))
		s.checkInThePresent()
	})
}

func TestAClaimOutlastsACrashOfEveryRelay(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		low, high := s.save(key, 1, usEast), s.save(key, 2, usEast)
		s.runUntil(s.slotStart(1))
		s.delivers(s.follower(usEast), high, 500*ms)
		for _, r := range s.relays {
			s.stop(r, crash, 10*ms)
		}
		s.runFor(deliveryLimit)
		second := s.deliver(s.sign(low), s.follower(usEast), false)
		s.runWhile(func() bool { return second.answer == nil })
		require.NotNil(t, second.answer.Refusal)
	})
}
