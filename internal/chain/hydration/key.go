package hydration

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

// Keys are what rustc-hash's FxHasher gives on 64-bit machines, from its version 2.1.1 on. Anyone can make two collide.

const (
	// signatureBytes is the end of a transaction that its key covers.
	signatureBytes = 67
	withdrawalSize = 44
	keySize        = 8
)

var order = binary.LittleEndian

// Kind is what an item is. Each kind has keys of its own.
type Kind uint8

// The kinds. A blob's item is its piece, an account's is its RLP in the access list, and a block's withdrawals are one item.
const (
	Transaction Kind = iota
	Blob
	Account
	Withdrawals
	kinds
)

// String has ultra sound's words.
func (k Kind) String() string {
	return [kinds]string{"tx hash", "blob commitment", "block access list entry", "withdrawals"}[k]
}

// Key returns what stands for an item once it has been sent.
func (k Kind) Key(item []byte) uint64 {
	var h hasher
	switch k {
	case Transaction:
		h.add(digest(item[max(len(item)-signatureBytes, 0):]))
	case Blob:
		h.add(digest(item[:submission.PointSize]))
	case Withdrawals:
		for w := range slices.Chunk(item[:len(item)-len(item)%withdrawalSize], withdrawalSize) {
			h.add(order.Uint64(w), order.Uint64(w[8:]), digest(w[16:36]), order.Uint64(w[36:]))
		}
	default:
		h.add(digest(item))
	}
	return bits.RotateLeft64(uint64(h), 26)
}

type hasher uint64

func (h *hasher) add(words ...uint64) {
	for _, word := range words {
		*h = (*h + hasher(word)) * 0xf1357aea2e62a9c5
	}
}

// digest folds bytes into one word.
func digest(b []byte) uint64 {
	x, y, n := uint64(0x243f6a8885a308d3), uint64(0x13198a2e03707344), len(b)
	switch {
	case n > 16:
		for rest := b; len(rest) > 16; rest = rest[16:] {
			x, y = y, fold(x^order.Uint64(rest), 0xa4093822299f31d0^order.Uint64(rest[8:]))
		}
		x, y = x^order.Uint64(b[n-16:]), y^order.Uint64(b[n-8:])
	case n >= 8:
		x, y = x^order.Uint64(b), y^order.Uint64(b[n-8:])
	case n >= 4:
		x, y = x^uint64(order.Uint32(b)), y^uint64(order.Uint32(b[n-4:]))
	case n > 0:
		x, y = x^uint64(b[0]), y^(uint64(b[n-1])<<8|uint64(b[n/2]))
	}
	return fold(x, y) ^ uint64(n)
}

func fold(x, y uint64) uint64 {
	high, low := bits.Mul64(x, y)
	return high ^ low
}
