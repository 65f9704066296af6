package ethtest_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

func names(first, count int) (list []uint64) {
	for i := range count {
		list = append(list, uint64(first+i))
	}
	return list
}

func TestAccessListsAreWellFormedAndOfTheSizeAskedFor(t *testing.T) {
	for _, c := range []struct{ size, transactions int }{{30_000, 220}, {100_000, 1}, {137_000, 305}, {500_000, 250}, {2_000_000, 2000}} {
		encoded := ethtest.AccessList(c.size, slices.Values(names(0, c.transactions)))
		var list bal.BlockAccessList
		require.NoError(t, rlp.DecodeBytes(encoded, &list))
		require.NoError(t, list.Validate(1<<40, c.transactions))
		require.InEpsilon(t, c.size, len(encoded), 0.1)
	}
}

func TestANewTransactionShiftsTheIndicesOfOthers(t *testing.T) {
	nonces := func(transactions []uint64) map[[20]byte]uint32 {
		var list bal.BlockAccessList
		require.NoError(t, rlp.DecodeBytes(ethtest.AccessList(100_000, slices.Values(transactions)), &list))
		indices := map[[20]byte]uint32{}
		for _, account := range list {
			for _, change := range account.NonceChanges {
				indices[account.Address] = change.BlockAccessIndex
			}
		}
		return indices
	}
	before, kept, shifted := nonces(names(0, 250)), 0, 0
	for sender, index := range nonces(names(15, 250)) {
		if old, ok := before[sender]; ok {
			if kept++; old != index {
				shifted++
			}
		}
	}
	require.Equal(t, 235, kept)
	require.Greater(t, shifted, kept/2)
}

func BenchmarkAccessList(b *testing.B) {
	for _, size := range []int{30_000, 900_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			transactions := slices.Values(names(0, size/450))
			for b.Loop() {
				ethtest.AccessList(size, transactions)
			}
		})
	}
}

// Figures from different releases compare only while the workload's bytes stay the same.
func TestAccessListsKeepTheirBytes(t *testing.T) {
	all := sha256.New()
	for _, size := range []int{0, 3000, 30_000, 900_000} {
		all.Write(ethtest.AccessList(size, slices.Values(names(size, 1+size/450))))
	}
	require.Equal(t, "d8e0736413dfadde", fmt.Sprintf("%x", all.Sum(nil)[:8]))
}
