package register

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestRepeatsFromOneRegionDoNotMakeAMajority(t *testing.T) {
	rs := Receipts{}.Add(Receipt{Region: 0, Everywhere: 3}).Add(Receipt{Region: 0, Everywhere: 1}).Add(Receipt{Region: 1, Everywhere: 2})
	_, stored := rs.Stored(3)
	assert.False(t, stored)
	assert.True(t, rs.Has(1))
	assert.False(t, rs.Has(2))
}

func TestVisibleAtIsTheSameInAnyOrder(t *testing.T) {
	receipts := []Receipt{{Region: 0, Everywhere: 9}, {Region: 0, Everywhere: 2}, {Region: 1, Everywhere: 5}, {Region: 2, Everywhere: 5}, {Region: 3, Everywhere: 7}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var rs Receipts
		for _, i := range random.Perm(2 * len(receipts)) {
			rs = rs.Add(receipts[i/2])
		}
		visibleAt, stored := rs.Stored(3)
		require.True(t, stored)
		require.Equal(t, time.Duration(5), visibleAt)
		require.Len(t, rs, 4)
	}
}

// A set that has been put in a message is shared with its readers.
func TestAddLeavesTheOldSetAlone(t *testing.T) {
	old := append(make(Receipts, 0, roster.MaxRegions), Receipt{Region: 1, Everywhere: 5})
	old.Add(Receipt{Region: 0, Everywhere: 1})
	assert.Equal(t, Receipts{{Region: 1, Everywhere: 5}}, old)
}
