package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
)

func (s story) allServe(b *bid) {
	s.runFor(staleLimit)
	for _, r := range s.relays {
		s.serves(r, b)
	}
}

// storeOverruled gets the best bid stored on attributes that Tokyo announces, before Tokyo hears that a quorum announces others.
func (s story) storeOverruled(wrong auction.Key) {
	b := s.newBid(wrong, 9, 1)
	s.offer(b, s.follower(tokyo))
	s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	require.True(s.t, s.stored(b))
	require.Same(s.t, gossip.AheadOfQuorum, b.refusal)
}

func TestAReorgThatKeepsTheExecutionParentDropsItsBids(t *testing.T) {
	tell(t, func(s story) {
		before := s.open(1)
		s.runFor(50 * ms)
		high := s.save(before, 9, usEast)
		after := s.rivalOf(before)
		s.reorg(after)
		s.runFor(50 * ms)
		s.allServe(s.save(after, 5, tokyo))
		s.reorg(before)
		s.allServe(high)
	})
}

func TestOneRegionsWrongBeaconRootWinsNothing(t *testing.T) {
	tell(t, func(s story) {
		right := s.open(1)
		wrong, correct := s.mislead(in(tokyo), 1)
		s.runFor(50 * ms)
		s.storeOverruled(wrong)
		s.allServe(s.save(right, 5, usEast))
		s.allServe(s.save(right, 6, tokyo))
		correct()
		s.allServe(s.save(right, 7, euWest))
	})
}

func TestNoBidIsSavedOnAttributesThatAQuorumContradicts(t *testing.T) {
	tell(t, func(s story) {
		right := s.open(1)
		s.runFor(staleLimit)
		wrong, _ := s.mislead(in(tokyo), 1)
		s.runFor(50 * ms)
		for _, want := range []auction.Code{auction.Unavailable, auction.WrongAttributes} {
			b := s.newBid(wrong, 9, 1)
			s.offer(b, s.follower(tokyo))
			s.runFor(settleTime + 50*ms)
			require.NotNil(t, b.refusal)
			require.Equal(t, want, b.refusal.Code)
		}
		require.Nil(t, s.header(s.follower(tokyo), right).Bid)
	})
}

func TestNoBidIsAcknowledgedIfAQuorumAnnouncesOtherAttributesWhileItIsStored(t *testing.T) {
	tell(t, func(s story) {
		right := s.newKey(1)
		s.announce(right, only())
		wrong, _ := s.mislead(in(tokyo), 1)
		s.runFor(50 * ms)
		s.announce(right, in(tokyo).others)
		s.runFor(100 * ms)
		s.storeOverruled(wrong)
	})
}

func TestAnEvenSplitOverAttributesIsRefusedUntilAQuorumSettlesIt(t *testing.T) {
	tell(t, func(s story) {
		right := s.open(1)
		s.killAll(in(usWest))
		b := s.save(right, 5, usEast)
		_, correct := s.mislead(in(tokyo, euNorth), 1)
		s.runFor(staleLimit)
		s.refuses(s.follower(usEast), right, auction.Unavailable)
		correct()
		s.runFor(staleLimit)
		s.serves(s.follower(tokyo), b)
	})
}

// A slot's seventeenth parent was once ignored.
func TestTheLiveParentIsServedAfterManyReorgs(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		for range 40 {
			key = s.newKey(1)
			s.reorg(key)
			s.runFor(10 * ms)
		}
		s.allServe(s.save(key, 1, euNorth))
	})
}

func TestABidOutwaitsFeedsThatAreLateToSeeAReorgBack(t *testing.T) {
	tell(t, func(s story) {
		first, second := s.open(1), s.newKey(1)
		s.reorg(second)
		s.runFor(staleLimit)
		back := news{opened: first}
		for _, r := range s.relays {
			if r.Region == usEast {
				r.tell(back)
			} else {
				s.after(300*ms, func() { r.tell(back) })
			}
		}
		s.ledger.reorged[second] = true
		s.runFor(50 * ms)
		b := s.newBid(first, 1, 1)
		s.offer(b, s.voters(usEast)[0])
		s.refuses(s.voters(usEast)[0], first, auction.Unavailable)
		s.runFor(staleLimit + 100*ms)
		require.True(t, b.acked(), "%v", b.refusal)
		s.allServe(b)
	})
}

// Had the dead region announced the wrong attributes, the others would know exactly the same.
func TestOnlyNewsThatLeftADeadRegionSettlesASplitOverAttributes(t *testing.T) {
	for lived, settled := range map[time.Duration]bool{0: false, staleLimit: true} {
		tell(t, func(s story) {
			if !settled {
				s.cut(in(usWest), everyone, 100*ms)
			}
			right := s.open(1)
			s.runFor(50*ms + lived)
			s.killAll(in(usWest))
			s.mislead(in(tokyo, euNorth), 1)
			s.runFor(settleTime + staleLimit)
			r := s.follower(usEast)
			require.True(t, s.isTheAuction(right))
			require.Equal(t, settled, !s.mayBeDisputed(r.process, right))
			require.Equal(t, settled, s.header(r, right).Refusal == nil)
		})
	}
}

// A voter that has lost its disk sends no tip until it votes again, so its node's word dies with it.
func TestAVoterThatDiesBeforeItRecoversSettlesNoSplit(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.killAll(in(euNorth))
		for _, r := range s.voters(tokyo) {
			s.stop(r, crash, time.Second)
		}
		for _, r := range s.voters(usWest) {
			s.stop(r, wipe, ms)
		}
		s.runFor(50 * ms)
		right := s.newKey(1)
		s.announce(right, everyone)
		s.runFor(2 * staleLimit)
		s.killAll(in(usWest))
		s.runFor(staleLimit)
		s.mislead(in(tokyo), 1)
		s.runFor(settleTime + staleLimit)
		r := s.follower(usEast)
		require.True(t, s.isTheAuction(right))
		require.False(t, s.quorumCouldTell(r.process, right))
		require.NotNil(t, s.header(r, right).Refusal)
	})
}

func TestAttributesThatANodeIsFirstToGoBackToAreNotRefusedForGood(t *testing.T) {
	tell(t, func(s story) {
		before := s.open(2)
		s.runFor(staleLimit)
		s.mislead(everyone, 2)
		s.runFor(1100 * ms)
		s.announce(before, in(tokyo))
		s.runFor(50 * ms)
		b := s.newBid(before, 9, 1)
		s.offer(b, s.follower(tokyo))
		s.runFor(staleLimit)
		require.Same(t, gossip.AheadOfQuorum, b.refusal)
	})
}
