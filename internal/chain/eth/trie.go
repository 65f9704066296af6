package eth

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A block header commits to its transactions with a Merkle Patricia trie keyed
// by position. The keys are dense, so branches use up nearly every key in full,
// and such a leaf hashes the same wherever its transaction stands. This file
// takes those hashes as given, which go-ethereum's trie cannot, so that they
// can be computed in parallel and remembered.

const hashSize = len(auction.Hash{})

// TrieLeaves is the part of the work on the trie that depends on each transaction alone.
// A leaf so short that its parent may hold it whole is left at zero.
func TrieLeaves(transactions [][]byte) []auction.Hash {
	const mostOverhead = 11
	path, leaves := compactPath(nil, leafFlag), make([][]byte, len(transactions))
	room := borrow(submission.Rope(transactions).Size() + mostOverhead*len(transactions))
	defer scratch.Put(room)
	encoded, encoder := *room, rlp.NewEncoderBuffer(nil)
	for i, transaction := range transactions {
		encoder.Reset(nil)
		list := encoder.List()
		encoder.WriteBytes(path)
		encoder.WriteBytes(transaction)
		encoder.ListEnd(list)
		start := len(encoded)
		encoded = encoder.AppendToBytes(encoded)
		leaves[i] = encoded[start:]
	}
	_ = encoder.Flush() // with no writer, it only gives the buffer back
	hashes := keccakAll(leaves)
	for i, transaction := range transactions {
		if len(transaction) < hashSize {
			hashes[i] = auction.Hash{}
		}
	}
	return hashes
}

// TransactionsTrie returns the root of the trie, given its TrieLeaves. It asks for only a few of the transactions.
func TransactionsTrie(leafHashes []auction.Hash, transaction func(position int) []byte) auction.Hash {
	entries := make([]trieEntry, len(leafHashes))
	for i := range entries {
		entries[i] = trieEntry{triePath(i), i, &leafHashes[i]}
	}
	slices.SortFunc(entries, func(a, b trieEntry) int { return bytes.Compare(a.path, b.path) })
	return auction.Hash(crypto.Keccak256Hash(trieValues(transaction).node(entries, 0)))
}

type trieEntry struct {
	path     []byte // one nibble to a byte
	position int
	leafHash *auction.Hash
}

// trieValues gives the transaction at a position.
type trieValues func(position int) []byte

func triePath(position int) []byte {
	path := make([]byte, 0, 8)
	for _, b := range rlp.AppendUint64(make([]byte, 0, 9), uint64(position)) {
		path = append(path, b>>4, b&0xf)
	}
	return path
}

// node encodes the node above entries, which are sorted and share their first depth nibbles.
func (v trieValues) node(entries []trieEntry, depth int) rlp.RawValue {
	if len(entries) == 0 {
		return rlp.EmptyString
	}
	first, last := entries[0], entries[len(entries)-1]
	if len(entries) == 1 {
		return encodeRLP([][]byte{compactPath(first.path[depth:], leafFlag), v(first.position)})
	}
	fork := depth
	for first.path[fork] == last.path[fork] { // no key is the start of another
		fork++
	}
	if fork > depth {
		return encodeRLP([]any{compactPath(first.path[depth:fork], extensionFlag), v.reference(entries, fork)})
	}
	branch := make([]rlp.RawValue, 16+1) // the last item is a value, and stays empty
	for nibble := range branch {
		count := 0
		for count < len(entries) && int(entries[count].path[depth]) == nibble {
			count++
		}
		branch[nibble], entries = v.reference(entries[:count], depth+1), entries[count:]
	}
	return encodeRLP(branch)
}

// reference is how a parent names a node: by its hash, or in full if that is shorter.
func (v trieValues) reference(entries []trieEntry, depth int) rlp.RawValue {
	if len(entries) == 1 && len(entries[0].path) == depth && *entries[0].leafHash != (auction.Hash{}) {
		return encodeRLP(entries[0].leafHash)
	}
	node := v.node(entries, depth)
	if len(node) < hashSize {
		return node
	}
	return encodeRLP(crypto.Keccak256(node))
}

const (
	extensionFlag = 0x00
	oddFlag       = 0x10
	leafFlag      = 0x20
)

// compactPath packs nibbles in the Yellow Paper's hex-prefix encoding.
func compactPath(nibbles []byte, flag byte) []byte {
	if len(nibbles)%2 == 1 {
		flag, nibbles = flag|oddFlag|nibbles[0], nibbles[1:]
	}
	packed := []byte{flag}
	for pair := range slices.Chunk(nibbles, 2) {
		packed = append(packed, pair[0]<<4|pair[1])
	}
	return packed
}

func encodeRLP(value any) rlp.RawValue {
	encoded, _ := rlp.EncodeToBytes(value) // fails only on types that RLP has no form for
	return encoded
}
