package eth

import (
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
		encoder.WriteBytes(trieValue(transaction))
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
	entries, paths := make([]trieEntry, len(leafHashes)), make([]byte, 0, 6*len(leafHashes))
	// Keys sort as positions do, except that RLP puts 0 after 127.
	zeroAt := min(len(entries), int(rlp.EmptyString[0])) - 1
	for i := range entries {
		position, start := i, len(paths)
		if i <= zeroAt {
			position = (i + 1) % (zeroAt + 1)
		}
		paths = appendPath(paths, position)
		entries[i] = trieEntry{paths[start:], position}
	}
	return auction.Hash(crypto.Keccak256Hash(trieValues{leafHashes, transaction}.node(entries, 0)))
}

type trieEntry struct {
	path     []byte // one nibble to a byte
	position int
}

// trieValues gives what is at a position.
type trieValues struct {
	leafHashes  []auction.Hash
	transaction func(position int) []byte
}

func appendPath(path []byte, position int) []byte {
	for _, b := range rlp.AppendUint64(make([]byte, 0, 9), uint64(position)) {
		path = append(path, b>>4, b&0xf)
	}
	return path
}

// node encodes the node above entries, which are sorted and share their first depth nibbles.
func (v trieValues) node(entries []trieEntry, depth int) []byte {
	if len(entries) == 0 {
		return rlp.EmptyString
	}
	node := rlp.NewEncoderBuffer(nil)
	defer func() { _ = node.Flush() }() // with no writer, it only gives the buffer back
	first, last, fork, list := entries[0], entries[len(entries)-1], depth, node.List()
	for len(entries) > 1 && first.path[fork] == last.path[fork] { // no key is the start of another
		fork++
	}
	switch {
	case len(entries) == 1:
		node.WriteBytes(compactPath(first.path[depth:], leafFlag))
		node.WriteBytes(trieValue(v.transaction(first.position)))
	case fork > depth:
		node.WriteBytes(compactPath(first.path[depth:fork], extensionFlag))
		v.refer(node, entries, fork)
	default:
		for nibble := range byte(16 + 1) { // the last item is a value, and stays empty
			count := 0
			for count < len(entries) && entries[count].path[depth] == nibble {
				count++
			}
			v.refer(node, entries[:count], depth+1)
			entries = entries[count:]
		}
	}
	node.ListEnd(list)
	return node.ToBytes()
}

// refer has a parent name a node: by its hash, or in full if that is shorter.
func (v trieValues) refer(parent rlp.EncoderBuffer, entries []trieEntry, depth int) {
	if len(entries) == 1 && len(entries[0].path) == depth && v.leafHashes[entries[0].position] != (auction.Hash{}) {
		parent.WriteBytes(v.leafHashes[entries[0].position][:])
	} else if node := v.node(entries, depth); len(node) < hashSize {
		_, _ = parent.Write(node) // never fails
	} else {
		parent.WriteBytes(crypto.Keccak256(node))
	}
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
