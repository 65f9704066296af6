package sim

import (
	"cmp"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// bidAgainWithout has a block served, and then bid higher a while after some relays have died.
func (s story) bidAgainWithout(dead group) (served *bid) {
	served = s.bidEarly()
	s.runFor(50 * ms) // a spare region's receipt can have it acknowledged before it is visible
	s.offersProposer(s.follower(usEast), served)
	s.killAll(dead)
	s.runFor(time.Second)
	higher := s.rebid(served, 3000, served.builder)
	s.offer(higher, s.follower(usWest))
	s.runWhile(func() bool { return !higher.acked() })
	return served
}

// recordsInTheEnd delivers a block, and waits as long as a relay does for those that are silent.
func (s story) recordsInTheEnd(b *bid) {
	s.runUntil(s.slotStart(b.Key.Slot))
	s.awaitDelivery(s.deliver(s.sign(b), s.voters(usEast)[1], true))
	s.runFor(2 * time.Second)
	s.recordedOnly(b)
}

func (s story) recordedOnly(b *bid) {
	if !slices.Equal([]*bid{b}, slices.Compact(slices.Clone(s.ledger.recorded))) {
		s.violate(Recorded, "the proposer signed %v, and the rows name %v", b, s.ledger.recorded)
	}
}

func TestTheRecordIsNotAValueBidAfterARelayDied(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string]func(story) group{
		"a follower":  func(s story) group { return only(s.follower(euWest)) },
		"a voter":     func(s story) group { return only(s.voters(euWest)[0]) },
		"two regions": func(story) group { return in(euWest, euNorth) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) { s.recordsInTheEnd(s.bidAgainWithout(dead(s))) })
		})
	}
}

func TestTheRecordIsNotAValueBidWhileARelayRestarted(t *testing.T) {
	tell(t, func(s story) {
		away := s.voters(euWest)[0]
		served := s.bidAgainWithout(only(away))
		away.down.end(s.now)
		away.start()
		s.recordsInTheEnd(served)
	})
}

// headerToSign asks as a proposer does.
func (s story) headerToSign(r *relay, key auction.Key) *host.Answer {
	return s.askToSign(r, headers.Query{Key: key})
}

func (s story) askToSign(r *relay, q headers.Query) (answer *host.Answer) {
	q.ToSign = true
	s.query(r, q, func(a host.Answer) {
		answer = &a
		s.noteServed(r.process, a.Bid)
	})
	s.runWhile(func() bool { return answer == nil })
	return answer
}

// Nobody hears from the relay once the higher bid exists, but it hears of that bid while it is still fresh.
func TestTheRecordIsWhatARelayServedAfterItWasLastHeard(t *testing.T) {
	t.Parallel()
	for name, wei := range map[string]uint64{"a raise": 3000, "a tie, which needs no note": 1000} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) { s.recordsInTheEnd(s.serveUnheard(wei)) })
		})
		// A spare region's holders are asked late, so their copies seem older, and the relay is not cleared for that reason alone.
		t.Run(name+", with no spare region", func(t *testing.T) {
			tell(t, func(s story) {
				s.killAll(in(euNorth, tokyo))
				s.recordsInTheEnd(s.serveUnheard(wei))
			})
		})
	}
}

// serveUnheard returns the best bid that the relay serves before it refuses.
func (s story) serveUnheard(wei uint64) (signed *bid) {
	first, mute := s.bidEarly(), s.follower(usEast)
	s.runUntil(s.slotStart(first.Key.Slot) - 300*ms)
	// How long it stays fresh depends on where gossip is in its round, and that must outlast the storing of the higher bid.
	// So must the pushes that it gets for a while after each pull, so it is cut off just as one has arrived.
	for p, sent := mute.process, mute.process.sent; p.sent == sent || !p.snapshot.Serves(first.Key, p.clocks().Mono+222*ms); s.runFor(ms) {
		sent = p.sent
		require.Less(s.t, s.now, s.slotStart(first.Key.Slot)-200*ms)
	}
	s.runFor(2 * ms)
	s.offersProposer(mute, first)
	s.cut(only(mute), only(mute).others, time.Hour)
	s.runFor(70 * ms)
	higher := s.rebid(first, wei, 0)
	s.offer(higher, s.voters(usEast)[0])
	for answer := s.header(mute, first.Key); answer.Bid == nil || s.ledger.find(answer.Bid) != higher; answer = s.header(mute, first.Key) {
		require.Nil(s.t, answer.Refusal)
		s.runFor(ms)
	}
	if signed = higher; higher.Rank.Value == first.Rank.Value {
		s.offersProposer(mute, higher)
	} else {
		signed = cmp.Or(s.ledger.find(s.headerToSign(mute, first.Key).Bid), first)
	}
	s.killAll(only(mute))
	return signed
}

// serveRaiseAndDie has one relay serve a block's first value, and another its second.
func (s story) serveRaiseAndDie() (higher *bid) {
	first := s.bidEarly()
	s.runFor(staleLimit)
	s.offersProposer(s.follower(euNorth), first)
	higher = s.raise(first, 3000, usWest)
	s.offersProposer(s.follower(euWest), higher)
	s.killAll(only(s.follower(euWest)))
	return higher
}

func TestTheRecordIsTheRaiseThatADeadRelayServed(t *testing.T) {
	tell(t, func(s story) { s.recordsInTheEnd(s.serveRaiseAndDie()) })
}

func TestTheRecordIsTheRaiseThatADeadHolderLearnedFromItsCopy(t *testing.T) {
	for voter := range 3 {
		tell(t, func(s story) {
			first, server := s.bidEarly(), s.voters(usWest)[voter]
			s.runFor(staleLimit)
			s.offersProposer(s.follower(euNorth), first)
			s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Valid]()}}, 100*ms)
			higher := s.raise(first, 3000, usWest)
			s.offersProposer(server, higher)
			s.killAll(only(server))
			s.recordsInTheEnd(higher)
		})
	}
}

// The signed block is the same at either value, and the relay that died had both.
func TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown(t *testing.T) {
	tell(t, func(s story) {
		first := s.bidEarly()
		s.runFor(staleLimit)
		s.offersProposer(s.follower(euNorth), first)
		s.raise(first, 3000, usWest)
		s.follower(euWest).process.killed = true
		s.recordsInTheEnd(first)
	})
}

func TestAProposerIsServedWhileOneBlockIsRaisedFasterThanNotesComeBack(t *testing.T) {
	tell(t, func(s story) {
		first := s.bidEarly()
		for i := range 40 {
			s.after(time.Duration(i)*25*ms, func() { s.offer(s.rebid(first, uint64(2000+i), first.builder), s.follower(usEast)) })
		}
		s.runFor(300 * ms)
		require.NotNil(t, s.headerToSign(s.follower(tokyo), first.Key).Bid)
	})
}

// restartsOfAll are ways in which no relay's run outlasts an auction.
var restartsOfAll = map[string]func(story){
	"a crash of all": func(s story) {
		for _, r := range s.relays {
			s.stop(r, crash, 10*ms)
		}
		s.runFor(time.Second)
	},
	"a reboot of each region": func(s story) {
		for region := range s.roster.Regions() {
			for _, r := range s.list(in(region)) {
				s.stop(r, powerLoss, 10*ms)
			}
			s.runFor(1900 * ms)
		}
	},
}

func TestTheRecordIsTheSignedValueThoughEveryRelayHasRestarted(t *testing.T) {
	t.Parallel()
	for name, restart := range restartsOfAll {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 14*time.Second, func(s story) {
				first := s.bidEarly()
				s.runFor(staleLimit)
				s.offersProposer(s.follower(euNorth), first)
				signed := s.raise(first, 2000, usWest)
				s.offersProposer(s.follower(euWest), signed)
				unserved := s.rebid(first, 3000, first.builder)
				unserved.overpays = true
				s.offer(unserved, s.follower(usWest))
				s.runWhile(func() bool { return !unserved.acked() })
				restart(s)
				s.recordsInTheEnd(signed)
			})
		})
	}
}

func TestTheRecordIsMadeThoughEveryRelayCrashesOnceTheBlockIsOut(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		signed := s.serveRaiseAndDie()
		s.raise(signed, 4000, usWest)
		s.runUntil(s.slotStart(signed.Key.Slot))
		s.delivers(s.voters(usEast)[1], signed, 500*ms)
		s.save(s.open(signed.Key.Slot+1), 1, usEast) // so each checkpoint is from after the import
		require.Empty(t, s.ledger.recorded)
		restartsOfAll["a crash of all"](s)
		s.runFor(4 * time.Second)
		s.recordedOnly(signed)
	})
}

// The other relays see just what they would if the better bid had failed its simulation, so its entry relay must not serve it.
func TestTheRecordIsTheSignedValueThoughOnlyADeadRelayKnewItToBeValid(t *testing.T) {
	t.Parallel()
	t.Run("a raise", func(t *testing.T) { tell(t, func(s story) { s.loseTheOnlyWitness(s.bidEarly(), 3000) }) })
	t.Run("a tie, which needs no note", func(t *testing.T) {
		tell(t, func(s story) {
			first := s.newBid(s.bidEarly().Key, 3000, honestBuilders+1)
			s.offer(first, s.follower(usEast))
			s.runWhile(func() bool { return !first.acked() })
			s.loseTheOnlyWitness(first, 3000)
		})
	})
}

func (s story) loseTheOnlyWitness(first *bid, wei uint64) {
	entry := s.voters(usEast)[0]
	s.runFor(staleLimit)
	s.simulation = 260 * ms
	s.offer(s.rebid(first, wei, honestBuilders), entry)
	s.runFor(130 * ms)
	s.cut(only(entry), only(entry).others, time.Hour)
	s.runFor(200 * ms)
	answer := s.header(entry, first.Key)
	require.Nil(s.t, answer.Refusal)
	signed := s.ledger.find(answer.Bid)
	s.offersProposer(entry, signed)
	s.killAll(only(entry))
	s.runUntil(s.slotStart(first.Key.Slot))
	s.awaitDelivery(s.deliver(s.sign(signed), s.follower(tokyo), true))
	s.runFor(11 * time.Second)
	s.recordedOnly(signed)
}

// enterAtOnce has the first of a block's two values signed. The second entry relay has not heard of it, so only the block's payment can have a bid marked.
func (s story) enterAtOnce(overpays bool) (first *bid) {
	key := s.bidEarly().Key
	first = s.newBid(key, 2000, 0)
	second := s.rebid(first, 3000, first.builder)
	first.overpays, second.overpays = overpays, overpays
	s.offer(first, s.voters(euWest)[0])
	s.runFor(40 * ms)
	s.offer(second, s.follower(tokyo))
	s.runWhile(func() bool { return !first.acked() })
	for s.ledger.find(s.header(s.voters(euWest)[0], key).Bid) != first {
		require.False(s.t, second.acked())
		s.runFor(ms)
	}
	date := s.voters(euWest)[0].clocks().Wall
	require.Same(s.t, first, s.ledger.find(s.askToSign(s.voters(euWest)[0], headers.Query{Key: key, Moment: &date}).Bid))
	s.runFor(2 * staleLimit)
	s.killAll(only(s.follower(euWest)))
	s.runUntil(s.slotStart(key.Slot))
	s.delivers(s.follower(tokyo), first, deliveryLimit)
	s.runFor(2 * time.Second)
	require.NotEmpty(s.t, s.ledger.recorded)
	return first
}

func TestTheRecordIsTheSignedValueThoughTwoValuesEnteredAtOnce(t *testing.T) {
	tell(t, func(s story) { s.recordedOnly(s.enterAtOnce(true)) })
}

func TestNoValueIsStatedIfADeadRelayMayHaveServedAnUnmarkedOne(t *testing.T) {
	tell(t, func(s story) {
		s.enterAtOnce(false)
		require.False(t, s.statesAValue())
	})
}

func (s story) statesAValue() bool {
	return slices.ContainsFunc(s.ledger.recorded, func(b *bid) bool { return b.valueStated })
}

func TestTheValueIsStatedIfNoOtherWasServed(t *testing.T) {
	t.Parallel()
	t.Run("as every relay says", func(t *testing.T) {
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			s.recordsInTheEnd(s.lowerOneBlock(false))
			require.True(t, s.statesAValue())
		})
	})
	t.Run("as the notes show", func(t *testing.T) {
		tell(t, func(s story) {
			s.enterAtOnce(true)
			require.True(t, s.statesAValue())
		})
	})
}

func TestAValueThatFailedSimulationIsNotRecordedThoughOnlyADeadRelayKnewThat(t *testing.T) {
	tell(t, func(s story) {
		paid, entry := s.bidEarly(), s.voters(usEast)[0]
		s.runFor(staleLimit)
		s.simulation = 260 * ms
		claimed := s.rebid(paid, 3000, honestBuilders)
		claimed.flaw = reverts
		s.offer(claimed, entry)
		s.runFor(130 * ms)
		s.cut(only(entry), only(entry).others, time.Hour)
		s.runFor(200 * ms)
		s.offersProposer(s.follower(euNorth), paid)
		s.killAll(only(entry))
		s.runUntil(s.slotStart(paid.Key.Slot))
		s.awaitDelivery(s.deliver(s.sign(paid), s.follower(tokyo), true))
		s.runFor(11 * time.Second)
		s.recordedOnly(paid)
	})
}

// lowerOneBlock returns the lower bid, which has been served.
func (s story) lowerOneBlock(serveHigher bool) *bid {
	key, entry := s.open(1), s.follower(usEast)
	high := s.store(key, 3000, 2, entry)
	if s.settleOn(key, high); serveHigher {
		s.offersProposer(entry, high)
	}
	low := s.sequence(s.rebid(high, 2000, high.builder))
	require.Empty(s.t, s.answerTo(low, entry))
	s.settleOn(key, low)
	s.offersProposer(entry, low)
	return low
}

func TestTheRecordIsTheSignedValueThoughAHigherWasServedAndReplaced(t *testing.T) {
	tellInSlotsOf(t, 6*time.Second, func(s story) { s.recordsInTheEnd(s.lowerOneBlock(true)) })
}

func TestTheRecordIsNotAReplacedValueThatADeadRelayMayHaveServed(t *testing.T) {
	for _, dead := range []roster.Region{usEast, euWest} {
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			low := s.lowerOneBlock(false)
			s.killAll(only(s.follower(dead)))
			s.recordsInTheEnd(low)
		})
	}
}

// Relays see just what they would if the proposer had taken the second header.
func TestNoRelayIsSureOfTheValueIfAStrangerWasServedAnother(t *testing.T) {
	tell(t, func(s story) {
		signed := s.bidEarly()
		s.runFor(staleLimit)
		s.offersProposer(s.follower(euNorth), signed)
		s.offersProposer(s.follower(euNorth), s.raise(signed, 3000, usWest))
		s.runUntil(s.slotStart(signed.Key.Slot))
		s.delivers(s.follower(tokyo), signed, 2*deliveryLimit)
		require.NotEmpty(t, s.ledger.recorded)
		require.False(t, s.statesAValue())
	})
}
