package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// The signed block is the same at either value, and the relay that died may have served either.
func TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		first := s.bidEarly()
		s.runFor(staleLimit)
		s.offersProposer(s.follower(euNorth), first)
		s.raise(first, 3000, usWest)
		s.follower(euWest).process.killed = true
		s.runUntil(s.slotStart(first.Key.Slot))
		s.delivers(s.follower(tokyo), first, deliveryLimit)
		s.runFor(2 * time.Second)
		require.NotEmpty(t, s.ledger.recorded)
		if recorded := s.ledger.recorded[0]; recorded != first {
			breach = fmt.Errorf("the proposer signed %v, and the record is %v", first, recorded)
		}
	})
	knownbug.Expect(t, "T11", breach)
}

// The other relays see just what they would if the bid had failed its simulation, or had never been served.
func TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		first, entry := s.bidEarly(), s.voters(usEast)[0]
		s.runFor(staleLimit)
		s.simulation = 260 * ms
		better := s.rebid(first, 3000, honestBuilders)
		s.offer(better, entry)
		s.runFor(130 * ms)
		s.cut(only(entry), only(entry).others, time.Hour)
		s.runFor(200 * ms)
		s.offersProposer(entry, better)
		s.killAll(only(entry))
		s.runUntil(s.slotStart(first.Key.Slot))
		s.awaitDelivery(s.deliver(s.sign(better), s.follower(tokyo), true))
		s.runFor(11 * time.Second)
		require.NotEmpty(t, s.ledger.recorded)
		if recorded := s.ledger.recorded[0]; recorded != better {
			breach = fmt.Errorf("the proposer signed %v, and the record is %v", better, recorded)
			s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool { return v.Property == Recorded })
		}
	})
	knownbug.Expect(t, "T11", breach)
}

func TestAValueThatFailedSimulationIsNotRecordedThoughOnlyADeadRelayKnewThat(t *testing.T) {
	tell(t, func(s story) {
		paid, entry := s.bidEarly(), s.voters(usEast)[0]
		s.runFor(staleLimit)
		s.simulation = 260 * ms
		claimed := s.rebid(paid, 3000, honestBuilders)
		claimed.flaw = reverts
		s.offer(claimed, entry)
		s.runFor(130 * ms)
		s.cut(only(entry), only(entry).others, time.Hour)
		s.runFor(200 * ms)
		s.offersProposer(s.follower(euNorth), paid)
		s.killAll(only(entry))
		s.runUntil(s.slotStart(paid.Key.Slot))
		s.awaitDelivery(s.deliver(s.sign(paid), s.follower(tokyo), true))
		s.runFor(11 * time.Second)
		require.True(t, slices.Equal([]*bid{paid}, slices.Compact(s.ledger.recorded)), "recorded %v", s.ledger.recorded)
	})
}
