package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/node"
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

func (s story) publishAsAllLosePower() error {
	signed := s.blockToSend()
	s.publishAndDie(signed)
	stopping(powerLoss).strike(s.world, (*relay).up, ms)
	s.runFor(6 * s.slotDuration)
	s.open(8)
	if s.runFor(3 * s.slotDuration); !slices.Contains(s.ledger.recorded, signed.bid) {
		return errors.New("the block is public, and has no delivered row")
	}
	return nil
}

func TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.publishAsAllLosePower()) })
}

func TestABlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished(t *testing.T) {
	tell(t, func(s story) {
		for _, r := range s.relays {
			r.disk.saleTime = 500 * ms
		}
		require.Error(t, s.publishAsAllLosePower(), "no relay can be sure")
		require.Len(t, s.perhapsSold(), 1)
	})
}

func TestAnOrphanedBlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		for _, r := range s.relays {
			r.disk.saleTime = 500 * ms
		}
		s.after(4*s.slotDuration, func() { delete(s.chain.head, 1) })
		if err := s.publishAsAllLosePower(); len(s.perhapsSold()) == 0 {
			breach = err
		}
	})
	knownbug.Expect(t, "X11", breach)
}

// sellElsewhere has a bid's block go on the chain through another relay, and a region reboot in its slot.
func (s story) sellElsewhere(meanwhile func()) error {
	b := s.save(s.open(1), 5, usEast)
	stopping(powerLoss).strike(s.world, in(tokyo), ms)
	s.runFor(6 * s.slotDuration)
	meanwhile()
	for _, r := range s.voters(tokyo) {
		r.process.stepAfter(0, node.Recalled{Slot: 1, BlockHash: b.Rank.BlockHash})
	}
	if s.runFor(3 * time.Second); len(s.perhapsSold()) > 0 {
		return errors.New("a block that this network never sold has a delivered row")
	}
	return nil
}

func TestABlockSoldElsewhereHasNoRowAfterOneRebootAndACut(t *testing.T) {
	tell(t, func(s story) {
		require.NoError(t, s.sellElsewhere(func() { s.partition(in(euWest, euNorth), time.Minute) }))
	})
}

func TestABlockSoldElsewhereHasNoRowAfterOneRebootAndRestarts(t *testing.T) {
	tell(t, func(s story) {
		knownbug.Expect(t, "X11", s.sellElsewhere(func() {
			stopping(crash).strike(s.world, in(euWest, euNorth), ms)
			s.runFor(rejoinLimit)
		}))
	})
}

func (s story) perhapsSold() (all []*bid) {
	for _, r := range s.relays {
		all = append(all, r.disk.perhapsSold...)
	}
	return slices.Compact(all)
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
