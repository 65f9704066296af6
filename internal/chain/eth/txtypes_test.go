package eth_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// go-ethereum's trie gives the block its hash.
func TestABlockMayHaveFrameTransactions(t *testing.T) {
	for _, count := range []int{1, 20, 200} {
		f := newFixture(eth.Izar, 5000, 1)
		for i := range count {
			f.body.Transactions = slices.Insert(f.body.Transactions, i*7%len(f.body.Transactions), ethtest.FrameTransaction(uint64(i), i*37, eth.Address{9}))
		}
		var carrier types.Transaction
		require.NoError(t, carrier.UnmarshalBinary(f.body.Blobs[0].Transaction.Data))
		f.body.Blobs[0].Transaction = ethtest.FrameTransaction(1, 65, eth.Address{}, carrier.BlobHashes()...)
		s := f.submit()
		for range 2 { // the second time from memory
			_, err := f.validate(s)
			require.NoError(t, err)
		}
		_, err := avoiding(eth.Address{9}).CheckAddresses(f.fork, s.Payload)
		require.ErrorContains(t, err, "is a party to transaction")

		f.body.Transactions = append(f.body.Transactions, f.body.Blobs[0].Transaction)
		_, err = f.validate(f.submit())
		requireRefusal(t, err, auction.BadPayload, "blob")
	}
}

func TestATransactionOfAnotherTypeIsRefusedByName(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	f.body.Transactions[1] = ethtest.FrameTransaction(1, 65, eth.Address{})
	for range 2 {
		_, err := f.validate(f.submit())
		requireRefusal(t, err, auction.BadPayload, "type 0x06, which no chain in gloas takes")
	}
	require.Nil(t, f.validator.UnknownTypeAt(100))

	f.body.Transactions[1] = payload.NewPiece(append([]byte{7}, f.body.Transactions[1].Data[1:]...))
	_, err := f.validate(f.submit())
	requireRefusal(t, err, auction.BadPayload, "transaction 1 has the type 0x07")
	require.Equal(t, &eth.UnknownType{Type: 7, Slot: 100, Builder: ethtest.Builder(0).Public().String()}, f.validator.UnknownTypeAt(132))
	require.Nil(t, f.validator.UnknownTypeAt(133))
}
