package eth

import (
	"bytes"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestAHeadStartHashesJustTheRunsThatItIsRememberedBy(t *testing.T) {
	v := NewValidator(&Network{})
	var runs payload.Payload
	var list []byte
	h := v.HeadStart(7)
	for i := range byte(10) {
		runs = append(runs, payload.NewPiece(bytes.Repeat([]byte{i}, payload.RunBytes)))
		list = append(list, runs[i].Data...)
		h.Run(runs[i])
	}
	h.Finish()
	for range 4 {
		h.Run(runs[0])
	}
	time.Sleep(time.Millisecond)
	hashed, begun := v.lists.get(runs.RootOfNames())
	require.True(t, begun)
	require.Equal(t, auction.Hash(crypto.Keccak256Hash(list)), hashed())
}

func TestAHeadStartExaminesTransactionsAmongOtherPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoded, err := types.NewTx(&types.LegacyTx{GasPrice: big.NewInt(1), Data: make([]byte, batchBytes)}).MarshalBinary()
		require.NoError(t, err)
		v, transaction, other := NewValidator(&Network{SlotsPerEpoch: 32}), payload.NewPiece(encoded), payload.NewPiece([]byte("a frame"))
		h := v.HeadStart(7)
		h.Transaction(other)
		h.Transaction(transaction)
		synctest.Wait()
		facts, _ := v.transactions.known.get(transaction.Name)
		require.Equal(t, TrieLeaves([][]byte{encoded})[0], facts.trieLeaf)
		_, known := v.transactions.known.get(other.Name)
		require.False(t, known)
	})
}
