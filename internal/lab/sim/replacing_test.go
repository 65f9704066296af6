package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// replace offers a replaceable bid, and waits for its answer, which is empty if the bid is stored.
func (s story) replace(key auction.Key, wei uint64, builder int, at *relay) (*bid, auction.Code) {
	s.replacing = true
	b := s.sequence(s.newBid(key, wei, builder))
	return b, s.answerTo(b, at)
}

func (s story) answerTo(b *bid, at *relay) auction.Code {
	waiting := &auction.Refusal{}
	b.refusal = waiting
	s.offer(b, at)
	if s.runWhile(func() bool { return b.refusal == waiting }); b.refusal == nil {
		return ""
	}
	return b.refusal.Code
}

func (s story) store(key auction.Key, wei uint64, builder int, at *relay) *bid {
	b, code := s.replace(key, wei, builder, at)
	require.Empty(s.t, code)
	return b
}

// settleOn requires that every relay soon names a bid, or none, with a date and without.
func (s story) settleOn(key auction.Key, b *bid) {
	s.runFor(staleLimit)
	var answers []host.Answer
	s.poll(everyone, key, func(_ *relay, a host.Answer) { answers = append(answers, a) })
	s.runWhile(func() bool { return len(answers) < len(s.relays) })
	for _, r := range s.relays {
		answers = append(answers, s.header(r, key))
	}
	for _, a := range answers {
		require.Nil(s.t, a.Refusal)
		require.Same(s.t, b, s.ledger.find(a.Bid))
	}
}

func TestTheWinnerFallsToTheRunnerUpAndThenToTheFloor(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		leader, runnerUp := s.store(key, 100, 2, s.follower(tokyo)), s.store(key, 90, 3, s.follower(usEast))
		floor := s.save(key, 50, euWest)
		s.settleOn(key, leader)
		s.query(s.follower(usWest), headers.Query{Key: key, Firm: true}, func(a host.Answer) { require.Same(t, floor, s.ledger.find(a.Bid)) })

		lowered := s.store(key, 60, 2, s.follower(euNorth))
		s.settleOn(key, runnerUp)
		require.Equal(t, auction.StaleSequence, s.answerTo(leader, s.follower(usWest)))
		for _, next := range []struct {
			builder int
			winner  *bid
		}{{3, lowered}, {2, floor}} {
			_, code := s.replace(key, 1, next.builder, s.follower(usWest))
			require.Equal(t, auction.NotNeeded, code)
			s.settleOn(key, next.winner)
		}
		s.runUntil(s.slotStart(1))
		s.delivers(s.follower(euWest), leader, deliveryLimit)
	})
}

func TestABidThatWaitsUnreadIsFetchedWhenALeaderFalls(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.store(key, 100, 1, s.follower(usEast))
		s.store(key, 90, 2, s.follower(usEast))
		third := s.sequence(s.newBid(key, 80, 3))
		s.offer(third, s.follower(usEast))
		s.runFor(200 * ms)
		require.Equal(t, 2, s.counts["bid: uploaded"])
		s.bar(1)
		s.bar(2)
		s.settleOn(key, third)
		s.bar(3)
		s.settleOn(key, nil)
	})
}

func TestABidThatStillWaitsElsewhereIsReplacedToo(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		floor, slow := s.save(key, 50, euWest), s.sequence(s.newBid(key, 100, 2))
		s.simulation = 3 * time.Second
		s.offer(slow, s.follower(tokyo))
		_, code := s.replace(key, 1, 2, s.follower(usEast))
		require.Equal(t, auction.NotNeeded, code)
		s.runFor(s.simulation)
		s.settleOn(key, floor)
	})
}

func TestAReplayedTraceLowersNothing(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		leader, replay := s.store(key, 100, 2, s.follower(tokyo)), s.newBid(key, 1, 2)
		replay.wholeBody = true
		require.Equal(t, auction.NoCancellations, s.answerTo(s.sequence(replay), s.follower(usEast)))
		s.settleOn(key, leader)
	})
}

// A relay that loses its links is fresh for a little longer, and has words that lead the clock.
func TestARelayThatMissesACutServesNoDateThatItCovers(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		floor := s.save(key, 50, euWest)
		s.settleOn(key, s.store(key, 100, 2, s.follower(tokyo)))
		s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Stored](), reflect.TypeFor[*message.Batches]()}}, 3*time.Second)
		s.after(100*ms, func() { s.partition(in(tokyo), 400*ms) })
		_, code := s.replace(key, 1, 2, s.follower(usEast))
		require.Equal(t, auction.NotNeeded, code)
		s.pester(everyone, key, time.Second)
		s.settleOn(key, floor)
	})
}

func TestAReplacementThatNoQuorumHearsIsRefused(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.save(key, 50, euWest)
		s.settleOn(key, s.store(key, 100, 2, s.follower(usEast)))
		s.partition(in(tokyo), 4*time.Second)
		low := s.sequence(s.newBid(key, 1, 2))
		low.namesRoot = true
		code := s.answerTo(low, s.follower(tokyo))
		s.runFor(staleLimit + ms)
		require.Equal(t, auction.Unavailable, code)
	})
}

func TestAReplacementIsNotOutbidIfItsAuctionOpensWhileItsAnswerWaits(t *testing.T) {
	for _, namesRoot := range []bool{false, true} {
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			first := s.open(1)
			s.settleOn(first, s.save(first, 50, euWest))
			on := s.chain.on[first]
			second := s.keyOn(first.Slot, first.Parent, parent{chainBlock: on.chainBlock, named: on.root, wrong: true})
			s.replacing = true
			low := s.sequence(s.newBid(second, 1, 2))
			low.namesRoot = namesRoot
			s.after(500*ms, func() { s.follower(tokyo).tell(news{opened: second}) })
			require.Equal(t, auction.NotNeeded, s.answerTo(low, s.follower(tokyo)))
			require.False(t, saysBeaten(low.refusal))
		})
	}
}

func TestSeedsWithReplaceableBids(t *testing.T) {
	sideBySide(t)
	counts := map[string]int{}
	Sweep(t.Context(), replacingFrom, replacingFrom+20, 1, 2, func(r Result) {
		assert.Empty(t, r.Violations, "seed %d", r.Seed)
		for what, count := range r.Counts {
			counts[what] += count
		}
	})
	require.Positive(t, counts["bid: replaced"])
	require.Positive(t, counts["checked: a stored bid is passed over"])
}

// lowerSlowly offers a replacement whose payload never comes.
func (s story) lowerSlowly(b *bid, wei uint64, at *relay) {
	lower := s.sequence(s.newBid(b.Key, wei, b.builder))
	lower.flaw = withheld
	s.offer(lower, at)
}

func (s story) slowEveryDisk(syncTime time.Duration) {
	for _, r := range s.relays {
		s.slowDisk(r, 20*time.Second)
		r.disk.syncTime = syncTime
	}
}

// watchLeaders fails if a relay is left with no bid. It notes when the last relay came to serve each.
func (s story) watchLeaders() map[*bid]time.Duration {
	ledFrom := map[*bid]time.Duration{}
	s.ledger.onLeading = func(p *process, b *bid) {
		assert.NotNil(s.t, b, "%v has no bid at %v", p, s.now)
		ledFrom[b] = s.now
	}
	return ledFrom
}

func TestAnAuctionsLastBidEndsJustAsTheNextIsVisible(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, ledFrom := s.open(1), s.watchLeaders()
		last := s.store(key, 1000, 2, s.follower(tokyo))
		s.lowerSlowly(last, 990, s.follower(tokyo))
		s.runFor(300 * ms)
		next := s.store(key, 995, 3, s.follower(usEast))
		answeredAt := s.now
		s.settleOn(key, next)
		require.Less(t, ledFrom[next], answeredAt+80*ms, "a cut from Tokyo would take longer")
	})
}

func TestTwoLoweredBidsDoNotEndEachOther(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.watchLeaders()
		first, second := s.store(key, 1000, 2, s.follower(tokyo)), s.store(key, 999, 3, s.follower(euNorth))
		s.settleOn(key, first)
		s.lowerSlowly(first, 990, s.follower(tokyo))
		s.lowerSlowly(second, 990, s.follower(euNorth))
		s.runFor(1900 * ms)
		s.ledger.onLeading = nil
		s.settleOn(key, nil)
	})
}

func TestABidDoesNotEndForOneThatGoesWithItsSuccessor(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.watchLeaders()
		first, second := s.store(key, 1000, 2, s.follower(tokyo)), s.store(key, 999, 3, s.follower(euNorth))
		s.settleOn(key, first)
		s.slowEveryDisk(500 * ms)
		raised := s.sequence(s.newBid(key, 1010, 2))
		s.offer(raised, s.follower(tokyo))
		s.runFor(60 * ms)
		s.lowerSlowly(raised, 1005, s.follower(tokyo))
		s.runFor(40 * ms)
		s.lowerSlowly(second, 990, s.follower(euNorth))
		s.runFor(1500 * ms)
	})
}

func TestTwoBidsThatAreLoweredAsTheyAreCheckedDoNotEndEachOther(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, entries := s.open(1), []*relay{2: s.follower(tokyo), 3: s.follower(euNorth)}
		s.watchLeaders()
		s.store(key, 999, 3, entries[3])
		s.settleOn(key, s.store(key, 1000, 2, entries[2]))
		s.slowEveryDisk(500 * ms)
		s.simulation = 400 * ms
		raised := []*bid{s.sequence(s.newBid(key, 1010, 2)), s.sequence(s.newBid(key, 1010, 3))}
		for _, b := range raised {
			s.offer(b, entries[b.builder])
		}
		s.runFor(30 * ms)
		for _, b := range raised {
			s.lowerSlowly(b, 1005, b.entry)
		}
		s.runFor(1500 * ms)
	})
}

func TestABidThatIsAmongTheBestWaitsAsLongAsAFirmOne(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(tokyo)
		s.lowerSlowly(s.store(key, 1000, 2, entry), 995, entry)
		s.runFor(50 * ms)
		offeredAt := s.now
		next := s.store(key, 990, 2, entry)
		require.Greater(t, s.now-offeredAt, time.Second)
		s.settleOn(key, next)
	})
}

func TestALastBidOutlivesADipThatIsSoonOver(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.watchLeaders()
		last := s.store(key, 1000, 2, s.follower(tokyo))
		for _, wei := range []uint64{990, 991, 900, 992, 993} {
			s.lowerSlowly(last, wei, s.follower(tokyo))
			s.runFor(100 * ms)
		}
		s.settleOn(key, last)
		s.ledger.onLeading = nil
		s.lowerSlowly(last, 900, s.follower(tokyo))
		s.settleOn(key, nil)
	})
}

func TestALastBidThatIsLoweredFarIsNotKept(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.lowerSlowly(s.store(key, 1000, 2, s.follower(tokyo)), 900, s.follower(tokyo))
		s.settleOn(key, nil)
	})
}

func TestABidThatMakesWayLeavesItsReplacement(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key := s.open(1)
		s.save(key, 50, euWest)
		s.settleOn(key, s.store(key, 1000, 2, s.follower(tokyo)))
		lower := s.store(key, 990, 2, s.follower(tokyo))
		s.settleOn(key, s.store(key, 995, 3, s.follower(usEast)))
		s.bar(3)
		s.settleOn(key, lower)
	})
}

func TestABuilderThatNeverPausesHasABidThoughStoringIsSlow(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, ledFrom := s.open(1), s.watchLeaders()
		s.store(key, 100_000, 2, s.follower(tokyo))
		s.slowEveryDisk(500 * ms)
		for i := range uint64(40) {
			s.offer(s.sequence(s.newBid(key, 100_000+(i^1), 2)), s.follower(tokyo))
			s.runFor(100 * ms)
		}
		require.Greater(t, len(ledFrom), 3)
	})
}

func TestABidThatWaitsUnreadIsFetchedOnTheNewsThatLeadersAreLowered(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, ledFrom := s.open(1), s.watchLeaders()
		first, second := s.store(key, 1000, 1, s.follower(usWest)), s.store(key, 999, 2, s.follower(usWest))
		third := s.sequence(s.newBid(key, 995, 3))
		s.offer(third, s.follower(usEast))
		s.runFor(200 * ms)
		loweredAt := s.now
		s.lowerSlowly(first, 990, s.follower(usWest))
		s.lowerSlowly(second, 990, s.follower(usWest))
		s.settleOn(key, third)
		require.Less(t, ledFrom[third], loweredAt+280*ms, "after a cut it would take longer")
	})
}

func TestABidMakesWayByTheLowestOfItsReplacements(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, ledFrom := s.open(1), s.watchLeaders()
		last := s.store(key, 1000, 2, s.follower(tokyo))
		s.lowerSlowly(last, 998, s.follower(tokyo))
		s.lowerSlowly(last, 990, s.follower(tokyo))
		s.runFor(300 * ms)
		next := s.store(key, 995, 3, s.follower(usEast))
		answeredAt := s.now
		s.settleOn(key, next)
		require.Less(t, ledFrom[next], answeredAt+80*ms, "a cut from Tokyo would take longer")
	})
}
