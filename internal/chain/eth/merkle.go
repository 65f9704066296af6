package eth

import (
	"crypto/sha256"
	"encoding/binary"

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

// merkleizer computes SSZ hash tree roots with vectorised SHA-256. It reuses
// one buffer, so each goroutine needs its own.
type merkleizer struct{ layer []byte }

// root returns the root of a tree of the given depth whose leaves are the
// chunks of data, padded with zeros.
func (m *merkleizer) root(data []byte, depth int) auction.Hash {
	if len(data) == 0 {
		return emptyRoots[depth]
	}
	m.layer = append(m.layer[:0], data...)
	m.layer = append(m.layer, emptyRoots[0][:-len(data)&(chunkSize-1)]...)
	for level := range depth {
		if len(m.layer)%(2*chunkSize) != 0 {
			m.layer = append(m.layer, emptyRoots[level][:]...)
		}
		_ = hashtree.HashByteSlice(m.layer, m.layer) // fails only on an odd number of chunks
		m.layer = m.layer[:len(m.layer)/2]
	}
	return auction.Hash(m.layer)
}

// listRoot is root with the list's length mixed in.
func (m *merkleizer) listRoot(data []byte, depth, length int) auction.Hash {
	var encoded auction.Hash
	binary.LittleEndian.PutUint64(encoded[:], uint64(length))
	return hashPair(m.root(data, depth), encoded)
}

// rootOf hashes one of the library's containers. The library fails only on a
// list over its limit, which decoding has already ruled out.
func rootOf(container interface{ HashTreeRoot() ([32]byte, error) }) auction.Hash {
	root, _ := container.HashTreeRoot()
	return root
}
