package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Each of these stories needs one rule, on which only one seed in dozens or hundreds depends.

func TestABadPayloadThatANodeRelaysUncheckedGetsNoRow(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		signed := s.blockToSend()
		signed.invalid, signed.badPayload, signed.hasty = true, true, 300*ms
		s.deliver(signed, s.relays[0], false)
		s.runFor(2 * time.Second)
		require.True(t, signed.broadcast)
		require.False(t, signed.hasRow)
	})
}

func TestNoBuilderIsBlamedOnTheWordOfTwoRegionsNodes(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.invalid, signed.badPayload = true, true
		for _, r := range s.list(in(euWest, euNorth, tokyo)) {
			s.stallFeed(r, time.Hour)
		}
		s.deliver(signed, s.voters(usEast)[0], false)
		s.runFor(2 * s.slotDuration)
		require.NotEmpty(t, signed.blamedBy)
		require.Zero(t, s.counts["checked: blame"])
	})
}

func TestAGloasBlockThatNoNodeTakesGetsNoEnvelope(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.gloasFrom = 1
		signed := s.blockToSend()
		signed.invalid = true
		s.awaitRejection(s.deliver(signed, s.follower(usEast), false))
		require.Zero(t, signed.publications)
	})
}

func TestAGloasBlockWithVotesGetsItsEnvelopeThoughRelaysSeeItLate(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.gloasFrom = 1
		signed := s.blockToSend()
		seenAt := s.lateAt(1) + 200*ms
		s.gossip(signed, seenAt-s.now)
		s.runUntil(seenAt + 200*ms + deliveryLimit)
		require.True(t, signed.broadcast)
	})
}

func TestABidWhoseLastHolderIsCutOffIsNotCalledUnknown(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		s.passSlots(windowSlots + 1)
		holders := s.list(func(r *relay) bool { return r.disk.holds(b) })
		for _, r := range holders[1:] {
			s.stop(r, wipe, ms)
			s.passSlots(1)
		}
		s.partition(only(holders[0]), time.Hour)
		require.Equal(t, auction.Unavailable, s.askBack(b, s.follower(tokyo)))
	})
}

// The follower has read far on its voters' boards, and the ban is near the start of their next.
func TestABanReachesAFollowerThoughItsVotersHaveRestarted(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		b, away := s.save(s.open(1), 5, usEast), s.follower(usEast)
		s.writeNotices(0, 50, only(s.voters(tokyo)[0]))
		s.runFor(time.Second)
		s.pause(away, 1500*ms)
		s.writeNotices(0, 1, func(r *relay) bool { return r.Voter && in(usEast, usWest, euWest)(r) })
		for _, r := range s.voters(usEast) {
			s.stop(r, crash, ms)
		}
		s.runFor(1500 * ms)
		s.pester(only(away), b.Key, 500*ms)
		s.serves(away, b)
	})
}

func TestAVoterThatIsAwayForLessThanReplaceAfterKeepsItsSeat(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 1)
	w.die(w.replaceAfter*3/4, 0)
	w.passSlots(4)
	require.Zero(t, w.moves())
}

func TestAFollowerThatKeepsCrashingGetsNoSeat(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	flapping := w.relays[1]
	for at := range 6 {
		w.after(time.Duration(at)*w.replaceAfter*3/4, func() { w.stop(flapping, crash, 1200*ms) })
	}
	w.die(never, 0)
	flapping.wasBack = false
	w.passSlots(5)
	require.Zero(t, w.moves())
}

// storeUnbeknown leaves the far side with one region's receipt, and with disks that are too slow to finish the bid.
func (s story) storeUnbeknown(b *bid) {
	near := in(usEast, usWest)
	for _, r := range s.list(in(euWest).others) {
		if r.disk.syncTime = 2 * time.Second; near(r) {
			r.disk.syncTime = 300 * ms
		}
	}
	s.offer(b, s.follower(usEast))
	s.runFor(250 * ms)
	s.partition(near, time.Hour)
	s.pester(only(s.follower(tokyo)), b.Key, time.Second)
	require.False(s.t, b.acked())
}

func TestABidThatOnlyAMinorityKnowsToBeStoredIsNotAcknowledged(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.save(key, 1, usEast)
		s.storeUnbeknown(s.newBid(key, 2, 1))
	})
}

func TestAReplacementThatOnlyAMinorityKnowsToBeStoredIsNotAcknowledged(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.store(key, 1, 2, s.follower(usEast))
		s.storeUnbeknown(s.sequence(s.newBid(key, 2, 2)))
	})
}

func TestABidIsDeliveredThoughAHolderDiesInEachRegion(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		signed := s.blockToSend()
		for region := range s.roster.Regions() {
			if holders := s.list(func(r *relay) bool { return r.Region == region && r.disk.has(signed.bid) }); len(holders) > 0 {
				s.stop(holders[0], crash, time.Hour)
			}
		}
		s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
	})
}
