package auction_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestEachSlotStartsWhereTheLastEnds(t *testing.T) {
	c := auction.Cadence{First: 12 * time.Second, Later: []auction.Retiming{{From: 2, Length: 10 * time.Second}, {From: 4, Length: 6 * time.Second}}}
	var start time.Duration
	for i, seconds := range []int{12, 12, 10, 10, 6, 6} {
		slot, length := auction.Slot(i), time.Duration(seconds)*time.Second
		require.Equal(t, []time.Duration{start, length}, []time.Duration{c.Start(slot), c.LengthOf(slot)})
		require.Equal(t, []auction.Slot{slot, slot}, []auction.Slot{c.SlotAt(start), c.SlotAt(start + length - 1)})
		start += length
	}
	require.Zero(t, c.SlotAt(-time.Hour))
	require.Greater(t, c.Start(math.MaxUint64), 50*365*24*time.Hour)
	require.Equal(t, 6*time.Second, c.Shortest())
}
