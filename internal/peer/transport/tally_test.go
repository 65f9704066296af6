package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATallyTakesNeitherALatePacketNorACutForLoss(t *testing.T) {
	var tally Tally
	var highest uint64
	for _, counter := range []uint64{1, 3, 2, 4, 500, 503} {
		tally.add(counter - highest)
		highest = max(highest, counter)
	}
	require.Equal(t, Tally{Due: 8, Arrived: 6}, tally)
}
