package feeds

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// on returns an announcement for slot 10. Execution blocks have small letters, and beacon blocks capitals.
func on(hash, root byte) Announcement {
	key := auction.Key{Slot: 10, Parent: named(hash), Attributes: named(root)}
	return Announcement{Opening: auction.Opening{Key: key, Proposer: auction.PublicKey{1}}, Root: named(root)}
}

var (
	blockG = Header{Root: named('G'), Slot: 8, Payload: named('g')}
	blockA = Header{Root: named('A'), Slot: 9, Parent: named('G'), Payload: named('a')}
	blockB = Header{Root: named('B'), Slot: 9, Parent: named('G'), Payload: named('b')}
)

// joined returns a set whose one feed has connected in slot 9, to a node with the head A.
func joined() (*Set, *Feed) {
	s := new(Set)
	f := s.Add(New())
	f.Connected = true
	f.Joined(blockA, 9)
	f.OnHeader(blockG)
	return s, f
}

func (s *Set) stanceOn(a Announcement) auction.Stance {
	return auction.WordOn(s.View().Words, a.Opening.Key).Stance
}

func (s *Set) watch(a Announcement) { s.Watch(a.Opening.Key, a.Root) }

func TestAPayloadThatIsAnnouncedUnderAnyRootIsNotWithheld(t *testing.T) {
	s, f := joined()
	missed := on('a', 'A')
	s.watch(missed)
	require.Equal(t, auction.BlockOnChain, s.stanceOn(missed))
	f.Announce(on('a', 'X'))
	require.Equal(t, auction.OnChain, s.stanceOn(missed))
	f.Joined(blockA, 9)
	require.Equal(t, auction.BlockOnChain, s.stanceOn(missed), "after a gap")
	f.Announce(on('a', 'X'))
	f.Announce(on('g', 'X'))
	require.NotEqual(t, auction.OnChain, s.stanceOn(missed), "once the node builds without it")
}

func TestAReorgAbandonsAnAuctionThatOnlyPeersAnnounced(t *testing.T) {
	for name, c := range map[string]struct {
		latest, head    auction.Slot
		connected, want bool
	}{
		"before any attributes":        {0, 9, false, true},
		"after the rival's":            {10, 8, false, true},
		"before the slot's attributes": {9, 9, false, true},
		"stuck in an earlier slot":     {9, 8, false, false},
		"after a missed slot":          {9, 8, true, true},
	} {
		s := new(Set)
		f := s.Add(New())
		f.latest, f.Connected = c.latest, c.connected
		f.OnReorg(named('A'), named('B'), c.head, 1)
		s.watch(on('a', 'A'))
		require.Equal(t, c.want, s.View().Abandons(on('a', 'A').Opening.Key), name)
	}
}

func TestANodeAnnouncesOneBeaconRootForAParent(t *testing.T) {
	s, f := joined()
	first, second := on('a', 'B'), on('a', 'A')
	f.Announce(first)
	f.Announce(second)
	require.Equal(t, []auction.Opening{second.Opening}, s.View().Openings, "a correction")

	f.OnReorg(named('A'), named('B'), 9, 1)
	require.Equal(t, auction.Orphaned, s.stanceOn(second))
	require.Contains(t, s.View().Openings, first.Opening, "a reorg back that is not announced again")
	require.False(t, s.View().Abandons(first.Opening.Key))
}

func TestAWrongRootDoesNotOutliveAReorg(t *testing.T) {
	s, f := joined()
	f.Announce(on('a', 'X'))
	f.OnReorg(named('A'), named('B'), 9, 1)
	require.Equal(t, auction.Doubtful, s.stanceOn(on('a', 'X')), "the node's own")

	s, f = joined()
	s.watch(on('a', 'A'))
	s.watch(on('a', 'G'))
	f.OnReorg(named('A'), named('B'), 9, 1)
	f.OnHeader(blockB)
	require.Equal(t, auction.Unknown, s.stanceOn(on('a', 'G')), "a peer's, which names an ancestor")
}

func TestANodesOwnAnnouncementOfAnAncestorsRootDoesNotOutliveAReorg(t *testing.T) {
	s, f := joined()
	earlier, wrong := on('g', 'G'), on('a', 'G')
	earlier.Opening.Key.Slot, earlier.Number, wrong.Number = 9, 108, 109
	f.Announce(earlier)
	f.Announce(wrong)
	s.watch(on('a', 'A'))
	f.OnReorg(named('A'), named('B'), 9, 1)
	f.OnHeader(blockB)
	require.Equal(t, auction.Doubtful, s.stanceOn(wrong))
	require.Equal(t, auction.OnChain, s.stanceOn(earlier))
}

func TestOnlyAPayloadThatIsLeftOutIsAbandoned(t *testing.T) {
	s, f := joined()
	full, empty := on('a', 'A'), on('g', 'A')
	f.Announce(full)
	f.Announce(empty)
	require.Equal(t, auction.Withheld, s.stanceOn(full))
	f.Announce(full)
	require.Equal(t, auction.OnChain, s.stanceOn(full))
	require.Equal(t, auction.OnChain, s.stanceOn(empty), "like the parent of a late head")
}

func TestAPayloadIsNotVouchedForAcrossAGapInTheStream(t *testing.T) {
	s, f := joined()
	full, empty := on('a', 'A'), on('g', 'A')
	f.Announce(empty)
	f.Announce(full)
	f.Joined(blockA, 9)
	require.Equal(t, auction.BlockOnChain, s.stanceOn(full))
	require.Equal(t, auction.OnChain, s.stanceOn(empty))
}

func TestABlockThatANodeDeniesIsAskedForAgain(t *testing.T) {
	s, f := joined()
	missed := on('b', 'B')
	s.watch(missed)
	require.Empty(t, s.View().Words, "the node is still being asked")
	for _, root := range s.Wanted(f) {
		f.Lacks(root)
	}
	require.Equal(t, []auction.Word{{Key: missed.Opening.Key, Elsewhere: true}}, s.View().Words)
	require.Contains(t, s.Wanted(f), blockB.Root)
	f.OnHeader(blockB)
	require.Equal(t, auction.Orphaned, s.stanceOn(missed))
}

func TestAChildOfTheHeadThatIsOffTheChainMayHaveBeenDroppedInAGap(t *testing.T) {
	for offChain, want := range map[bool]auction.Stance{true: auction.Orphaned, false: auction.Unknown} {
		s, f := joined()
		child := on('c', 'C')
		s.watch(child)
		f.OnHeader(Header{Root: named('C'), Slot: 10, Parent: named('A'), Payload: named('c'), OffChain: offChain})
		require.Equal(t, want, s.stanceOn(child))
		f.OnHead(named('C'), 10)
		require.True(t, s.stanceOn(child).IsOnChain())
	}
}

func TestANewHeadIsNotJudgedAgainstTheHeadFromBeforeAGap(t *testing.T) {
	s, f := joined()
	next := on('b', 'B')
	s.watch(next)
	f.Connected = false
	require.NotContains(t, s.Wanted(f), blockB.Root)
	f.OnHeader(blockB)
	require.Equal(t, auction.Unknown, s.stanceOn(next), "an answer that was on its way as the stream broke")

	f.Opened(9)
	f.OnHeader(blockB)
	require.Equal(t, auction.Unknown, s.stanceOn(next), "or as it opened again")
	f.Placed(blockA)
	f.Connected = true
	require.Contains(t, s.Wanted(f), blockB.Root)
}

func TestACanonicalBlockThatNoEventHasNamedOutrunsTheStream(t *testing.T) {
	_, f := joined()
	require.True(t, f.Outruns(blockB), "the old head would rule it out")
	require.False(t, f.Outruns(blockG))
	require.False(t, f.Outruns(Header{Root: named('C'), Slot: 10, Parent: named('A')}))
	f.OnReorg(named('A'), named('B'), 9, 1)
	require.False(t, f.Outruns(blockB))
}

func TestTheHeadsOwnHeaderSaysMuchOfABlockThatTheNodeDenies(t *testing.T) {
	s, f := joined()
	f.Announce(on('a', 'A'))
	f.Joined(Header{Root: named('C'), Slot: 10, Parent: named('B')}, 10)
	require.Equal(t, auction.Orphaned, s.stanceOn(on('a', 'A')), "it is of the slot before, and not the parent")

	f.Announce(on('b', 'B'))
	f.OnReorg(named('C'), named('D'), 10, 2)
	require.Equal(t, auction.Doubtful, s.stanceOn(on('b', 'B')), "it may be of the slot before, which the reorg covers")
}

func TestAParentStaysUnplacedAfterAGapThoughTheNodeDeniesItsBlocks(t *testing.T) {
	s, f := joined()
	old := on('g', 'G')
	s.watch(old)
	f.Joined(Header{Root: named('C'), Slot: 11, Parent: named('B')}, 11)
	f.Lacks(named('B'))
	require.Equal(t, []auction.Key{old.Opening.Key.Bare()}, s.View().Unplaced)
	f.OnHeader(blockB)
	require.Empty(t, s.View().Unplaced)
	require.True(t, s.stanceOn(old).IsOnChain())
}

func TestAReorgsDepthCoversEveryRootThatIsGivenForAParent(t *testing.T) {
	s, f := joined()
	f.OnHead(named('C'), 10)
	s.watch(on('a', 'A'))
	s.watch(on('a', 'X'))
	f.Announce(on('a', 'X'))
	f.OnReorg(named('C'), named('D'), 10, 2)
	require.Equal(t, auction.Doubtful, s.stanceOn(on('a', 'X')))
}

func TestASlowClockHidesNoReorgThatCameInAGap(t *testing.T) {
	s, f := joined()
	s.watch(on('b', 'B'))
	f.Joined(blockG, 7)
	require.Contains(t, s.Wanted(f), blockB.Root)
}

func announceSlots(f *Feed, slots ...auction.Slot) {
	for i, slot := range slots {
		a := on(byte(i), 0)
		a.Opening.Key.Slot = slot
		f.Announce(a)
	}
}

func TestOpeningsAreBounded(t *testing.T) {
	f := New()
	for slot := range auction.Slot(10) {
		announceSlots(f, slices.Repeat([]auction.Slot{slot}, 20)...)
	}
	require.Len(t, f.announced, maxAnnounced)
}

func TestAFarFutureEventStopsNothing(t *testing.T) {
	// Each node has a head, and then the slots that it announces.
	slotsOn := func(nodes ...[]auction.Slot) (slots []auction.Slot) {
		var s Set
		for _, node := range nodes {
			f := s.Add(New())
			f.Connected = true
			f.SetClock(10)
			f.OnHead(auction.Hash{1}, node[0])
			announceSlots(f, node[1:]...)
		}
		for _, opening := range s.View().Openings {
			slots = append(slots, opening.Key.Slot)
		}
		return slots
	}
	require.Equal(t, []auction.Slot{10, 11}, slotsOn([]auction.Slot{9, 10, 9000, 11}), "a stray event")
	require.Equal(t, []auction.Slot{11}, slotsOn([]auction.Slot{8999, 9000, 11}), "a stray head as well")
	require.Equal(t, []auction.Slot{11}, slotsOn([]auction.Slot{8999, 9000}, []auction.Slot{10, 11}), "one node of two is wrong")
	require.Equal(t, []auction.Slot{9000}, slotsOn([]auction.Slot{0}, []auction.Slot{8999, 9000}), "the clock is behind")
}

func TestAnEarlierRootKeepsItsAttributesOnlyIfItCanHoldTheirParentHash(t *testing.T) {
	for hash, kept := range map[byte]bool{'g': true, 'a': false} { // a is the later block's payload
		s, f := joined()
		earlier := on(hash, 'G')
		s.watch(earlier)
		f.Announce(earlier)
		f.Announce(on(hash, 'A'))
		word := auction.WordOn(s.View().Words, earlier.Opening.Key)
		require.False(t, word.Announced)
		require.Equal(t, kept, word.Placed)
		require.Equal(t, kept, word.Stance.IsOnChain())
	}
}
