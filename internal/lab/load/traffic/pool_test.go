package traffic

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBuildersDrawOnAFinitePool(t *testing.T) {
	s := Kestrel()
	s.Builders, s.BigBuilders, s.BurstRate, s.SharedBytes, s.SharedTxBytes, s.Pool.Blocks = 2, 2, 1000, 500_000, 500, 3
	var last [2][]Tx
	used := [2]map[Tx]bool{{}, {}}
	for _, bid := range generate(t, s, 1, 1) {
		places := map[Tx]int{}
		for place, tx := range bid.Txs {
			places[tx], used[bid.Builder][tx] = place, true
		}
		require.Len(t, places, 1000, "no transaction is in a block twice")
		require.InEpsilon(t, s.SharedBytes, bid.Size().TxBytes, 0.1)
		if before := last[bid.Builder]; before != nil {
			stayed, unmoved := 0, []int{} // the ends of the longest runs that kept their order
			for _, tx := range before {
				if place, stays := places[tx]; stays {
					stayed++
					i, _ := slices.BinarySearch(unmoved, place)
					unmoved = slices.Replace(unmoved, i, min(i+1, len(unmoved)), place)
				}
			}
			require.InDelta(t, 940, stayed, 40)
			require.InDelta(t, 18, stayed-len(unmoved), 2)
		}
		last[bid.Builder] = bid.Txs
	}
	shared := 0
	for tx := range used[0] {
		if used[1][tx] {
			shared++
		}
	}
	assert.InEpsilon(t, 3000+300*8.5, len(used[0]), 0.15)
	assert.InDelta(t, 0.7, float64(shared)/float64(len(used[0])), 0.07)
}
