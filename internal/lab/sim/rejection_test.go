package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// blockToSend returns a signed block, as its slot starts.
func (s story) blockToSend() *block {
	key := s.open(1)
	s.runFor(time.Second)
	signed := s.sign(s.save(key, 1, usEast))
	s.runUntil(s.slotStart(1))
	return signed
}

// rejectAt has a group's beacon nodes lag, and reject every block until they are healed.
func (s story) rejectAt(g group) {
	for _, r := range s.list(g) {
		s.lagFeed(r, time.Hour)
		r.feed.rejects = 1
	}
}

func (s story) awaitDelivery(d *attempt) {
	s.runFor(deliveryLimit)
	require.NotNil(s.t, d.answer)
	require.Nil(s.t, d.answer.Refusal)
}

func (s story) awaitRejection(d *attempt) {
	s.runWhile(func() bool { return d.answer == nil })
	require.NotNil(s.t, d.answer.Refusal)
	require.Equal(s.t, auction.BlockRejected, d.answer.Refusal.Code)
}

// Each request once cost six publications.
func TestRequestsForARejectedBlockShareItsPublications(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		const tries = 3
		signed := s.blockToSend()
		signed.invalid = true
		for range tries {
			var sent []*attempt
			for _, r := range s.relays {
				sent = append(sent, s.deliver(signed, r, true))
			}
			for _, d := range sent {
				s.awaitRejection(d)
			}
		}
		require.Less(t, signed.publications, 3*tries*len(s.relays))
	})
}

// A rejection can take 1.5 s, after which no payload may leave in a short slot.
func TestBlockThatLaggingNodesRejectedIsDeliveredWhenSentAgain(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed := s.blockToSend()
		s.rejectAt(everyone)
		s.awaitRejection(s.deliver(signed, s.follower(tokyo), true))

		s.heal(everyone)
		s.awaitDelivery(s.deliver(signed, s.follower(tokyo), true))
	})
}

// One lagging beacon node in each region could once refuse a block that a quorum would have taken.
func TestLaggingMinorityOfEachRegionCannotRejectABlock(t *testing.T) {
	for seat := range 3 {
		tell(t, func(s story) {
			s.rejectAt(func(r *relay) bool { return !r.Voter || r == s.voters(r.Region)[seat] })
			s.awaitDelivery(s.deliver(s.blockToSend(), s.follower(tokyo), true))
		})
	}
}

// Other nodes refuse a block while they import it, and its publisher's node may be slow to answer.
func TestABlockThatIsOnItsWayIsNotCalledRejected(t *testing.T) {
	// Over short links a quorum refuses it twice before its publisher has an answer.
	for linkPercent, headStart := range map[int]time.Duration{100: 40 * ms, 20: 100 * ms} {
		sh := storyShape()
		sh.slotDuration, sh.linkPercent = 6*time.Second, linkPercent
		tellOn(t, sh, func(s story) {
			signed := s.blockToSend()
			// That is too slow for the promised second, which is not the subject here.
			signed.importTime, signed.unserved = 1600*ms, true
			s.deliver(signed, s.follower(tokyo), false)
			s.runFor(headStart)
			second := s.deliver(signed, s.voters(usEast)[0], false)
			s.runFor(time.Second)
			s.awaitDelivery(second)
		})
	}
}

// Lagging nodes may take a block and say nothing of it, though it is invalid.
func TestNoPayloadIsGivenForABlockThatNodesOnlyTook(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		signed := s.blockToSend()
		signed.invalid = true
		s.rejectAt(everyone)
		for _, r := range s.relays {
			r.feed.rejects = 0.99
			s.deliver(signed, r, true)
		}
		s.runFor(2 * deliveryLimit)
	})
}

func TestNoGloasBidIsSignedWithoutAQuorumOfBeaconNodes(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		b := s.bidEarly()
		for _, r := range s.list(in(usEast, usWest, euWest)) {
			s.stallFeed(r, time.Hour)
		}
		s.runUntil(s.slotStart(2))
		var answer host.Answer
		s.query(s.follower(tokyo), headers.Query{Key: b.Key, ToSign: true}, func(a host.Answer) { answer = a })
		s.runFor(time.Second)
		require.NotNil(t, answer.Refusal)
		require.Contains(t, answer.Refusal.Detail, "no quorum of voters has both")
	})
}

func TestAGloasBlockIsLateSoonerThanEarlierOnes(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		signed := s.blockToSend()
		s.runUntil(s.slotStart(1) + s.slotDuration/3 - 20*ms)
		s.deliver(signed, s.follower(usEast), false)
		s.runFor(deliveryLimit)
		require.False(t, signed.broadcast)
	})
}

func TestABlockThatMayBreakARuleGetsItsEnvelopeOnlyOnItsVotes(t *testing.T) {
	for _, valid := range []bool{true, false} {
		tellInSlotsOf(t, 12*time.Second, func(s story) {
			s.gloasFrom = 1
			signed := s.blockToSend()
			signed.doubted = true
			if s.gossip(signed, 0); !valid {
				s.ledger.public[1].votesAt = never
			}
			s.runFor(2 * time.Second)
			require.Equal(t, valid, signed.broadcast)
		})
	}
}

func TestAGloasBlockThatCannotReachTheAttestersGetsNoEnvelopeBeforeTheyVote(t *testing.T) {
	tellInSlotsOf(t, 24*time.Second, func(s story) { // so that a claim fits between a late block and the votes
		s.gloasFrom = 1
		signed := s.blockToSend()
		s.runUntil(s.lateAt(1) + 200*ms)
		s.gossip(signed, 0)
		s.ledger.public[1].votesAt = never
		s.deliver(signed, s.follower(usEast), false)
		s.runUntil(s.votesDueAt(1))
		require.False(t, signed.broadcast)
	})
}
