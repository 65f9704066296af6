package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABlockIsRecordedThoughEveryNodeIsDownUntilItsSlotIsLongOver(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.importTime = 700 * ms // or a node may show it before the faults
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
		s.violate(Recorded, "%v is public, and has no delivered row", signed.bid)
		return errors.New("no row")
	}
	return nil
}

func TestABlockIsRecordedThoughEveryMachineLosesPowerAsItIsPublished(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.publishAsAllLosePower()) })
}

func (s story) slowSales(g group, takes time.Duration) {
	for _, r := range s.list(g) {
		r.disk.saleTime = takes
	}
}

func TestABlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.slowSales(everyone, 500*ms)
		require.NoError(t, s.publishAsAllLosePower())
		require.True(t, s.statesAValue())
	})
}

func TestAnOrphanedBlockIsRecordedThoughSlowDisksLosePowerAsItIsPublished(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.slowSales(everyone, 500*ms)
		s.after(4*s.slotDuration, func() { delete(s.chain.head, 1) })
		require.NoError(t, s.publishAsAllLosePower())
	})
}

// No disk has the bid as valid, as none has a pledge.
func TestAStagedBidIsRecordedThoughEveryMachineLosesPowerAsItIsPublished(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		b := s.newBid(s.bidEarly().Key, 3000, honestBuilders)
		s.runFor(staleLimit)
		s.simulation, s.evenRuns = 250*ms, true // it passes while the disks fail, and its date comes before the request
		s.offer(b, s.follower(usEast))
		s.runFor(190 * ms)
		for _, r := range s.list(isVoter) {
			s.failDisk(r, 300*ms)
		}
		s.runFor(210 * ms)
		s.offersProposer(s.follower(usEast), b)
		s.killAll(only(b.entry))
		s.runUntil(s.slotStart(b.Key.Slot))
		signed := s.sign(b)
		signed.Worth = auction.Span{}
		s.publishAndDie(signed)
		stopping(powerLoss).strike(s.world, (*relay).up, ms)
		s.runFor(6 * s.slotDuration)
		s.open(9)
		s.runFor(3 * s.slotDuration)
		require.Empty(t, s.list(func(r *relay) bool { return r.disk.holds(b) }))
		s.recordedOnly(b)
		require.True(t, s.statesAValue())
	})
}

func TestABlockIsRecordedThoughNodesForgetItInALossOfPower(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.deliver(signed, s.voters(usEast)[0], false)
		s.runWhile(func() bool { return !signed.broadcast })
		s.runFor(200 * ms)
		stopping(powerLoss).strike(s.world, (*relay).up, ms)
		signed.importTime, signed.takenBy, s.ledger.recorded = time.Hour, nil, nil
		signed.bid.valueStated, signed.bid.recorder = false, nil // the row had yet to reach a disk
		s.runFor(6 * s.slotDuration)
		s.recordedOnly(signed.bid)
	})
}

func TestStalledDisksDoNotMakeADeliveryLate(t *testing.T) {
	tell(t, func(s story) {
		s.slowSales(everyone, time.Hour)
		s.awaitDelivery(s.deliver(s.blockToSend(), s.follower(euWest), true))
	})
}

// Nothing can then remember the sale. The only cure is to withhold the payload.
func TestABlockIsRecordedThoughNoDiskSyncsBeforeAllLosePower(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		s.slowSales(everyone, time.Hour)
		signed := s.blockToSend()
		s.publishAndDie(signed)
		stopping(powerLoss).strike(s.world, (*relay).up, ms)
		if s.runFor(6 * s.slotDuration); !signed.hasRow {
			breach = errors.New("the block is public, and has no delivered row")
		}
	})
	knownbug.Expect(t, "X11", breach)
}

// The block is on the chain through another relay, so only a guess from the chain could list it.
func TestABlockSoldElsewhereHasNoRow(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(story){
		"after one reboot and a cut":    func(s story) { s.partition(in(euWest, euNorth), time.Minute) },
		"after one reboot and restarts": func(s story) { stopping(crash).strike(s.world, in(euWest, euNorth), ms) },
		"after every machine's reboot":  func(s story) { stopping(powerLoss).strike(s.world, (*relay).up, ms) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				signed := s.blockToSend()
				signed.broadcast, s.ledger.released[signed.turn()] = true, signed
				stopping(powerLoss).strike(s.world, in(tokyo), ms)
				s.runFor(s.slotDuration)
				meanwhile(s)
				s.runFor(6 * s.slotDuration)
				s.open(9)
				s.runFor(3 * s.slotDuration)
				require.False(t, signed.hasRow)
			})
		})
	}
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

// Either header gives the same signed block. The only cure is to refuse a block's second value.
func TestARowHasAValueThoughItsBlockWasServedAtTwo(t *testing.T) {
	var breach error
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		if s.recordsInTheEnd(s.lowerOneBlock(true)); !s.statesAValue() {
			breach = errors.New("the row has only a likely value")
		}
	})
	knownbug.Expect(t, "T11", breach)
}

// The relays that are left see just what they would of a block that was bid once.
func TestNoValueIsStatedIfTheSignedBidsHoldersAreWiped(t *testing.T) {
	tell(t, func(s story) {
		first := s.bidEarly()
		higher := s.raise(first, 3000, usEast)
		s.offersProposer(s.follower(usEast), higher)
		s.runUntil(s.slotStart(first.Key.Slot))
		signed := s.sign(higher)
		s.publishAndDie(signed)
		for _, r := range s.relays {
			s.stop(r, powerLoss, ms)
			if r.disk.has(higher) {
				r.disk.drop(higher)
				r.disk.damaged.flash(s.now)
			}
		}
		s.runFor(6 * s.slotDuration)
		s.open(9)
		s.runFor(3 * s.slotDuration)
		require.True(t, signed.hasRow)
		require.False(t, s.statesAValue())
	})
}

// The regions that are cut off never hear of the sale, so only a second recording can state its value.
func TestABlockBidOnceGetsItsValueOnceIntactVotersAreBack(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.importTime = 700 * ms // or a node may show it before the faults
		s.partition(in(euNorth, tokyo), 12*s.slotDuration)
		s.publishAndDie(signed)
		stopping(powerLoss).strike(s.world, in(euNorth, tokyo).others, ms)
		for _, r := range s.voters(euWest) {
			r.disk.damaged.flash(s.now)
		}
		s.runFor(6 * s.slotDuration)
		s.open(8)
		s.runFor(4 * s.slotDuration)
		require.True(t, signed.hasRow)
		require.False(t, s.statesAValue())
		s.open(12)
		s.runFor(3 * s.slotDuration)
		s.demandValues((*relay).up)
		require.Positive(t, s.counts["checked: a block bid once has its value in the end"])
	})
}
