package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestARefusedReplacementEndsOnlyABidThatItLowers(t *testing.T) {
	for wei, ends := range map[uint64]bool{10: true, 99: true, 100: false, 200: false} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key := s.open(1)
			floor, winner := s.save(key, 50, euWest), s.store(key, 100, 2, s.follower(usEast))
			s.reorg(s.newKey(1))
			s.runFor(staleLimit)
			_, code := s.replace(key, wei, 2, s.follower(tokyo))
			require.Equal(t, auction.AbandonedParent, code)
			s.reorg(key)
			if ends {
				winner = floor
			}
			s.settleOn(key, winner)
			s.runFor(3 * time.Second)
			s.settleOn(key, winner)
		})
	}
}

func TestARefusedReplacementEndsAHigherBidThatLandsAfterIt(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, far := s.open(1), s.follower(tokyo)
		floor := s.save(key, 50, euWest)
		s.cut(only(far), only(far).others, 2*time.Second)
		s.store(key, 100, 2, s.follower(usEast))
		s.runFor(1200 * ms)
		for _, wei := range []uint64{10, 2000} {
			_, code := s.replace(key, wei, 2, far)
			require.Equal(t, auction.Unavailable, code)
		}
		s.runFor(2 * time.Second)
		s.settleOn(key, floor)
	})
}

func TestALoweringIsRefusedForGoodOnlyOnceAQuorumHasItsCut(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key, entry := s.open(1), s.follower(tokyo)
			floor := s.save(key, 50, euWest)
			s.store(key, 100, 2, s.follower(usEast))
			s.reorg(s.newKey(1))
			if s.runFor(staleLimit); cutOff {
				s.cut(only(entry), only(entry).others, 5*time.Second)
				_, code := s.replace(key, 10, 2, entry)
				require.Equal(t, auction.Unavailable, code)
				return
			}
			_, code := s.replace(key, 10, 2, entry)
			require.Equal(t, auction.AbandonedParent, code)
			s.cut(only(entry), only(entry).others, 5*time.Second)
			s.reorg(key)
			s.runFor(staleLimit)
			s.serves(s.follower(euWest), floor)
		})
	}
}

func (s story) unfitBid(key auction.Key, wei uint64, builder int) *bid {
	b := s.sequence(s.newBid(key, wei, builder))
	b.unfit = unfitTrace
	return b
}

// lowerWhileSimulated has a lowering refused while the bid before it is still at its simulator.
func (s story) lowerWhileSimulated(first, second *relay, stored ...uint64) error {
	key := s.open(1)
	for _, wei := range stored {
		s.store(key, wei, 2, first)
	}
	s.replacing, s.simulation = true, 900*ms
	s.runFor(settleTime)
	high := s.sequence(s.newBid(key, 500, 2))
	s.offer(high, first)
	s.runFor(60 * ms)
	require.Equal(s.t, auction.Malformed, s.answerTo(s.unfitBid(key, 100, 2), second))
	answered := s.now
	for s.runFor(staleLimit); s.now < answered+2*time.Second; s.runFor(5 * ms) {
		if asked := s.now; s.ledger.find(s.header(s.follower(euWest), key).Bid) == high {
			return fmt.Errorf("the higher bid was served %v after the refusal", asked-answered)
		}
	}
	return nil
}

func TestARefusedLoweringEndsABidThatItsRelayIsSimulating(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		require.NoError(t, s.lowerWhileSimulated(s.follower(usEast), s.follower(usEast)))
	})
}

func TestARefusedLoweringEndsABidThatAnotherRelayIsSimulating(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		require.NoError(t, s.lowerWhileSimulated(s.follower(usEast), s.follower(euNorth)))
	})
}

func TestRaisesThatOneRelayRefusesEndNoBidThatAnotherIsSimulating(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.replacing, s.simulation = true, 500*ms
		key := s.open(1)
		s.runFor(settleTime)
		for i := range uint64(20) {
			s.offer(s.sequence(s.newBid(key, 10+i, 2)), s.follower(usEast))
			s.offer(s.unfitBid(key, 100+i, 2), s.follower(euNorth))
			s.runFor(100 * ms)
		}
		s.runFor(2 * time.Second)
		require.NotNil(t, s.header(s.follower(euWest), key).Bid)
	})
}

func TestARelayThatIsCutOffGivesUpALoweringOnceItsSlotIsOver(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(tokyo)
		s.settleOn(key, s.store(key, 100, 2, s.follower(usEast)))
		s.cut(only(entry), only(entry).others, time.Minute)
		require.Equal(t, auction.Unavailable, s.answerTo(s.unfitBid(key, 10, 2), entry))
		s.runDown()
	})
}

func TestAnOvertakenLoweringLeavesTheAuctionItsLastBid(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.settleOn(key, s.store(key, 1000, 2, entry))
		s.simulation = 500 * ms
		lower, higher := s.sequence(s.newBid(key, 999, 2)), s.sequence(s.newBid(key, 1001, 2))
		s.offer(higher, entry)
		s.runFor(5 * ms)
		require.Equal(t, auction.StaleSequence, s.answerTo(lower, entry))
		for end := s.now + time.Second; s.now < end; s.runFor(10 * ms) {
			require.NotNil(t, s.header(s.follower(euWest), key).Bid)
		}
		s.settleOn(key, higher)
	})
}

func TestARelayThatHasMissedAnAuctionRefusesNoLoweringForGood(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		far := s.follower(tokyo)
		s.open(1)
		s.runFor(settleTime)
		key := s.newKey(1)
		for _, unknown := range []auction.Key{key, s.newKey(1000)} {
			require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(unknown, 10, 3), far), "a quorum knows of no such auction")
		}
		s.cut(only(far), only(far).others, 5*time.Second)
		require.Equal(t, auction.Unavailable, s.answerTo(s.unfitBid(key, 10, 2), far))
	})
}

func TestARefusedLoweringLeavesALowerBidThatAnotherRelayIsSimulating(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.settleOn(key, s.store(key, 1000, 2, entry))
		s.simulation = 900 * ms
		lower := s.sequence(s.newBid(key, 985, 2))
		s.offer(lower, entry)
		s.runFor(20 * ms)
		require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 990, 2), s.follower(euNorth)))
		s.runFor(2 * time.Second)
		s.settleOn(key, lower)
	})
}

func TestAnOvertakenLoweringCountsOnceWhatOvertookItHasFailed(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.settleOn(key, s.store(key, 1000, secured, entry))
		s.simulation = 300 * ms
		lower, higher := s.sequence(s.newBid(key, 10, secured)), s.sequence(s.newBid(key, 1001, secured))
		higher.flaw = reverts
		s.offer(higher, entry)
		s.runFor(5 * ms)
		require.Equal(t, auction.StaleSequence, s.answerTo(lower, entry))
		s.runFor(time.Second)
		require.Nil(t, s.header(s.follower(euWest), key).Bid)
	})
}

func TestARefusedLoweringEndsABidThatAnotherRelayIsSimulatingThoughALowerOneStands(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		require.NoError(t, s.lowerWhileSimulated(s.follower(usEast), s.follower(euNorth), 50))
	})
}

func TestARefusedLoweringOutlastsItsRelayAndReachesOneThatMissedIt(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, first, second := s.open(1), s.follower(usEast), s.follower(euNorth)
		floor := s.save(key, 50, euWest)
		s.replacing, s.simulation = true, 1500*ms
		high := s.sequence(s.newBid(key, 500, 2))
		s.offer(high, first)
		passes := s.now + s.simulation
		s.runFor(200 * ms)
		s.cut(in(tokyo).others, in(tokyo), 300*ms)
		require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 100, 2), second))
		s.stop(second, crash, 500*ms)
		s.runUntil(passes)
		// So Tokyo has the bid well before any other relay's cut for it.
		s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.State](), reflect.TypeFor[*message.Via]()}}, staleLimit)
		for end := s.now + time.Second; s.now < end; s.runFor(5 * ms) {
			s.askHeader(s.voters(tokyo)[0], key, nil, func(a host.Answer) { assert.NotSame(t, high, s.ledger.find(a.Bid)) })
		}
		s.settleOn(key, floor)
	})
}

// Gossip works here, so the relay that missed the refusal must also serve throughout.
func TestARelayThatMissedARefusedLoweringServesTheFloorThroughout(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, first, second := s.open(1), s.follower(usEast), s.follower(euNorth)
		floor := s.save(key, 50, euWest)
		s.replacing, s.simulation = true, 1500*ms
		s.offer(s.sequence(s.newBid(key, 500, 2)), first)
		s.runFor(200 * ms)
		s.cut(in(tokyo), in(tokyo).others, 300*ms)
		require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 100, 2), second))
		s.cut(only(second), only(second).others, 5*time.Second)
		asked := 0
		for s.runFor(900 * ms); s.now < s.slotStart(0)+4*time.Second; s.runFor(5 * ms) {
			s.serves(s.follower(tokyo), floor)
			asked++
		}
		require.Positive(t, asked)
	})
}

func TestARefusedLoweringEndsABidThatWaitsForItsParent(t *testing.T) {
	for _, slot := range []auction.Slot{1, 2} { // the second is not on sale yet
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			s.open(1)
			s.runUntil(s.slotStart(1) - time.Second)
			s.replacing = true
			key := s.newKey(slot)
			s.offer(s.sequence(s.newBid(key, 500, 2)), s.follower(usEast))
			s.after(400*ms, func() { s.reorg(key) })
			require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 100, 2), s.follower(euNorth)))
			s.runFor(2 * time.Second)
			require.Nil(t, s.header(s.follower(euWest), key).Bid)
		})
	}
}

func TestABuilderThatRaisesPastALimitKeepsItsBidAndSwellsNoPull(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		kept, most := s.store(key, 100, 2, entry), 0
		var last *bid
		for i := range uint64(600) {
			last = s.unfitBid(key, 101+i, 2)
			s.offer(last, []*relay{entry, s.follower(tokyo)}[i%2])
			s.runFor(5 * ms)
			for _, state := range s.voters(euWest)[0].checkpoint.States {
				steps := len(state.Steps)
				for _, cuts := range state.Cuts {
					for _, batch := range cuts.Batches {
						steps += len(batch.Cuts)
					}
				}
				most = max(most, steps)
			}
		}
		s.settleOn(key, kept)
		require.Equal(t, unfitTrace, last.refusal)
		require.Less(t, most, 2*16*5, "a relay that starts is sent each step")
	})
}

func TestBidsAreSoldThoughEveryOtherRaiseIsRefused(t *testing.T) {
	for _, refusing := range []roster.Region{usEast, euNorth} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			key, entry := s.open(1), s.follower(usEast)
			s.settleOn(key, s.store(key, 10, 2, entry))
			s.simulation = 200 * ms
			for i := range uint64(40) {
				s.offer(s.sequence(s.newBid(key, 100+2*i, 2)), entry)
				s.offer(s.unfitBid(key, 101+2*i, 2), s.follower(refusing))
				s.runFor(40 * ms)
				require.NotNil(t, s.header(s.follower(euWest), key).Bid)
			}
		})
	}
}

func TestALoweringThatComesAfterTheSaleIsToldThatTheAuctionHasClosed(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		sold := s.store(key, 100, 2, entry)
		s.settleOn(key, sold)
		s.delivers(entry, sold, 7*time.Second)
		s.reorg(s.newKey(1))
		s.runFor(100 * ms)
		_, code := s.replace(key, 10, 2, entry)
		require.Equal(t, auction.AuctionClosed, code)
	})
}

func TestARefusalWaitsForItsCeiling(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		s.settleOn(key, s.store(key, 100, 2, s.follower(usEast)))
		s.replacing = true
		s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Cuts](), reflect.TypeFor[*message.Via]()}}, 8*time.Second)
		low := s.unfitBid(key, 10, 2)
		for range 2 {
			low.refusal = nil
			code := s.answerTo(low, s.follower(tokyo))
			s.runFor(2 * staleLimit)
			require.Equal(t, auction.Unavailable, code)
		}
	})
}

func TestARefusedLoweringEndsABidInASlotThatOnlyItsOwnRelayHasHeardOf(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.runFor(settleTime)
		s.replacing, s.simulation = true, 1500*ms
		key, first := s.newKey(1), s.follower(usEast)
		s.announce(key, only(first))
		s.runFor(50 * ms)
		s.offer(s.sequence(s.newBid(key, 500, 2)), first)
		require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 100, 2), s.follower(euNorth)))
		s.stop(s.follower(euNorth), crash, 500*ms)
		s.reorg(key)
		s.runFor(2 * time.Second)
		s.settleOn(key, nil)
	})
}

// A roster's node is dropped once it has no tasks.
func TestARefusalThatWaitsIsATask(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.open(1)
		entry, b := s.follower(tokyo), s.unfitBid(s.newKey(1000), 10, 2)
		s.offer(b, entry)
		s.runFor(100 * ms)
		require.Nil(t, b.refusal)
		require.Positive(t, entry.process.node.Status(entry.clocks()).Tasks)
	})
}

// raiseAround has raises refused at one relay while another checks a bid that was sent after the first two.
// It returns that bid, and the one that is served in the end.
func (s story) raiseAround(wei, raises uint64) (sent, served *bid) {
	key, refusing := s.open(1), s.follower(euNorth)
	s.replacing, s.simulation = true, 1500*ms
	s.runFor(settleTime)
	for _, before := range []uint64{99, 100} { // the first has a ceiling to itself
		s.runFor(20 * ms)
		s.offer(s.unfitBid(key, before, 2), refusing)
	}
	sent = s.sequence(s.newBid(key, wei, 2))
	s.offer(sent, s.follower(usEast))
	for i := range raises {
		s.runFor(10 * ms)
		s.offer(s.unfitBid(key, 102+10*i, 2), refusing)
	}
	s.runFor(3 * time.Second)
	return sent, s.ledger.find(s.header(s.follower(euWest), key).Bid)
}

func TestManyRefusedRaisesEndNoBidThatAnotherRelayIsSimulating(t *testing.T) {
	for _, raises := range []uint64{15, 20, 120} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			sent, served := s.raiseAround(101, raises)
			require.Same(t, sent, served)
		})
	}
}

func TestABidIsEndedByTheOneOfManyRefusedOffersThatLowersIt(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		_, served := s.raiseAround(103, 20)
		require.Nil(t, served)
	})
}

func TestALaneThatHasNoRoomForMoreStairsRefusesForNowAndKeepsItsBid(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		kept := s.store(key, 100, 2, entry)
		var last *bid
		s.replacing = false // or each refusal is followed by a header at every relay
		for i := range uint64(2500) {
			last = s.unfitBid(key, 101+i, 2)
			s.offer(last, entry)
			s.runFor(ms)
		}
		s.runFor(staleLimit)
		require.Equal(t, auction.Overloaded, last.refusal.Code)
		s.replacing = true
		s.settleOn(key, kept)
		require.Equal(t, auction.Malformed, s.answerTo(s.unfitBid(key, 99, 2), entry))
		s.settleOn(key, nil)
	})
}

// lowerOnALoneParent has a lowering refused by a relay that has refused offers on other parents with no auction.
func (s story) lowerOnALoneParent(others int) error {
	s.open(1)
	s.runFor(settleTime)
	s.replacing, s.simulation = true, 1500*ms
	key, first, second := s.newKey(1), s.follower(usEast), s.follower(euNorth)
	for range others {
		require.Equal(s.t, auction.Malformed, s.answerTo(s.unfitBid(s.newKey(1), 10, 3), second))
	}
	s.announce(key, only(first))
	s.runFor(50 * ms)
	high := s.sequence(s.newBid(key, 500, 2))
	s.offer(high, first)
	if told := s.answerTo(s.unfitBid(key, 100, 2), second); others > 0 && told == auction.Unavailable {
		return nil // its builder will send it again
	} else if told != auction.Malformed {
		return fmt.Errorf("the lowering got %s", told)
	}
	s.stop(second, crash, 500*ms)
	s.reorg(key)
	s.runFor(2 * time.Second)
	if s.ledger.find(s.header(s.follower(euWest), key).Bid) == high {
		s.violate(Replaced, "%v was served after its lowering was refused", high)
	}
	return nil
}

func TestARefusedLoweringEndsABidOnAParentThatOnlyItsOwnRelayKnows(t *testing.T) {
	for _, others := range []int{0, 8} {
		tellInSlotsOf(t, 12*time.Second, func(s story) { require.NoError(t, s.lowerOnALoneParent(others)) })
	}
}

func TestALoweringThatFindsNoLaneIsNotRefusedForGood(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.open(1)
		s.runFor(settleTime)
		s.replacing, s.simulation = true, 1500*ms
		key, first, second := s.newKey(1), s.follower(usEast), s.follower(euNorth)
		for range 32 { // each takes one of the builder's lanes
			s.offer(s.unfitBid(s.newKey(1), 10, 2), second)
		}
		s.announce(key, only(first))
		s.runFor(50 * ms)
		s.offer(s.sequence(s.newBid(key, 500, 2)), first)
		told := s.answerTo(s.unfitBid(key, 100, 2), second)
		s.reorg(key)
		s.runFor(2 * time.Second)
		s.header(s.follower(euWest), key)
		require.Equal(t, auction.Overloaded, told)
	})
}
