package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// raise has a bid's builder bid the same block again, and waits until every relay would serve that.
func (s story) raise(b *bid, wei uint64, region roster.Region) *bid {
	again := s.rebid(b, wei, b.builder)
	s.offer(again, s.follower(region))
	s.runWhile(func() bool { return !again.acked() })
	s.runFor(staleLimit)
	return again
}

func (s story) offersProposer(r *relay, b *bid) {
	s.serves(r, b)
	if served := s.header(r, b.Key).Bid; served != nil && served.Raises {
		require.True(s.t, b == s.ledger.find(s.headerToSign(r, b.Key).Bid), "only a proposer's request has a raise noted")
	}
	s.noteServed(r.process, &b.Bid)
}

func (s story) records(b *bid) {
	s.runUntil(s.slotStart(b.Key.Slot))
	s.delivers(s.follower(tokyo), b, deliveryLimit)
	s.runFor(time.Second)
	require.True(s.t, slices.Equal([]*bid{b}, s.ledger.recorded), "recorded %v", s.ledger.recorded)
}

func (s story) bidEarly() *bid {
	s.runUntil(s.slotStart(1))
	key := s.open(2)
	s.runFor(100 * ms)
	return s.save(key, 1000, usEast)
}

func TestTheRecordIsTheSignedValueThoughTheServingRelayDies(t *testing.T) {
	tell(t, func(s story) {
		best := s.raise(s.raise(s.bidEarly(), 2000, euWest), 3000, usWest)
		s.offersProposer(s.follower(euNorth), best)
		s.follower(euNorth).process.killed = true
		s.records(best)

		var read host.Answer
		s.readBack(best, best.Rank.Builder, s.follower(usEast), func(a host.Answer) { read = a })
		s.runFor(time.Second)
		require.Same(t, best, s.ledger.find(read.Bid))
	})
}

func TestTheRecordIsNotAValueBidAfterTheHeaderWasServed(t *testing.T) {
	tell(t, func(s story) {
		first := s.bidEarly()
		s.runFor(staleLimit)
		s.offersProposer(s.follower(euNorth), first)
		s.raise(first, 3000, usWest)
		s.records(first)
	})
}

func TestABlockThatOtherNodesAreImportingIsDeliveredEverywhere(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.awaitDelivery(s.deliver(signed, s.follower(usEast), false))
		signed.importTime = time.Hour
		s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
	})
}

func TestABlockThatANodeWithoutPeersAcceptsStillReachesTheChain(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		signed.peerless = s.voters(usEast)[0]
		s.awaitDelivery(s.deliver(signed, signed.peerless, false))
		require.True(t, signed.swallowed)
		s.runFor(time.Second)
		require.True(t, signed.broadcast)
		require.LessOrEqual(t, signed.publications, len(s.relays))
	})
}

// publishAndDie has a voter's beacon node broadcast a block, and ends the voter before it hears so.
func (s story) publishAndDie(signed *block) {
	publisher := s.voters(usEast)[0]
	s.deliver(signed, publisher, false)
	s.runWhile(func() bool { return !signed.broadcast })
	s.killAll(only(signed.publisher.relay))
}

func TestABlockIsRecordedThoughItsPublisherDiesAndNobodyAsksAgain(t *testing.T) {
	tell(t, func(s story) {
		signed := s.blockToSend()
		s.publishAndDie(signed)
		s.killAll(only(s.voters(usEast)[0]))
		s.runFor(4 * time.Second)
		require.Contains(t, s.ledger.recorded, signed.bid)
	})
}

// A fixed pause between looks once stepped over the end of the import.
func TestABlockWhosePublisherDiesIsDeliveredOnceOtherNodesHaveImportedIt(t *testing.T) {
	for importTime := 50 * ms; importTime <= ownNodeVouchesBy; importTime += 200 * ms {
		tellInSlotsOf(t, 6*time.Second, func(s story) {
			signed := s.blockToSend()
			signed.importTime = importTime
			s.publishAndDie(signed)
			s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
		})
	}
}

// The last look falls after the payload's deadline, which the block's import has lifted by then.
func TestALateBlockWhosePublisherDiesIsDeliveredOnceOtherNodesHaveImportedIt(t *testing.T) {
	sh := storyShape()
	sh.slotDuration, sh.linkPercent = 12*time.Second, 10 // a quorum then refuses it twice, which ends the rounds
	tellOn(t, sh, func(s story) {
		signed := s.blockToSend()
		signed.importTime = 700 * ms
		s.runUntil(s.lateAt(signed.Slot) - 300*ms)
		s.publishAndDie(signed)
		s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
	})
}

// Peers that had rejected a block were once never asked again.
func TestPeersThatWereImportingABlockAreAskedAgain(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed := s.blockToSend()
		signed.importTime = peersVouchBy
		s.rejectAt(only(s.follower(euWest)))
		s.publishAndDie(signed)
		s.awaitDelivery(s.deliver(signed, s.follower(euWest), true))
	})
}

func TestAValueThatFailedSimulationIsNotRecorded(t *testing.T) {
	tell(t, func(s story) {
		s.simulation = 100 * ms
		paid := s.bidEarly()
		s.follower(usWest).process.killed = true // so that it may have served anything
		claimed := s.rebid(paid, 90_000, honestBuilders)
		claimed.flaw = reverts
		s.offer(claimed, s.follower(euWest))
		s.runFor(staleLimit)
		require.True(t, s.stored(claimed))
		s.offersProposer(s.follower(euNorth), paid)
		s.runUntil(s.slotStart(2))
		s.awaitDelivery(s.deliver(s.sign(paid), s.follower(tokyo), true))
		require.True(t, slices.Equal([]*bid{paid}, slices.Compact(s.ledger.recorded)), "recorded %v", s.ledger.recorded)
	})
}

// The other voters hear that the envelope is published before their own nodes have the block.
func TestVotersRevealAnEnvelopeThatAPeerlessNodeSwallowed(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		s.gloasFrom = 1
		signed := s.blockToSend()
		signed.peerless = s.voters(usEast)[0]
		s.gossip(signed, 600*ms)
		s.ledger.public[1].heldAt[signed.peerless.ID] = s.now
		s.runFor(2 * deliveryLimit)
		require.True(t, signed.swallowed)
		require.True(t, signed.broadcast)
	})
}
