package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// In these stories a builder tries to lose two blocks on one collateral, and no simulator gives a verdict on either.

// tellOfThree has three regions of one voter, relays 0, 2 and 4. Relay 1 follows, and 5 is a spare.
func tellOfThree(t *testing.T, script func(story)) { tellOfThreeOn(t, shape{}, script) }

func tellOfThreeOn(t *testing.T, small shape, script func(story)) {
	small.slotDuration, small.linkPercent = 6*time.Second, 50
	for site := range 3 {
		small.regions = append(small.regions, region{site: site, voters: 1, followers: 1})
	}
	tellAfter(t, small, func(w *world) {
		w.rosters = rosters{changing: true}
		w.found(append(w.votersOnly(0, 2, 4), w.followersOnly(1)...))
		w.lodge(secured, 100)
	}, func(s story) {
		s.runUntil(3 * time.Second)
		script(s)
	})
}

// signServed has a relay serve a bid, and its proposer sign it.
func (s story) signServed(b *bid, at *relay) *block {
	a := s.header(at, b.Key)
	require.Same(s.t, b, s.ledger.find(a.Bid))
	s.noteServed(at.process, a.Bid)
	signed := s.sign(b)
	signed.badPayload = false
	return signed
}

func (s story) signPledge(key auction.Key, at *relay) *block {
	b := s.pledge(key, 100, hangs, at)
	s.runFor(staleLimit)
	return s.signServed(b, at)
}

// spendAgain follows one loss, and has the builder try for another.
func (s story) spendAgain(slot auction.Slot, at *relay) {
	s.passSlots(int(slot - s.slotOnSale(s.now)))
	key := s.open(slot)
	s.runUntil(s.slotStart(slot) - 500*ms)
	require.NotNil(s.t, s.pledging.lost[builderKey(secured)])
	b := s.pledge(key, 50, hangs, at)
	s.runUntil(s.slotStart(slot))
	require.Nil(s.t, s.header(at, key).Refusal)
	s.sellIfServed(b, at)
	s.runFor(time.Second)
}

// The new voters have taken in the old ones' lists by the time of the first sale, and the two sales have no voter in common.
func TestCollateralIsSpentOnceAcrossARosterChange(t *testing.T) {
	tellOfThree(t, func(s story) {
		next := s.successor(0, 2, 5)
		s.installAt(next, 5)
		signed := s.signPledge(s.open(1), s.relays[4])
		s.installAt(next, 0, 2)
		for _, r := range s.relays { // or the change would wait for the slot to end
			s.stepClock(r, s.slotDuration, 1800*ms)
		}
		s.runUntil(s.slotStart(1))
		require.Same(t, next, s.latestRoster().File)
		s.pledging.refilledAt = -time.Minute // a recent refill would send the lien to a quorum too
		s.cut(only(s.relays[0], s.relays[1], s.relays[4]), only(s.relays[2]), time.Minute)
		s.deliver(signed, s.relays[4], false)
		s.runFor(deliveryLimit)
		s.partition(only(s.relays[2], s.relays[5]), time.Minute)
		s.spendAgain(s.latestRoster().From, s.relays[5])
	})
}

func TestARosterThatIsMakingWayTakesNoPledge(t *testing.T) {
	tellOfThree(t, func(s story) {
		s.installAt(s.successor(0, 2, 5), 0, 2, 5)
		key := s.open(1)
		s.runWhile(func() bool { return len(s.rosters.epochs) == 1 })
		s.pledge(key, 100, hangs, s.relays[4])
		s.runFor(staleLimit)
		a := s.header(s.relays[4], key)
		require.Nil(t, a.Refusal)
		if a.Bid != nil {
			s.violate(Delivered, "a header was served whose payload needs a quorum of two rosters")
		}
	})
}

func TestCollateralIsSpentOnceThoughTheVoterInCommonLosesItsDisk(t *testing.T) {
	t.Parallel()
	for _, how := range []damage{wipe, rollBack} {
		t.Run(string(how), func(t *testing.T) {
			tellOfThree(t, func(s story) {
				common, second := s.relays[2], s.relays[4]
				signed := s.signPledge(s.open(1), s.relays[0])
				s.partition(only(second), s.slotStart(1)+3*time.Second-s.now)
				s.deliver(signed, s.relays[0], false)
				s.passSlots(1)
				s.open(2)
				s.runUntil(s.slotStart(2) - time.Second)
				require.NotEmpty(t, s.pledging.lost)
				s.stop(common, how, 10*ms)
				common.noticeTable.refillTakes = time.Minute
				s.runUntil(s.slotStart(2))
				s.partition(only(common, second), time.Minute)
				key := s.open(3)
				s.runUntil(s.slotStart(3) - 700*ms)
				b := s.pledge(key, 100, hangs, second)
				s.runFor(100 * ms)
				common.noticeTable.refillTakes = 0
				s.runUntil(s.slotStart(3))
				require.Nil(t, s.header(second, key).Refusal)
				s.sellIfServed(b, second)
				s.runFor(time.Second)
			})
		})
	}
}

// One voter votes, is wiped and is refilled, all before the claim reaches the other.
func TestALienOutlastsAVoterThatIsRefilledDuringTheVote(t *testing.T) {
	tellOfThree(t, func(s story) {
		claimer, wiped, second := s.relays[1], s.relays[2], s.relays[4]
		signed := s.signPledge(s.open(1), claimer)
		s.runUntil(s.slotStart(1))
		s.addLagBetween(claimer, s.relays[0], 600*ms)
		s.addLagBetween(claimer, second, time.Minute)
		s.deliver(signed, claimer, false)
		s.runFor(60 * ms)
		require.False(t, wiped.covers(&signed.bid.Rank))
		s.stop(wiped, wipe, ms)
		s.addLagBetween(claimer, wiped, time.Minute)
		s.runWhile(func() bool { return len(s.pledging.lost) == 0 })
		s.partition(only(wiped, second), time.Minute)
		s.spendAgain(3, second)
	})
}

func (s story) addLagBetween(from, to *relay, lag time.Duration) {
	s.inflict(time.Minute, &s.chaos.delayed, nil)
	s.link(from, to).lag += lag
}

func TestAVoterThatRestartsBacksNoSecondProposer(t *testing.T) {
	tellOfThree(t, func(s story) {
		first, common, second := s.relays[0], s.relays[2], s.relays[4]
		key := s.open(1)
		s.runFor(100 * ms)
		s.partition(only(second), 600*ms)
		signed := s.signPledge(key, first)
		s.stop(common, crash, ms)
		s.partition(in(first.Region), 1500*ms)
		for proposerOf(key) == signed.Proposer {
			key = s.newKey(1)
		}
		s.reorg(key)
		s.runFor(800 * ms)
		b := s.pledge(key, 100, hangs, second)
		s.runFor(staleLimit)
		require.Nil(t, s.header(second, key).Refusal)
		s.sellIfServed(b, second)
		s.runUntil(s.slotStart(1))
		s.deliver(signed, first, false)
		s.runFor(time.Second)
		require.NotEmpty(t, s.pledging.lost)
	})
}

// sendBlockOfTwoKeys gives relay 4 a signed block that it knows, until voters answer its second search, only as a bid of the builder's other key.
func (s story) sendBlockOfTwoKeys() {
	entry, claimer := s.relays[0], s.relays[4]
	s.lodge(secured+1, 1)
	key := s.open(1)
	s.runUntil(s.slotStart(1) - 700*ms)
	decoy := s.newBid(key, 1, secured+1)
	decoy.flaw = hangs
	s.offer(decoy, claimer)
	s.runFor(200 * ms)
	s.partition(only(claimer), 500*ms)
	b := s.rebid(decoy, 100, secured)
	b.flaw = hangs
	s.offer(b, entry)
	s.runFor(450 * ms)
	signed := s.signServed(b, entry)
	s.runUntil(s.slotStart(1))
	s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Located]()}}, 100*ms)
	s.deliver(signed, claimer, false)
}

func TestABlockThatTwoKeysPledgedHoldsTheCollateralOfBoth(t *testing.T) {
	tellOfThree(t, func(s story) {
		s.sendBlockOfTwoKeys()
		s.spendAgain(2, s.relays[2])
	})
}

func TestCollateralThatIsLoweredStillAnswersForItsPledges(t *testing.T) {
	tellOfCollateral(t, func(s story) {
		key := s.open(1)
		s.runUntil(s.slotStart(1) - 900*ms)
		signed := s.signPledge(key, s.follower(usEast))
		s.stop(signed.bid.entry, crash, 10*ms)
		s.lodge(secured, 50)
		s.runUntil(s.slotStart(1) + 700*ms)
		for _, r := range s.relays {
			s.stop(r, crash, 10*ms)
		}
		s.runFor(30 * ms)
		s.deliver(signed, signed.bid.syncedAt[0], false)
		s.spendAgain(3, s.follower(usEast))
	})
}

// The answers to a claim that named the other key's pledge come after the relay has learned of this one.
func TestAnAnswerToAnotherClaimIsNoVoteForAPledgedBlock(t *testing.T) {
	tellOfThree(t, func(s story) {
		claimer, rest := s.relays[4], only(s.relays[0], s.relays[2])
		s.sendBlockOfTwoKeys()
		for _, r := range s.list(rest) {
			s.addLagBetween(r, claimer, 350*ms)
			s.after(170*ms, func() {
				s.link(r, claimer).lag = 0
				s.failDisk(r, time.Second)
			})
		}
		s.runWhile(func() bool { return len(s.pledging.lost) == 0 })
		s.partition(rest, time.Minute)
		s.spendAgain(4, s.relays[2])
	})
}

// No voter could take a lien for it, so its header would be served and its payload refused.
func TestASlotThatIsSoldAgainTakesNoPledgeOnceTheNextHasOne(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, at := s.open(1), s.relays[0]
		first := s.save(key, 1, at.Region)
		s.runUntil(s.slotStart(1))
		s.deliver(s.signServed(first, at), at, false)
		s.runFor(250 * ms)
		s.pledge(s.open(2), 100, hangs, at)
		for proposerOf(key) == proposerOf(first.Key) {
			key = s.newKey(1)
		}
		s.reorg(key)
		s.runFor(100 * ms)
		b := s.pledge(key, 100, hangs, at)
		s.runFor(150 * ms)
		a := s.header(at, key)
		require.Nil(t, a.Refusal)
		require.NotSame(t, b, s.ledger.find(a.Bid))
	})
}
