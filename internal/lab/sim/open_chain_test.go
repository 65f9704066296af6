package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

// misleadTokyoFirst has Tokyo's nodes announce wrong attributes while all others are silent.
func (s story) misleadTokyoFirst() (right, wrong auction.Key) {
	s.runUntil(s.slotStart(1) - time.Second)
	right = s.newKey(2)
	s.announce(right, only())
	wrong, _ = s.mislead(in(tokyo), 2)
	s.runFor(50 * ms)
	return right, wrong
}

func TestNoBidIsAcknowledgedOnAttributesThatSlowerNodesGoOnToContradict(t *testing.T) {
	tell(t, func(s story) {
		right, wrong := s.misleadTokyoFirst()
		s.after(700*ms, func() { s.announce(right, in(tokyo).others) })
		high := s.newBid(wrong, 9, 1)
		s.offer(high, s.follower(tokyo))
		s.runFor(1200 * ms)
		require.True(t, s.stored(high))
		if high.acked() {
			s.violate(Attributes, "%v was acknowledged, though most nodes were working and had not announced it", high)
		}
		require.Same(t, gossip.AheadOfQuorum, high.refusal)
		s.allServe(s.save(right, 5, usEast))
	})
}

func TestABidIsAcknowledgedAsSoonAsSlowerNodesAgree(t *testing.T) {
	tell(t, func(s story) {
		s.runFor(staleLimit)
		key := s.newKey(2)
		s.announce(key, in(tokyo))
		agreeAt := s.now + 500*ms
		s.at(agreeAt, func() { s.announce(key, in(tokyo).others) })
		s.runFor(50 * ms)
		require.InDelta(t, agreeAt+100*ms, s.save(key, 9, tokyo).ackedAt, float64(100*ms))
	})
}

func TestNoLowerBidIsServedThanOneThatWasSavedWhileMostNodesWereSilent(t *testing.T) {
	tell(t, func(s story) {
		right, wrong := s.misleadTokyoFirst()
		s.save(wrong, 9, tokyo)
		s.announce(right, in(tokyo).others)
		s.runFor(50 * ms)
		s.save(right, 5, usEast)
		s.runFor(staleLimit)
		s.refuses(s.follower(usEast), right, auction.Unavailable)
		stopping(crash).strike(s.world, in(usEast, usWest, euWest), 50*ms)
		s.runFor(staleLimit + 200*ms)
		s.refuses(s.follower(usEast), right, auction.Unavailable)
		higher := s.save(right, 10, usEast)
		s.runFor(staleLimit)
		s.allServe(higher)
	})
}

// Until the other nodes speak, relays cannot tell this run from the next.
func TestABidIsSavedOnOneRegionsRightAttributesWhileMostNodesAreSilent(t *testing.T) {
	tell(t, func(s story) {
		s.runUntil(s.slotStart(1) - time.Second)
		key := s.newKey(2)
		s.announce(key, in(tokyo))
		s.runFor(50 * ms)
		b := s.save(key, 9, tokyo)
		s.runFor(staleLimit)
		s.allServe(b)
	})
}

func TestASlotIsSoldThoughABidWasSavedOnWrongAttributesWhileMostNodesWereSilent(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		right, wrong := s.misleadTokyoFirst()
		s.offer(s.newBid(wrong, 9, 1), s.follower(tokyo))
		s.runFor(1500 * ms)
		s.announce(right, in(tokyo).others)
		s.runFor(50 * ms)
		s.save(right, 5, usEast)
		s.runFor(staleLimit)
		if refusal := s.header(s.follower(usEast), right).Refusal; refusal != nil {
			breach = refusal
		}
	})
	knownbug.Expect(t, "C6", breach)
}

// bidOnANewRoot offers a low bid in Tokyo, whose nodes have yet to announce its root. The others' do so a while after the bid.
func (s story) bidOnANewRoot(announcedAfter time.Duration, namesRoot bool) *bid {
	before := s.open(1)
	s.save(before, 9, usEast)
	s.runFor(staleLimit)
	after := s.rivalOf(before)
	b := s.newBid(after, 5, 1)
	b.namesRoot = namesRoot
	s.after(staleLimit+announcedAfter, func() { s.announce(after, in(tokyo).others) })
	s.runFor(staleLimit)
	s.offer(b, s.follower(tokyo))
	s.runFor(time.Second)
	return b
}

func TestTheOnlyBidOnANewRootIsNotOutbid(t *testing.T) {
	tell(t, func(s story) { require.True(t, s.bidOnANewRoot(-25*ms, false).acked()) })
}

// A quorum's nodes still announce the old root.
func TestABidOnTheRootThatItsRelayHasJustSeenIsNotOutbid(t *testing.T) {
	tell(t, func(s story) {
		before := s.open(1)
		s.save(before, 9, usEast)
		s.runFor(staleLimit)
		after, _ := s.mislead(in(tokyo), 1)
		s.runFor(50 * ms)
		s.offer(s.newBid(after, 5, 1), s.follower(tokyo))
		s.runFor(time.Second)
	})
}

func TestARelayThatHearsNoQuorumCallsNoUnreadBidOutbid(t *testing.T) {
	tell(t, func(s story) {
		key, r := s.open(1), s.follower(tokyo)
		s.save(key, 9, usEast)
		s.runFor(staleLimit)
		s.cut(only(r), only(r).others, time.Hour)
		b := s.newBid(key, 5, 1)
		s.offer(b, r)
		s.runFor(1200 * ms)
		require.Equal(t, auction.NoMajority, b.refusal)
	})
}

func TestABidOnARootThatOnlyItsBuilderHasSeenIsNotOutbid(t *testing.T) {
	tell(t, func(s story) { require.True(t, s.bidOnANewRoot(300*ms, true).acked()) })
}

func TestABidThatNamesNoRootIsToldOnWhichItIsOutbid(t *testing.T) {
	tell(t, func(s story) {
		b := s.bidOnANewRoot(300*ms, false)
		root, named := b.refusal.BeatenOn()
		require.True(t, named)
		require.NotEqual(t, s.chain.on[b.Key].named, root)
	})
}

func TestABidThatNamesNoRootIsNotOutbidByAnotherRoots(t *testing.T) {
	tell(t, func(s story) { require.Equal(t, auction.NotNeeded, s.bidOnANewRoot(300*ms, false).refusal.Code) })
}

func TestABidOnARootThatNoNodeAnnouncesIsNotOutbid(t *testing.T) {
	tell(t, func(s story) { require.Equal(t, auction.UnknownParent, s.bidOnANewRoot(time.Hour, true).refusal.Code) })
}

func TestABidThatNamesItsRootIsOutbidAtOnce(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.save(key, 9, usEast)
		s.runFor(staleLimit)
		b := s.newBid(key, 5, 1)
		b.namesRoot = true
		s.offer(b, s.follower(tokyo))
		require.Same(t, replication.Outbid, b.refusal)
	})
}
