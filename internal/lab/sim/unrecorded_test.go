package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.publishAndDie(signed)
		for _, r := range s.relays {
			s.stallFeed(r, 6*s.slotDuration)
		}
		s.runFor(6 * s.slotDuration)
		require.Empty(t, s.ledger.recorded)
		s.open(8)
		s.runFor(3 * s.slotDuration)
		require.Contains(t, s.ledger.recorded, signed.bid)
	})
}

func TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.publishAndDie(signed)
		stopping(powerLoss).strike(s.world, (*relay).up, ms)
		s.runFor(6 * s.slotDuration)
		s.open(8)
		s.runFor(3 * s.slotDuration)
		require.Contains(t, s.ledger.recorded, signed.bid)
	})
}

func TestABlockIsRecordedThoughTheNodesLagAfterAPowerLoss(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.importTime = 14 * s.slotDuration
		s.publishAndDie(signed)
		stopping(powerLoss).strike(s.world, (*relay).up, ms)
		s.runFor(6 * s.slotDuration)
		s.open(8)
		s.runFor(6 * s.slotDuration)
		require.Empty(t, s.ledger.recorded)
		s.runFor(6 * s.slotDuration)
		require.Contains(t, s.ledger.recorded, signed.bid)
	})
}
