package submission

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"
)

func FuzzAnAccountIsFoundWhereverTheRunsCutIt(f *testing.F) {
	for before := range 70 {
		f.Add(uint16(accessListRun-before), uint16(before*before*9))
	}
	f.Fuzz(func(t *testing.T, before, own uint16) {
		account := func(address [20]byte, size uint16) rlp.RawValue {
			encoded, _ := rlp.EncodeToBytes([]any{address, bytes.Repeat([]byte{0xd5}, int(size))})
			return encoded
		}
		wanted := account([20]byte{2}, own)
		list, _ := rlp.EncodeToBytes([]rlp.RawValue{account([20]byte{1}, before), wanted, account([20]byte{3}, 0)})
		in := func(list []byte) *Body { return &Body{AccessList: slices.Collect(slices.Chunk(list, accessListRun))} }
		require.Equal(t, [][]byte{wanted}, slices.Collect(in(list).Accounts([20]byte{2})))
		require.Empty(t, slices.Collect(in(list).Accounts([20]byte{4})))
		require.Empty(t, slices.Collect(in(list[:before]).Accounts([20]byte{3})))
	})
}
