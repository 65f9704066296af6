package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// secured is one of the builders whose blocks may be invalid.
const secured = honestBuilders

// tellOfCollateral gives one builder 100 wei of it.
func tellOfCollateral(t *testing.T, script func(story)) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.lodge(secured, 100)
		s.runUntil(3 * time.Second)
		script(s)
	})
}

// pledge offers a bid whose simulation takes at least 900 ms, and gives it time to be stored.
func (s story) pledge(key auction.Key, wei uint64, flaw *auction.Refusal, at *relay) *bid {
	b := s.newBid(key, wei, secured)
	b.flaw, s.simulation = flaw, 1800*ms
	s.offer(b, at)
	s.runFor(100 * ms)
	s.simulation = 0
	return b
}

// sellIfServed has a relay's header signed and delivered there, if it is a given bid's.
func (s story) sellIfServed(b *bid, at *relay) {
	if a := s.header(at, b.Key); s.ledger.find(a.Bid) == b {
		s.noteServed(at.process, a.Bid)
		signed := s.sign(b)
		signed.badPayload = false // a fault of its proposer's hides the builder's from the chain
		s.deliver(signed, at, false)
	}
}

func TestAPledgedBidIsServedBeforeItIsAcknowledged(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		over, b := s.pledge(key, 101, nil, s.follower(usWest)), s.pledge(key, 100, nil, s.follower(usEast))
		s.settleOn(key, b)
		require.False(t, b.acked())
		s.runFor(2 * time.Second)
		require.True(t, b.acked())
		s.settleOn(key, over)
	})
}

func TestAPledgedBidThatFailsOutbidsNothingAndIsWithdrawn(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		floor := s.newBid(key, 50, 1)
		floor.namesRoot = true
		s.runFor(staleLimit)
		s.after(30*ms, func() { s.offer(floor, s.follower(usEast)) })
		b := s.pledge(key, 100, reverts, s.follower(usEast))
		s.runFor(600 * ms)
		require.True(t, floor.acked())
		require.Same(t, b, s.ledger.find(s.header(s.follower(tokyo), key).Bid))
		s.runWhile(func() bool { return b.refusal == nil })
		require.Same(t, reverts, b.refusal)
		s.settleOn(key, floor)
		require.False(t, b.entry.covers(&b.Rank))
	})
}

func TestAFailedBidIsWithdrawnThoughOnlyAnotherRelayPledgedIt(t *testing.T) {
	for name, replaceable := range map[string]bool{"firm": false, "replaceable": true} {
		t.Run(name, func(t *testing.T) {
			tellOfCollateral(t, func(s story) {
				key, behind := s.open(1), s.follower(tokyo)
				floor, b := s.save(key, 50, euWest), s.newBid(key, 100, secured)
				if replaceable {
					s.sequence(b)
				}
				// One relay has yet to hear that a hold has ended, and its simulator is the quicker.
				behind.book.Merge(trust.ForfeitFor(b.Pledge(), "", "an earlier failure", reverts.Cause))
				b.flaw, s.simulation = reverts, 1800*ms
				s.offer(b, s.follower(usEast))
				s.runWhile(func() bool { return b.pledge == nil })
				s.simulation = 10 * ms
				s.offer(b, behind)
				s.runWhile(func() bool { return b.refusal == nil })
				require.Same(t, reverts, b.refusal)
				s.settleOn(key, floor)
			})
		})
	}
}

func TestAFailureOfABidThatWasNotSecuredPutsNoCollateralOnHold(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		b := s.newBid(s.open(1), 100, secured)
		s.lodge(secured, 99)
		b.flaw = reverts
		s.offer(b, s.follower(tokyo))
		s.runWhile(func() bool { return b.refusal == nil })
		require.Same(t, reverts, b.refusal)
		require.False(t, b.entry.book.Standing(b.Rank.Builder).Encumbered)
	})
}

func TestAFailureThatNoQuorumHearsOfIsNotReported(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		b := s.newBid(key, 100, secured)
		b.flaw, s.simulation = reverts, 400*ms
		s.offer(b, s.follower(usEast))
		s.runFor(150 * ms)
		s.partition(only(b.entry), 4*time.Second)
		s.runFor(3 * time.Second)
		require.Equal(t, auction.Unavailable, b.refusal.Code)
	})
}

func TestAPledgeIsWithdrawnThoughItsEntryRelayDies(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		floor, b := s.save(key, 50, euWest), s.pledge(key, 100, reverts, s.follower(usEast))
		s.settleOn(key, b)
		s.stop(b.entry, crash, 10*ms)
		s.pester(isVoter, key, withdrawnBy+100*ms)
		s.settleOn(key, floor)
	})
}

func TestAPledgeThatGetsNoVerdictIsWithdrawn(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.settleOn(key, s.pledge(key, 100, hangs, s.follower(usEast)))
		s.runFor(withdrawnBy)
		s.settleOn(key, nil)
	})
}

func TestAPledgeThatGetsNoTurnIsToldThatTheSimulatorIsBusy(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.simulation = 1800 * ms
		var bids []*bid
		for builder := range 16 {
			s.lodge(secured+builder, 100)
			bids = append(bids, s.newBid(key, uint64(1+builder), secured+builder))
			bids[builder].flaw = hangs
			s.offer(bids[builder], s.follower(usEast))
			s.runFor(20 * ms)
		}
		s.runFor(2200 * ms)
		require.True(t, slices.ContainsFunc(bids, func(b *bid) bool { return b.pledge != nil && b.refusal == simulatorBusy }))
	})
}

func TestAReplaceableBidThatPassesAfterItsPledgeWasWithdrawnStands(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.simulation = 3 * time.Second
		s.settleOn(key, s.store(key, 100, secured, s.follower(usEast)))
	})
}

// No relay learns that either block is invalid, and the two sales have only one region in common, which has lost its memory.
func TestCollateralIsSpentOnceAcrossSlotsAndPartitions(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		for i, side := range []struct {
			entry *relay
			away  group
		}{{s.follower(usWest), in(euWest, euNorth)}, {s.follower(euWest), in(usWest, tokyo)}} {
			slot := auction.Slot(1 + i)
			key := s.open(slot)
			s.runUntil(s.slotStart(slot) - 2*time.Second)
			s.partition(side.away, 3*time.Second)
			s.runUntil(s.slotStart(slot) - 500*ms)
			b := s.pledge(key, 100, hangs, side.entry)
			s.runUntil(s.slotStart(slot))
			s.sellIfServed(b, side.entry)
			s.runFor(1200 * ms)
			for _, r := range s.voters(usEast) {
				s.stop(r, crash, 10*ms)
			}
			s.runFor(time.Second)
		}
		s.runUntil(s.slotStart(3))
		s.partition(in(usWest, tokyo), time.Minute)
		s.spendAgain(4, s.follower(euNorth)) // the restarts alone keep pledges out until then
		require.EqualValues(t, 1, s.pledging.lost[builderKey(secured)].Slot)
	})
}

// Its claim is slow, so the builder has pledged in the next slot by the time that the voters hear of it.
func TestALateBlockDoesNotSpendCollateralThatBacksTheNextSlot(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		first := s.pledge(s.open(1), 100, hangs, s.follower(usEast))
		s.runUntil(s.slotStart(2) - 2*time.Second)
		key := s.open(2)
		s.settleOn(key, s.pledge(key, 100, hangs, s.follower(usWest)))
		claim := &message.Claim{Slot: 1, Proposer: proposerOf(first.Key), Root: s.sign(first).Root, Pledges: []auction.Pledge{first.Pledge()}}
		s.voters(euWest)[0].process.step(node.Received{From: first.entry.ID, Message: &message.Under{Roster: s.rosters.epochs[0].Fingerprint, Level: s.rosters.epochs[0].Level, Inner: claim}})
		if s.counts["collateral: lien"] > 0 {
			s.violate(Secured, "a voter took a lien on collateral that backs a later slot")
		}
	})
}

func TestCollateralBacksOnlyOneOfASlotsProposers(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		var served []*bid
		for range 2 {
			b := s.pledge(key, 100, hangs, s.follower(usEast))
			s.runFor(staleLimit)
			if a := s.header(b.entry, key); a.Bid != nil {
				s.noteServed(b.entry.process, a.Bid)
				served = append(served, b)
			}
			for proposerOf(key) == proposerOf(b.Key) {
				key = s.newKey(1)
			}
			s.reorg(key)
			s.runFor(staleLimit)
		}
		for _, b := range served {
			s.deliver(s.sign(b), b.entry, false)
		}
		s.runUntil(s.slotStart(1) + time.Second)
		require.Len(t, served, 1)
	})
}

func TestALienEndsOnceItsBlockHasPassed(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.runUntil(s.slotStart(1) - 400*ms)
		b := s.pledge(key, 100, nil, s.follower(usEast))
		s.runUntil(s.slotStart(1))
		s.delivers(s.follower(euWest), b, deliveryLimit)
		require.Positive(t, s.counts["collateral: lien"])
		s.runFor(2 * time.Second)
		require.Empty(t, s.list(func(r *relay) bool { return !r.covers(&b.Rank) }))
	})
}

func TestABlockKnownOnlyByItsStagedCopyTakesALienAfterEveryRelayRestarts(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		for slot := auction.Slot(1); slot <= 2; slot++ {
			key := s.open(slot)
			s.runUntil(s.slotStart(slot) - 900*ms)
			b := s.pledge(key, 100, hangs, s.follower(usEast))
			s.runFor(350 * ms)
			served := s.header(b.entry, key).Bid
			if s.ledger.find(served) != b {
				require.EqualValues(t, 2, slot)
				break
			}
			s.noteServed(b.entry.process, served)
			signed := s.sign(b)
			signed.badPayload = false
			s.stop(b.entry, crash, 10*ms)
			s.runUntil(s.slotStart(slot) + 700*ms)
			for _, r := range s.relays {
				s.stop(r, crash, 10*ms)
			}
			s.pledging.listsReadyAt = s.now + 430*ms
			s.runFor(30 * ms)
			s.deliver(signed, b.syncedAt[0], false)
			s.runFor(2900 * ms)
		}
		s.spendAgain(3, s.follower(euWest)) // the restarts alone keep pledges out until then
	})
}

// No slot opens after the first, so the pledge's slot never leaves the window while the chain is stopped.
func TestCollateralIsSpentOnceThoughTheChainStopsDuringAPledge(t *testing.T) {
	tellOfThree(t, func(s story) {
		key := s.open(1)
		s.runUntil(s.slotStart(1) - 500*ms)
		s.deliver(s.signPledge(key, s.relays[1]), s.relays[0], false)
		s.pester(isVoter, key, withdrawnBy)
		s.runUntil(s.slotStart(5))
		s.partition(only(s.relays[2], s.relays[4]), time.Minute)
		s.spendAgain(7, s.relays[4])
	})
}

func TestSeedsWithCollateral(t *testing.T) {
	sideBySide(t)
	counts := map[string]int{}
	const released = "collateral: an invalid block is released"
	// Any change to the core changes which seeds get that far.
	for from := uint64(0); from < 100 && counts[released] == 0; from += 10 {
		for _, first := range []uint64{pledgingFrom + from, replacingFrom + pledgingFrom + from, pledgingFrom + 1000 + from, replacingFrom + pledgingFrom + 1000 + from} {
			Sweep(t.Context(), first, first+10, 1, runtime.GOMAXPROCS(0), func(r Result) {
				assert.Empty(t, r.Violations, "seed %d", r.Seed)
				for what, count := range r.Counts {
					counts[what] += count
				}
			})
		}
	}
	require.Positive(t, counts[released])
}
