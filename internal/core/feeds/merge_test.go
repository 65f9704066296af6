package feeds

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestEveryNodeHasASayWhateverItsPlaceInTheConfig(t *testing.T) {
	parent := on('a', 'A')
	announce := func(f *Feed) { f.Announce(parent) }
	reorg := func(f *Feed) { f.OnReorg(named('A'), named('B'), 9, 1) }
	withholdAndBack := func(f *Feed) { f.Announce(on('g', 'A')); announce(f) }
	for name, c := range map[string]struct {
		story func(one, other *Feed)
		want  auction.Stance
	}{
		"one hangs as the other sees a reorg": {func(one, other *Feed) { announce(one); announce(other); reorg(other) }, auction.Orphaned},
		"one announces the slot and dies":     {func(one, other *Feed) { announce(one); one.Connected = false; reorg(other) }, auction.Orphaned},
		"one is late with the old parent":     {func(one, other *Feed) { reorg(other); announce(one) }, auction.Doubtful},
		"one hangs on a newer head": {func(one, other *Feed) {
			announce(one)
			other.OnReorg(named('A'), named('G'), 8, 1)
		}, auction.Doubtful},
		"one hangs, and the other sees a reorg and dies": {func(one, other *Feed) {
			announce(one)
			reorg(other)
			other.Connected = false
		}, auction.Orphaned},
		"one sees a reorg and dies, and the other repeats itself": {func(one, other *Feed) {
			reorg(one)
			one.Connected = false
			announce(other)
		}, auction.Doubtful},
		"one sees a reorg, and the other builds on the parent": {func(one, other *Feed) {
			announce(other)
			reorg(one)
			other.OnHead(named('C'), 10)
		}, auction.Doubtful},
		"one falls back in a gap, and has another gap": {func(one, other *Feed) {
			announce(other)
			one.Joined(blockG, 9)
			one.Announce(on('g', 'G'))
			one.Joined(blockG, 9)
		}, auction.Doubtful},
		"one hangs between a reorg and its undoing": {func(one, other *Feed) {
			announce(other)
			reorg(other)
			reorg(one)
			one.Hung = true
			other.OnReorg(named('B'), named('A'), 9, 1)
		}, auction.OnChain},
		"one sees three reorgs and dies, and the other replays two": {func(one, other *Feed) {
			announce(other)
			for _, f := range []*Feed{one, other} {
				reorg(f)
				f.OnReorg(named('B'), named('A'), 9, 1)
				if f == one {
					reorg(f)
					f.Connected = false
				}
			}
		}, auction.Doubtful},
		"one leaves the parent's child and hangs, and the other reaches that child": {func(one, other *Feed) {
			announce(other)
			one.OnHead(named('C'), 10)
			one.OnReorg(named('C'), named('B'), 9, 2)
			one.Hung = true
			other.OnHead(named('C'), 10)
		}, auction.Doubtful},
		"one sees a reorg and dies, and the other builds a later slot on the parent": {func(one, other *Feed) {
			announce(other)
			reorg(one)
			one.Connected = false
			other.OnHead(named('C'), 10)
		}, auction.OnChain},
		"one answers, and has not seen the reorg undone": {func(one, other *Feed) {
			announce(other)
			reorg(other)
			reorg(one)
			other.OnReorg(named('B'), named('A'), 9, 1)
		}, auction.Doubtful},
		"one is late with a reorg that the other has seen undone": {func(one, other *Feed) {
			announce(other)
			reorg(other)
			other.OnReorg(named('B'), named('A'), 9, 1)
			reorg(one)
		}, auction.Doubtful},
		"one sees a third reorg, and the other only two": {func(one, other *Feed) {
			announce(other)
			for _, f := range []*Feed{one, other} {
				reorg(f)
				f.OnReorg(named('B'), named('A'), 9, 1)
			}
			reorg(one)
		}, auction.Orphaned},
		"one comes back on the block before, and builds on that": {func(one, other *Feed) {
			announce(other)
			one.Joined(blockG, 9)
			one.Announce(on('g', 'G'))
		}, auction.Doubtful},
		"one stops answering, and the other lacks the block": {func(one, other *Feed) {
			announce(one)
			one.Hung, other.forks = true, newForkChoice()
			other.Joined(blockB, 9)
		}, auction.Unknown},
		"one comes back a block behind": {func(one, other *Feed) { announce(one); announce(other); one.Joined(blockG, 9) }, auction.OnChain},
		"one hangs as the other finds the payload withheld": {func(one, other *Feed) {
			announce(one)
			announce(other)
			other.Announce(on('g', 'A'))
		}, auction.Withheld},
		"one is late with a withheld payload that the other has taken back": {func(one, other *Feed) {
			announce(one)
			announce(other)
			withholdAndBack(other)
			one.Announce(on('g', 'A'))
		}, auction.Doubtful},
		"one finds the payload withheld twice, and the other only once": {func(one, other *Feed) {
			for _, f := range []*Feed{one, other} {
				announce(f)
				withholdAndBack(f)
			}
			announce(other)
			one.Announce(on('g', 'A'))
		}, auction.Withheld},
		"one may have had the payload in a gap, and builds without it": {func(one, other *Feed) {
			one.Joined(blockA, 9)
			one.Announce(on('g', 'A'))
			announce(other)
		}, auction.Doubtful},
		"one has been heard throughout, and has yet to get the payload": {func(one, other *Feed) {
			one.joined = 9
			one.Announce(on('g', 'A'))
			announce(other)
		}, auction.OnChain},
		"both die": {func(one, other *Feed) {
			announce(one)
			one.Connected, other.Connected = false, false
		}, auction.Unknown},
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(name, first), func(t *testing.T) {
				s, _ := joined()
				second := s.Add(New())
				second.Connected = true
				second.Joined(blockA, 9)
				second.OnHeader(blockG)
				c.story(s.feeds[first], s.feeds[1-first])
				require.Equal(t, c.want, s.stanceOn(parent))
			})
		}
	}
}

func TestAWordSaysWhetherItsDoubtIsOfTheBlock(t *testing.T) {
	leaveOut := func(f *Feed) { f.Announce(on('g', 'A')) }
	disagree := func(one, other *Feed) {
		one.OnReorg(named('A'), named('B'), 9, 1)
		other.OnHead(named('A'), 9)
	}
	for name, c := range map[string]struct {
		story              func(one, other *Feed)
		shaken, onlyShaken bool
	}{
		"one sees a reorg":           {disagree, true, true},
		"one leaves the payload out": {func(one, other *Feed) { one.joined, other.joined = 9, 9; leaveOut(one); leaveOut(other) }, false, false},
		"one does so after a gap":    {func(one, _ *Feed) { leaveOut(one) }, true, false},
		"one does both":              {func(one, other *Feed) { leaveOut(one); disagree(one, other) }, true, false},
		"one reports a deeper reorg": {func(one, _ *Feed) {
			one.OnHead(named('C'), 10)
			one.OnReorg(named('C'), named('D'), 10, 2)
		}, true, true},
	} {
		s, one := joined()
		other := s.Add(New())
		other.Connected = true
		other.Joined(blockA, 9)
		other.OnHeader(blockG)
		parent := on('a', 'A')
		s.watch(parent)
		c.story(one, other)
		want := auction.Word{Key: parent.Opening.Key, Stance: auction.Doubtful, Shaken: c.shaken, OnlyShaken: c.onlyShaken}
		require.Equal(t, want, auction.WordOn(s.View().Words, want.Key), name)
	}
}

func TestAHungNodesWrongRootDoesNotOutliveAnothersReorg(t *testing.T) {
	s, hung := joined()
	sound := s.Add(New())
	sound.Connected = true
	sound.Joined(blockA, 9)
	hung.Announce(on('a', 'X'))
	sound.Announce(on('a', 'A'))
	sound.OnReorg(named('A'), named('B'), 9, 1)
	require.Equal(t, auction.Doubtful, s.stanceOn(on('a', 'X')))
}

func TestALoneNodeThatFellBackInAGapHasAbandonedTheParent(t *testing.T) {
	s, f := joined()
	f.Announce(on('a', 'A'))
	f.Joined(blockG, 9)
	require.Equal(t, auction.Orphaned, s.stanceOn(on('a', 'A')))
}

func TestAConnectedNodeVouchesForItsHeadAfterAMissedSlot(t *testing.T) {
	s, f := joined()
	f.Announce(on('g', 'G'))
	next := on('g', 'G')
	next.Opening.Key.Slot = 11
	s.watch(next)
	require.True(t, s.stanceOn(next).IsOnChain())
}

func TestOneNodesSlowLookupsHoldUpNoParentThatAnotherHasPlaced(t *testing.T) {
	s, _ := joined()
	slow := s.Add(New())
	slow.Connected = true
	slow.Joined(blockA, 9)
	slow.Joined(Header{Root: named('D'), Slot: 11, Parent: named('C')}, 11)
	s.watch(on('a', 'A'))
	require.Empty(t, s.View().Unplaced)
}

// The relay cannot tell this from a first node that is slow to see a true reorg.
func TestAStrayBackupCostsNoSlot(t *testing.T) {
	s, sound := joined()
	stray := s.Add(New())
	stray.Connected = true
	stray.Joined(blockA, 9)
	stray.OnReorg(named('A'), named('B'), 9, 1)
	sound.Announce(on('a', 'A'))
	var breach error
	if !s.stanceOn(on('a', 'A')).IsOnChain() {
		breach = errors.New("the sound node's parent is not served")
	}
	knownbug.Expect(t, "C13", breach)
}

// rivals returns a set whose first node has only ever had B, and whose backup has only ever had A.
func rivals() (s *Set, first, backup *Feed) {
	s = new(Set)
	first, backup = s.Add(New()), s.Add(New())
	for f, head := range map[*Feed]Header{first: blockB, backup: blockA} {
		f.Connected = true
		f.Joined(head, 9)
		f.OnHeader(blockG)
	}
	backup.Announce(on('a', 'A'))
	first.Announce(on('b', 'B'))
	return s, first, backup
}

func TestAParentThatOnlyABackupEverHadIsNotServed(t *testing.T) {
	s, first, _ := rivals()
	key := on('a', 'A').Opening.Key
	require.Equal(t, auction.Word{Key: key, Announced: true, Elsewhere: true, Root: named('A')}, auction.WordOn(s.View().Words, key))
	require.Equal(t, auction.OnChain, s.stanceOn(on('b', 'B')), "and the backup costs no slot")

	first.Hung = true
	require.Equal(t, auction.OnChain, s.stanceOn(on('a', 'A')))
}

func TestABackupThatHasLeftTheFirstNodesHeadVouchesForItsOwn(t *testing.T) {
	s, _, backup := rivals()
	backup.OnReorg(named('A'), named('B'), 9, 1)
	backup.OnReorg(named('B'), named('A'), 9, 1)
	require.Equal(t, auction.OnChain, s.stanceOn(on('a', 'A')))
}
