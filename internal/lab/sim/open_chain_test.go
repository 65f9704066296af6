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

func TestARelayWhoseNodeHasStrayedServesTheQuorumsParent(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		key, r := s.open(1), s.follower(tokyo)
		s.save(key, 5, usEast)
		s.announce(s.newKey(1), only(r))
		s.runFor(2 * time.Second)
		if refusal := s.header(r, key).Refusal; refusal != nil {
			breach = refusal
		}
	})
	knownbug.Expect(t, "C13", breach)
}

func TestAnAuctionOnAGloasPayloadOutlastsAnOutageOfEveryRelay(t *testing.T) {
	tell(t, func(s story) {
		full, _ := s.openInGloas()
		s.reorg(full)
		b := s.save(full, 9, usEast)
		stopping(crash).strike(s.world, everyone, 120*ms)
		s.runFor(1500 * ms)
		s.allServe(b)
	})
}

func TestAnAuctionOnAGloasPayloadOutlastsAGapInEachStreamInTurn(t *testing.T) {
	tell(t, func(s story) {
		full, _ := s.openInGloas()
		s.reorg(full)
		b := s.save(full, 9, usEast)
		for region := range s.roster.Regions() {
			toEach((*world).breakStream)(s.world, in(region), 100*ms)
			s.runFor(150 * ms)
		}
		s.runFor(staleLimit)
		s.allServe(b)
	})
}

// A node announces each slot without the payload until that comes.
func TestAGloasPayloadThatCameInAGapIsServed(t *testing.T) {
	tell(t, func(s story) {
		full, empty := s.openInGloas()
		s.reorg(empty)
		s.runFor(50 * ms)
		toEach((*world).breakStream)(s.world, in(usEast, usWest, euWest), 100*ms)
		s.reorg(full)
		s.runFor(staleLimit)
		b := s.save(full, 9, usEast)
		s.runFor(staleLimit)
		s.allServe(b)
	})
}

// Only a quorum can open an auction.
func (s story) bidOnWhatALoneRelayHeard(restarts bool) (breach error) {
	lone := s.voters(usEast)[0]
	s.open(1)
	s.runFor(staleLimit)
	stopping(crash).strike(s.world, only(lone).others, s.slotStart(3)+500*ms-s.now)
	s.runUntil(s.slotStart(3))
	key := s.open(4)
	if s.runFor(staleLimit); restarts {
		s.stop(lone, crash, 50*ms)
	}
	s.runFor(700 * ms)
	// Each relay's time away is drawn, so a quorum may not be back yet.
	s.runWhile(func() bool { return s.follower(tokyo).process.node.Ready(s.follower(tokyo).clocks()) != nil })
	b := s.newBid(key, 5, 1)
	s.offer(b, s.follower(tokyo))
	if s.runFor(600 * ms); !b.acked() {
		return b.refusal
	}
	return nil
}

func TestAnAuctionThatOnlyALoneRelayHeardOutlastsItsRestart(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.bidOnWhatALoneRelayHeard(true)) })
}

func TestAnAuctionThatOnlyALoneRelayHeardOpensWhenTheRestReturn(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.bidOnWhatALoneRelayHeard(false)) })
}

// The voters vote before they hear that they agree, and their nodes have corrected themselves by the time that they do.
func TestASlotIsSoldAfterEveryNodeHasCorrectedItsAttributes(t *testing.T) {
	near := threeVoters(0)
	near.linkPercent = 1
	tellOn(t, near, func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1) + time.Second)
		right := s.newKey(2)
		s.announce(right, only())
		on := s.chain.on[right]
		wrong := s.keyOn(2, right.Parent, parent{chainBlock: on.chainBlock, named: on.root, wrong: true})
		for _, r := range s.relays {
			r.turnTo(wrong)
		}
		high := s.newBid(wrong, 9, 1)
		s.offer(high, s.voters(usEast)[0])
		s.runWhile(func() bool { return !high.acked() && high.refusal == nil })
		require.True(t, high.acked())
		for _, r := range s.relays {
			r.turnTo(right)
		}
		s.runFor(staleLimit)
		valid := s.save(right, 5, usEast)
		s.runFor(settleTime)
		if refusal := s.header(s.follower(usWest), right).Refusal; refusal != nil {
			s.violate(Available, "a proposer was refused after every node had corrected itself: %v", refusal)
		}
		s.allServe(valid)
	})
}
