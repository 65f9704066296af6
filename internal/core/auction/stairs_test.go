package auction

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStairsEndJustWhatOneOfThemWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var stairs Stairs
		var ended [8][8]bool
		for range random.IntN(10) {
			sequence, spares := random.Uint64N(8), random.Uint64N(8)
			stairs = stairs.With(Stair{sequence, Wei(spares)})
			for s := uint64(1); s < sequence; s++ {
				for wei := spares + 1; wei < 8; wei++ {
					ended[s][wei] = true
				}
			}
		}
		for s, row := range ended {
			for wei, want := range row {
				require.Equal(t, want, stairs.End(&Bid{Sequence: uint64(s), Rank: Rank{Value: Wei(uint64(wei))}}))
			}
		}
		for i := 1; i < len(stairs); i++ {
			require.False(t, stairs[i].implies(stairs[i-1]) || stairs[i-1].implies(stairs[i]))
		}
	}
}
