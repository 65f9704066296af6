package submission

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

// recentBlobs is more than the largest block has, and 13 MB.
const recentBlobs = 96

// RecentBlobs remembers the latest blobs' pieces. Most of a body is blobs that the last body had too,
// and comparing one takes a twentieth of the time of hashing it, and no memory. A nil one remembers nothing.
type RecentBlobs struct {
	mu     sync.Mutex
	pieces [recentBlobs]payload.Piece
	next   int
}

// Piece returns a blob's piece, which does not point into the arguments.
func (r *RecentBlobs) Piece(commitment, proofs, blob []byte) payload.Piece {
	if r == nil {
		return payload.NewPiece(slices.Concat(commitment, proofs, blob))
	}
	known, place := r.find(commitment)
	if b := BlobPiece(known.Data); b != nil && bytes.Equal(b.Proofs(), proofs) && bytes.Equal(b.Blob(), blob) {
		return known
	}
	piece := payload.NewPiece(slices.Concat(commitment, proofs, blob))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pieces[place] = piece
	return piece
}

// find returns the piece with a commitment and its place, or else the place for a new one.
func (r *RecentBlobs) find(commitment []byte) (known payload.Piece, place int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.pieces {
		if b := BlobPiece(r.pieces[i].Data); b != nil && bytes.Equal(b.Commitment(), commitment) {
			return r.pieces[i], i
		}
	}
	r.next = (r.next + 1) % recentBlobs
	return known, r.next
}
