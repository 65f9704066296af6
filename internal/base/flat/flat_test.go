package flat

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableAgreesWithAMapThoughItsHashesCrowdAcrossItsEnd(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, kinds := range []uint64{1, 3, 40} {
		var table Table[int]
		want := map[uint64]int{}
		for step := 1; step < 20_000; step++ {
			hash := (dice.Uint64N(kinds)<<20 + dice.Uint64N(16) - 8) % (1 << 63)
			table.Prefetch([]uint64{hash})
			require.Equal(t, want[hash], table.Get(hash))
			if dice.IntN(3) == 0 {
				table.Delete(hash)
				delete(want, hash)
			} else {
				table.Set(hash, step)
				want[hash] = step
			}
			require.Equal(t, len(want), table.Len())
		}
		require.ElementsMatch(t, slices.Collect(maps.Values(want)), slices.Collect(table.Values()))
	}
}
