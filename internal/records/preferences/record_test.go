package preferences

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestRecordsMergeAlikeInAnyOrder(t *testing.T) {
	records := [][]byte{newRecord(paymentCap, 5, auction.PublicKey{0}, [20]byte{}, 999)}
	for proposer := range byte(maxEntries + 3) {
		for _, limit := range []uint64{1, 256, 255} {
			records = append(records, newRecord(paymentCap, 5+ring, auction.PublicKey{proposer}, [20]byte{}, limit))
		}
	}
	var first []byte
	for seed := range uint64(50) {
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(records))
		halves := [2][]byte{records[order[0]], records[order[1]]}
		for n, i := range order {
			halves[n%2] = merge(halves[n%2], records[i])
		}
		merged := merge(halves[0], halves[1])
		if first == nil {
			first = merged
		}
		require.Equal(t, first, merged)
	}

	require.Len(t, entriesOf(first), maxEntries)
	_, limit, _ := find(first, 5+ring, auction.PublicKey{0})
	require.EqualValues(t, 256, limit)
	_, _, found := find(first, 5, auction.PublicKey{0})
	require.False(t, found, "its place has gone to a later slot")
}
