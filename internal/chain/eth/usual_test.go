package eth

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"
)

func usualTransactions(t testing.TB) (all [][]byte) {
	list, large := types.AccessList{{StorageKeys: []common.Hash{{1}, {}}}, {Address: common.Address{2}}}, common.MaxHash.Big()
	for _, data := range []types.TxData{
		&types.LegacyTx{Nonce: 1 << 63, To: &common.Address{}, Data: []byte{5}, R: large},
		&types.AccessListTx{Gas: 127, AccessList: list, Data: make([]byte, 60)},
		&types.DynamicFeeTx{Gas: 128, To: &common.Address{1}, AccessList: list, S: large},
	} {
		encoded, err := types.NewTx(data).MarshalBinary()
		require.NoError(t, err)
		require.True(t, isUsual(encoded))
		all = append(all, encoded)
	}
	return all
}

func requireDecodesIfUsual(t *testing.T, transaction []byte) {
	var decoded types.Transaction
	if isUsual(transaction) && (decoded.UnmarshalBinary(transaction) != nil || decoded.Type() == types.BlobTxType) {
		t.Fatalf("%x was taken for usual", transaction)
	}
}

func TestNoChangedByteOrFieldPassesAsUsualUnlessItDecodes(t *testing.T) {
	others := []any{[]any{}, []any{[]any{}}, []any{[]any{"", []any{}}}, []any{[]any{common.Address{}, []any{"short"}}}}
	for size := range 35 {
		others = append(others, make([]byte, size), bytes.Repeat([]byte{1}, size))
	}
	for kind, valid := range usualTransactions(t) {
		for i := range 256 * len(valid) {
			changed := slices.Clone(valid)
			changed[i/256] = byte(i)
			requireDecodesIfUsual(t, changed)
		}
		requireDecodesIfUsual(t, append(valid, 0))
		var fields []any
		require.NoError(t, rlp.DecodeBytes(valid[min(kind, 1):], &fields))
		for at := range len(fields) + 1 {
			for _, other := range others {
				changed, err := rlp.EncodeToBytes(slices.Concat(fields[:at], []any{other}, fields[min(at+1, len(fields)):]))
				require.NoError(t, err)
				requireDecodesIfUsual(t, slices.Concat(valid[:min(kind, 1)], changed))
			}
		}
	}
}

func FuzzUsualTransactionsDecode(f *testing.F) {
	for _, seed := range append(usualTransactions(f), nil, []byte{0, 0xc0}, []byte{2}) {
		f.Add(seed)
	}
	f.Fuzz(requireDecodesIfUsual)
}
