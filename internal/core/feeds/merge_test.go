package feeds

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestEveryNodeHasASayWhateverItsPlaceInTheConfig(t *testing.T) {
	parent := on('a', 'A')
	announce := func(f *Feed) { f.Announce(parent) }
	reorg := func(f *Feed) { f.OnReorg(named('A'), named('B'), 9, 1) }
	for name, c := range map[string]struct {
		story func(one, other *Feed)
		want  auction.Stance
	}{
		"one hangs as the other sees a reorg": {func(one, other *Feed) { announce(one); announce(other); reorg(other) }, auction.Orphaned},
		"one announces the slot and dies":     {func(one, other *Feed) { announce(one); one.Connected = false; reorg(other) }, auction.Orphaned},
		"one is late with the old parent":     {func(one, other *Feed) { reorg(other); announce(one) }, auction.Orphaned},
		"one hangs on a newer head": {func(one, other *Feed) {
			announce(one)
			other.OnReorg(named('A'), named('G'), 8, 1)
		}, auction.Doubtful},
		"one hangs, and the other sees a reorg and dies": {func(one, other *Feed) {
			announce(one)
			reorg(other)
			other.Connected = false
		}, auction.Orphaned},
		"one strays and dies, and the other goes on": {func(one, other *Feed) {
			reorg(one)
			one.Connected = false
			announce(other)
		}, auction.OnChain},
		"one comes back a block behind": {func(one, other *Feed) { announce(one); announce(other); one.Joined(blockG, 9) }, auction.OnChain},
		"one hangs as the other finds the payload withheld": {func(one, other *Feed) {
			announce(one)
			announce(other)
			other.Announce(on('g', 'A'))
		}, auction.Withheld},
		"one has yet to get the payload": {func(one, other *Feed) { one.Announce(on('g', 'A')); announce(other) }, auction.OnChain},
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
