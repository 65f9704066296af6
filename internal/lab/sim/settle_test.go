package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func (s story) expectNoHold(b *bid) {
	require.Positive(s.t, s.counts["collateral: lien"])
	if holding := s.list(func(r *relay) bool { return !r.covers(&b.Rank) }); len(holding) > 0 {
		s.violate(Blameless, "%v cost nobody anything, and %v have its collateral on hold", b, holding)
	}
}

func (s story) signAndLoseVerdict(flaw *auction.Refusal) *block {
	b := s.pledge(s.open(1), 100, flaw, s.relays[1])
	s.runFor(staleLimit)
	signed := s.signServed(b, s.relays[4])
	s.killAll(only(b.entry))
	return signed
}

func TestABlockThatLostItsSlotToARivalHoldsNoCollateral(t *testing.T) {
	t.Parallel()
	for name, rejected := range map[string]bool{"published": false, "rejected": true} {
		t.Run(name, func(t *testing.T) {
			tellOfThree(t, func(s story) {
				key, at, away := s.open(1), s.relays[0], s.relays[4]
				first := s.save(key, 1, at.Region)
				second := s.signPledge(key, at)
				s.runUntil(s.slotStart(1))
				s.partition(only(away), 200*ms) // until the winner has left, which news of the other would prevent
				winner := s.sign(first)
				winner.invalid = rejected
				s.deliver(winner, at, false)
				d := s.deliver(second, away, false)
				s.passSlots(2)
				require.Positive(t, winner.publications)
				require.Equal(t, auction.Equivocation, d.answer.Refusal.Code)
				s.expectNoHold(second.bid)
			})
		})
	}
}

func TestAVoterThatMissedTheWinnersClaimEndsTheLosersLien(t *testing.T) {
	tellOfThree(t, func(s story) {
		for slot := range auction.Slot(3) { // a voter that has just started is told everything
			s.open(slot + 1)
			s.runUntil(s.slotStart(slot+1) + 3*time.Second)
		}
		s.runFor(1100 * ms)
		key, away, claimer, at := s.open(4), s.relays[0], s.relays[1], s.relays[2]
		first := s.save(key, 1, claimer.Region)
		second := s.signPledge(key, claimer)
		s.runUntil(s.slotStart(4))
		s.partition(only(away, claimer), 900*ms)
		s.deliver(second, claimer, false)
		s.runFor(100 * ms)
		s.killAll(only(claimer))
		s.delivers(at, first, deliveryLimit)
		s.runUntil(s.slotStart(4) + 8*time.Second)
		s.expectNoHold(second.bid)
	})
}

func TestALienStandsIfTheRivalBlockHasTheSamePayload(t *testing.T) {
	tellOfThree(t, func(s story) {
		away := s.relays[4]
		first := s.signAndLoseVerdict(nil)
		s.runUntil(s.slotStart(1) - 900*ms)
		s.partition(only(away), 1200*ms) // until the first has left, which news of the other would prevent
		s.deliver(s.sign(first.bid), away, false)
		s.deliver(first, s.relays[0], false)
		s.runUntil(s.slotStart(1) + 500*ms)
		require.True(t, first.broadcast)
		if away.covers(&first.bid.Rank) {
			s.violate(Secured, "%v was released with no verdict, and its collateral is free", first.bid)
		}
	})
}

// The valid block is imported, which before Gloas does not show that it paid.
func TestASoldBlockIsRunAgainIfItsVerdictDiesWithItsRelay(t *testing.T) {
	t.Parallel()
	for name, flaw := range map[string]*auction.Refusal{"valid": nil, "invalid": reverts} {
		t.Run(name, func(t *testing.T) {
			tellOfThree(t, func(s story) {
				signed := s.signAndLoseVerdict(flaw)
				b := signed.bid
				s.runUntil(s.slotStart(1))
				s.deliver(signed, s.relays[4], false)
				s.runFor(3 * time.Second)
				require.Equal(t, flaw == nil, signed.broadcast)
				if flaw == nil {
					s.expectNoHold(b)
				} else {
					require.True(t, b.syncedAt[0].book.Debts(b.Rank.Builder)[0].Proved)
				}
			})
		})
	}
}

func (s story) spreadLiens() {
	for _, r := range s.relays {
		r.refillLiens()
	}
}

func TestALienThatACutOffVoterTookEndsIfItsBlockHasPassed(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, away := s.open(1), s.relays[4]
		b := s.pledge(key, 100, nil, s.relays[0])
		s.runFor(staleLimit)
		signed := s.signServed(b, away)
		s.partition(only(away), s.slotStart(1)+2*time.Second-s.now)
		s.runUntil(s.slotStart(1))
		require.True(t, b.acked())
		s.deliver(signed, away, false)
		s.deliver(signed, s.relays[0], false)
		s.runFor(time.Second)
		s.stop(away, crash, ms)
		s.runFor(time.Second)
		s.spreadLiens()
		s.runFor(3 * time.Second)
		s.expectNoHold(b)
	})
}

func TestALienIsSettledFromDiskLongAfterItsSlot(t *testing.T) {
	t.Parallel()
	for name, flaw := range map[string]*auction.Refusal{"valid": nil, "invalid": reverts} {
		t.Run(name, func(t *testing.T) {
			tellOfThree(t, func(s story) {
				signed := s.signAndLoseVerdict(flaw)
				s.runUntil(s.slotStart(1))
				s.deliver(signed, s.relays[4], false)
				s.runFor(time.Second)
				for _, r := range s.named(s.roster.AllVoters()) {
					s.stop(r, crash, 6*s.slotDuration)
				}
				s.runUntil(s.slotStart(7))
				s.open(8)
				s.runFor(5 * time.Second)
				if flaw == nil {
					s.expectNoHold(signed.bid)
				} else {
					require.False(t, s.relays[4].covers(&signed.bid.Rank))
				}
			})
		})
	}
}

func TestNoSimulatorsWordMakesADebtOfAnImportedBlockThatPays(t *testing.T) {
	tellOfThree(t, func(s story) {
		signed := s.signAndLoseVerdict(nil)
		s.runUntil(s.slotStart(1))
		s.deliver(signed, s.relays[4], false)
		s.runFor(time.Second)
		for _, r := range s.relays {
			r.book.Merge(trust.ForfeitFor(signed.bid.Pledge(), "", "mismatched block state root", auction.InvalidBlock))
		}
		require.NotEmpty(t, s.relays[4].book.Debts(builderKey(secured)))
		s.passSlots(2)
		require.Empty(t, s.relays[4].book.Debts(builderKey(secured)))
	})
}

func TestNothingIsOwedForALoserThatOnlyACutOffVoterWasSent(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, at, away := s.open(1), s.relays[0], s.relays[4]
		winner := s.save(key, 1, at.Region)
		b := s.pledge(key, 100, reverts, at)
		s.runFor(staleLimit)
		loser := s.signServed(b, away)
		s.runUntil(s.slotStart(1))
		s.partition(only(away), 2*time.Second)
		s.deliver(loser, away, false)
		s.delivers(at, winner, deliveryLimit)
		s.stop(away, crash, ms)
		s.runFor(2 * time.Second)
		s.spreadLiens()
		require.True(t, at.book.Debts(b.Rank.Builder)[0].Proved)
		s.runFor(3 * time.Second)
		require.Empty(t, at.book.Debts(b.Rank.Builder))
	})
}
