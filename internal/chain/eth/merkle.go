package eth

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	hashtree "github.com/pk910/hashtree-bindings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Depths of SSZ Merkle trees, which follow from the limits of their lists.
const (
	transactionDepth  = 25 // 2^30 bytes in chunks of 32
	transactionsDepth = 20
	withdrawalsDepth  = 4
)

const chunkSize = 32

// emptyRoots[d] is the root of a tree of depth d that holds only zeros.
var emptyRoots = func() (roots [transactionDepth + 1]auction.Hash) {
	for depth := 1; depth < len(roots); depth++ {
		roots[depth] = hashPair(roots[depth-1], roots[depth-1])
	}
	return roots
}()

func hashPair(left, right auction.Hash) auction.Hash {
	var pair [2 * chunkSize]byte
	copy(pair[:], left[:])
	copy(pair[chunkSize:], right[:])
	return sha256.Sum256(pair[:])
}

// merkleRoots returns, end to end, the root of a tree of the given depth for each of the
// lists. A tree's leaves are its list's chunks, padded with zeros. The trees are hashed
// level by level together, since vectorised SHA-256 is slow for one pair at a time.
func merkleRoots(lists [][]byte, depth int) []byte {
	widths, size := make([]int, len(lists)), 0 // in bytes
	for i, list := range lists {
		widths[i] = max((len(list)+chunkSize-1)/chunkSize, 1) * chunkSize
		size += widths[i] + chunkSize
	}
	room := borrow(2 * size)
	defer scratch.Put(room)
	layer, pairs := (*room)[:0], (*room)[size:size]
	for i, list := range lists {
		layer = append(append(layer, list...), emptyRoots[0][:widths[i]-len(list)]...)
	}
	for level := range depth {
		rest := layer
		pairs = pairs[:0]
		for i, width := range widths {
			odd := width % (2 * chunkSize)
			pairs = append(append(pairs, rest[:width]...), emptyRoots[level][:odd]...)
			rest, widths[i] = rest[width:], (width+odd)/2
		}
		layer = hashPairs(layer, pairs)
	}
	return bytes.Clone(layer)
}

// scratch keeps hashing from making several bytes of garbage for each that it reads.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns an empty buffer from scratch, with room for size bytes.
func borrow(size int) *[]byte {
	room := scratch.Get().(*[]byte)
	*room = slices.Grow((*room)[:0], size)
	return room
}

// listRoots is merkleRoots with each list's number of items mixed in.
func listRoots(lists [][]byte, depth, itemSize int) []byte {
	roots := merkleRoots(lists, depth)
	pairs := make([]byte, 2*len(roots))
	for i, list := range lists {
		pair := pairs[2*chunkSize*i:]
		copy(pair, roots[chunkSize*i:][:chunkSize])
		binary.LittleEndian.PutUint64(pair[chunkSize:], uint64(len(list)/itemSize))
	}
	return hashPairs(roots, pairs)
}

// rootOfRoots is the root of a list whose items have the given roots.
func rootOfRoots(roots []byte, depth int) auction.Hash {
	return auction.Hash(listRoots([][]byte{roots}, depth, chunkSize))
}

// hashPairs reuses dst, which must have room.
func hashPairs(dst, pairs []byte) []byte {
	dst = dst[:len(pairs)/2]
	_ = hashtree.HashByteSlice(dst, pairs) // fails only on an odd number of chunks
	return dst
}

// rootOf hashes one of the library's containers. The library fails only on a
// list over its limit, which decoding has already ruled out.
func rootOf(container any) auction.Hash {
	root, _ := ssz.HashTreeRoot(container)
	return root
}
