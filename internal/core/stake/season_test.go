package stake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestARelaySleepsUntilTheSeasonAndNoLonger(t *testing.T) {
	const slot = 12 * time.Second
	turns := stake.NewTurns(0, slot)
	inSeason := func(into time.Duration) bool { return turns.InSeason(-into) || turns.InSeason(slot-into) }
	for into := time.Duration(0); into < slot; into += 10 * time.Millisecond {
		rest := turns.UntilSeason(into)
		require.True(t, inSeason(into+rest))
		require.Equal(t, inSeason(into), rest == 0)
		require.True(t, rest == 0 || !inSeason(into+rest-1))
	}
}
