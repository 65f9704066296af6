package history

import (
	"crypto/sha256"

	"github.com/attestantio/go-eth2-client/spec/deneb"
)

// ContentOf identifies what a block hash does not cover: the blobs and their
// proofs, in order. It is the same for a bid, a payload and a published block.
func ContentOf(blobs []deneb.Blob, proofs []deneb.KZGProof) (content Hash) {
	hash := sha256.New()
	for i := range blobs {
		hash.Write(blobs[i][:])
	}
	for i := range proofs {
		hash.Write(proofs[i][:])
	}
	hash.Sum(content[:0])
	return content
}
