package frametx_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
)

func sample(proofSize int) []byte {
	return ethtest.FrameTransaction(1, proofSize, eth.Address{9}, common.Hash{1}, common.Hash{1, 2}).Data
}

func encode(t *testing.T, tx *frametx.Transaction) []byte {
	t.Helper()
	encoded, err := rlp.EncodeToBytes(tx)
	require.NoError(t, err)
	return append([]byte{frametx.Type}, encoded...)
}

// EIP-8141's reference functions gave these roots for the samples.
func TestTheTrieHoldsTheRoot(t *testing.T) {
	for proofSize, root := range map[int]string{
		0:    "2a904f7b6ba1869fefc0b50921d51bcf41d90da007d7326ac08a9ff41201b3a6a230aee79be4ba9e",
		6772: "229cfe6e804368278838d9f77ba01aa3029be919db863777167d0fbea8cd94becbc78a6057374d31",
	} {
		tx, err := frametx.Decode(sample(proofSize))
		require.NoError(t, err)
		require.Equal(t, "06"+root, hex.EncodeToString(tx.TrieValue()))
	}
}

func TestATransactionWithNoRootIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*frametx.Transaction){
		"0 frames":  func(tx *frametx.Transaction) { tx.Frames = nil },
		"66 frames": func(tx *frametx.Transaction) { tx.Frames = slices.Repeat(tx.Frames, 33) },
		"128 bits":  func(tx *frametx.Transaction) { tx.Fees.Tip.Lsh(tx.Fees.Tip, 127) },
		"a claim":   func(tx *frametx.Transaction) { tx.Frames[0].Data = tx.Frames[0].Data[:73] },
	} {
		tx, err := frametx.Decode(sample(0))
		require.NoError(t, err)
		spoil(tx)
		_, err = frametx.Decode(encode(t, tx))
		require.ErrorContains(t, err, want)
	}
}

// A block's hash covers only the root, so no two encodings may decode alike.
func FuzzDecode(f *testing.F) {
	f.Add(sample(0))
	f.Add(sample(300))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if tx, err := frametx.Decode(encoded); err == nil {
			require.Len(t, tx.TrieValue(), 41)
			require.Equal(t, encoded, encode(t, tx))
		}
	})
}

func BenchmarkTrieValue(b *testing.B) {
	encoded := sample(6772)
	for b.Loop() {
		tx, _ := frametx.Decode(encoded)
		tx.TrieValue()
	}
}
