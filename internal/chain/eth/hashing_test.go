package eth

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/pk910/dynamic-ssz/hasher"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

type derivable []payload.Piece

func (l derivable) Len() int                           { return len(l) }
func (l derivable) EncodeIndex(i int, w *bytes.Buffer) { w.Write(l[i].Data) }

func TestTrieAgreesWithGoEthereum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	// Values on both sides of 32 bytes, below which a node is embedded in its parent.
	for _, longest := range []uint64{3, 70} {
		transactions, encoded := make([]payload.Piece, payload.MaxPieces), make([][]byte, payload.MaxPieces)
		for i := range transactions {
			transactions[i].Data = make([]byte, 1+random.Uint64()%longest)
			_, _ = random.Read(transactions[i].Data)
			encoded[i] = transactions[i].Data
		}
		leaves := TrieLeaves(encoded)
		// The shape changes where keys gain a nibble or a byte.
		counts := []int{511, 512, 513, 4095, 4096, 4097, payload.MaxPieces}
		for count := range 300 {
			counts = append(counts, count)
		}
		for _, count := range counts {
			want := types.DeriveSha(derivable(transactions[:count]), trie.NewStackTrie(nil))
			require.Equal(t, auction.Hash(want), TransactionsTrie(leaves[:count], func(i int) []byte { return encoded[i] }), "%d transactions", count)
		}
	}
}

func TestListRootsAgreeWithFastSSZ(t *testing.T) {
	data := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var lists [][]byte
	for _, size := range []int{len(data), 0, 1, 31, 32, 33, 64, 65, 96, 1000, 1024, 1025, 70_000} {
		lists = append(lists, data[:size])
	}
	roots := listRoots(lists, transactionDepth, 1)
	for i, list := range lists {
		size := len(list)
		theirs := hasher.NewHasher()
		theirs.AppendBytes32(data[:size])
		theirs.MerkleizeWithMixin(0, uint64(size), 1<<transactionDepth)
		want, err := theirs.HashRoot()
		require.NoError(t, err)
		require.Equal(t, want[:], roots[i*chunkSize:][:chunkSize], "%d bytes", size)
	}
}

func TestKeccakAgreesWithGoEthereum(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	messages := [][]byte{make([]byte, 100_000)}
	for _, size := range rand.New(source).Perm(4 * keccakRate) {
		messages = append(messages, make([]byte, size))
	}
	for _, message := range messages {
		_, _ = source.Read(message)
	}
	for _, count := range []int{0, 1, 3, 4, 5, len(messages)} {
		for i, hash := range keccakAll(messages[:count]) {
			require.Equal(t, auction.Hash(crypto.Keccak256Hash(messages[i])), hash, "%d bytes", len(messages[i]))
		}
	}
}
