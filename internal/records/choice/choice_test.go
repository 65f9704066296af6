package choice

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// copies are three voters' states, of which any two are a quorum.
type copies [3]State

func (c *copies) write(s State, skipped int) State {
	held := s
	for i := range c {
		if i != skipped {
			c[i] = c[i].Merge(s)
			held = held.Merge(c[i])
		}
	}
	return Decode(s.Next(held).Append(nil))
}

func TestEveryOrderOfTwoRivalsWritesEndsWithOneValue(t *testing.T) {
	winners := map[string]int{}
	var explore func(c copies, writers [2]State, writes int)
	explore = func(c copies, writers [2]State, writes int) {
		if writes > 9 { // rivals that keep in step never finish
			return
		}
		if writers[0].IsChosen() && writers[1].IsChosen() {
			winners[string(writers[0].Value)+string(writers[1].Value)]++
		}
		for who, s := range writers {
			for skipped := 0; skipped < len(c) && !s.IsChosen(); skipped++ {
				c, writers := c, writers
				writers[who] = c.write(s, skipped)
				explore(c, writers, writes+1)
			}
		}
	}
	for _, at := range []int64{1, 2, 3} {
		explore(copies{}, [2]State{Offer([]byte("a"), 2).Begin(), Offer([]byte("z"), at).Begin()}, 0)
	}
	require.Zero(t, winners["az"]+winners["za"])
	require.NotZero(t, winners["aa"]*winners["zz"])
}

func TestLaterRivalsNeitherWinNorStallAnOfferThatAQuorumHas(t *testing.T) {
	for seed := range uint64(200) {
		dice, c := rand.New(rand.NewPCG(seed, 0)), new(copies)
		first := c.write(Offer([]byte("first"), 1).Begin(), dice.IntN(3))
		for writes := 1; !first.IsChosen(); writes++ {
			require.Less(t, writes, 4)
			for range 20 {
				rival := Offer([]byte{byte(dice.Uint32())}, 2).Begin()
				for range 1 + dice.IntN(2) {
					rival = c.write(rival, dice.IntN(3))
				}
			}
			first = c.write(first, dice.IntN(3))
		}
		require.Equal(t, "first", string(first.Value))
	}
}
