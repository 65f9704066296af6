package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABuilderIsBlamedOnlyIfItsBlockIsStillNotImportedWhenItsSlotEnds(t *testing.T) {
	for _, valid := range []bool{true, false} {
		tell(t, func(s story) {
			signed, asked := s.blockToSend(), s.follower(usEast)
			importedAt := s.now + 2500*ms
			signed.importedBy = func(r *relay) bool { return valid && r != asked && s.now > importedAt }
			s.deliver(signed, asked, true)
			s.runFor(6 * time.Second)
			require.Equal(t, valid, s.counts["checked: blame"] == 0)
		})
	}
}

func TestABuilderWhoseBlockWasNotImportedCannotBlankTheNextAuction(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.importedBy = only()
		s.deliver(signed, s.follower(usEast), true)
		s.runFor(1500 * ms)
		next := s.open(2)
		s.runFor(100 * ms)
		for _, r := range s.relays {
			again := s.newBid(next, 9, signed.bid.builder)
			s.offer(again, r)
			s.runWhile(func() bool { return !again.acked() && again.refusal == nil })
			require.NotNil(t, again.refusal, r)
			require.Equal(t, auction.BuilderNotAllowed, again.refusal.Code)
		}
		honest := s.newBid(next, 1, signed.bid.builder+1)
		s.offer(honest, s.follower(tokyo))
		s.runFor(time.Second)
		require.True(t, honest.acked())
	})
}

func TestAnInvalidPayloadCostsItsBuilderAndGetsNoRowWhateverNodesAnswer(t *testing.T) {
	for _, gloas := range []bool{true, false} {
		tell(t, func(s story) {
			if gloas {
				s.gloasFrom = 1
			}
			signed, asked := s.blockToSend(), s.relays[0]
			signed.invalid, signed.badPayload, signed.hasty = true, true, 300*ms
			s.awaitDelivery(s.deliver(signed, asked, false))
			s.killAll(only(asked))
			s.runFor(5 * time.Second)
			require.Empty(t, s.violations)
			require.NotZero(t, s.counts["checked: blame"])
			require.Empty(t, s.ledger.recorded)
		})
	}
}

func TestAPayloadThatNodesExecuteSlowlyGetsItsRowThoughItsPublisherDies(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		signed, asked := s.blockToSend(), s.follower(usEast)
		signed.hasty = 2500 * ms
		s.awaitDelivery(s.deliver(signed, asked, false))
		s.killAll(only(asked))
		require.Empty(t, s.ledger.recorded)
		s.runFor(5 * time.Second)
		require.Empty(t, s.violations)
		require.Zero(t, s.counts["checked: blame"])
		require.Contains(t, s.ledger.recorded, signed.bid)
	})
}

func TestOneNodesImportOutweighsAQuorumOfBrokenOnes(t *testing.T) {
	tell(t, func(s story) {
		signed, importedAt := s.blockToSend(), s.slotStart(1)+2*time.Second
		signed.importedBy = func(r *relay) bool { return r == s.voters(tokyo)[0] && s.now > importedAt }
		for _, r := range s.relays {
			s.deliver(signed, r, false)
		}
		s.runFor(6 * time.Second)
		require.Empty(t, s.violations)
		require.Zero(t, s.counts["checked: blame"])
	})
}

func TestASuspectOfARostersLastSlotCannotBidInTheNextRostersFirst(t *testing.T) {
	tellOfThree(t, func(s story) {
		next := s.prepareChange()
		s.installAt(next, 0, 2)
		for slot := range auction.Slot(2) {
			s.open(slot + 1)
			s.passSlots(1)
		}
		s.runUntil(s.slotStart(3) - 2*time.Second)
		signed := s.sign(s.store(s.open(3), 5, 1, s.relays[0]))
		signed.importedBy = only()
		s.runUntil(s.slotStart(3))
		s.deliver(signed, s.relays[0], true)
		s.runFor(2 * time.Second)
		require.EqualValues(t, 4, s.latestRoster().From)
		key := s.open(4)
		s.runFor(staleLimit)
		for _, r := range s.named(next.Members.AllVoters()) {
			again := s.newBid(key, 9, signed.bid.builder)
			s.offer(again, r)
			s.runWhile(func() bool { return !again.acked() && again.refusal == nil })
			require.NotNil(t, again.refusal, r)
			require.Equal(t, auction.BuilderNotAllowed, again.refusal.Code)
		}
	})
}
