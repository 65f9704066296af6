package frametx

import (
	"crypto/sha3"
	"encoding/binary"
	"slices"

	"github.com/holiman/uint256"
)

// EIP-8526 hashes SSZ with SHAKE256, in chunks of 40 bytes. No Go library does.

const chunkSize = 40

type chunk [chunkSize]byte

func pair(left, right chunk) chunk {
	var both [2 * chunkSize]byte
	copy(both[:], left[:])
	copy(both[chunkSize:], right[:])
	return chunk(sha3.SumSHAKE256(both[:], chunkSize))
}

func padded(b []byte) (c chunk) {
	copy(c[:], b)
	return c
}

func small(n uint64) (c chunk) {
	binary.LittleEndian.PutUint64(c[:], n)
	return c
}

func wide(n *uint256.Int) (c chunk) {
	for i, word := range n {
		binary.LittleEndian.PutUint64(c[8*i:], word)
	}
	return c
}

// subtree overwrites some chunks, and returns their root in a tree of a width.
func subtree(row []chunk, width int) chunk {
	for empty := (chunk{}); width > 1; width, empty = width/2, pair(empty, empty) {
		parents := row[:0]
		for children := range slices.Chunk(row, 2) {
			right := empty
			if len(children) == 2 {
				right = children[1]
			}
			parents = append(parents, pair(children[0], right))
		}
		row = parents
	}
	return row[0]
}

// progressive is EIP-7916's tree, whose subtrees grow fourfold.
func progressive(chunks []chunk, width int) chunk {
	if len(chunks) == 0 {
		return chunk{}
	}
	first := min(width, len(chunks))
	return pair(subtree(chunks[:first], width), progressive(chunks[first:], 4*width))
}

func list(items []chunk) chunk { return pair(progressive(items, 1), small(uint64(len(items)))) }

func byteList(data []byte) chunk {
	chunks := make([]chunk, 0, len(data)/chunkSize+1)
	for part := range slices.Chunk(data, chunkSize) {
		chunks = append(chunks, padded(part))
	}
	return pair(progressive(chunks, 1), small(uint64(len(data))))
}

// container is a progressive one whose fields are all active.
func container(fields ...chunk) chunk { return pair(progressive(fields, 1), small(1<<len(fields)-1)) }

// firstOption is a compatible union with the selector 1.
func firstOption(root chunk) chunk { return pair(root, small(1)) }
