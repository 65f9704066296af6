package submission

import (
	"bytes"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Foresight lets a payload be used before its last bytes have come. Four fifths of a submission are blobs, which
// follow their commitments and proofs, and a commitment has only one blob. So once those are seen to belong to
// valid blobs, the rest can only be those blobs, or else wrong. The execution requests come last of all, and can
// be foreseen only if the size leaves room for none.
type Foresight struct {
	// Size is that of the whole submission. Any other number only prevents foresight, or fails the read.
	Size int
	// Valid returns the pieces of blobs whose proofs hold.
	Valid func() []payload.Piece
	// Foreseen is given the payload, if that is known early. The read then goes on, and fails unless the bytes agree.
	Foreseen func(payload.Payload)
}

// blobsFor returns the blobs that may be foreseen in a submission whose requests start at an offset.
func (f *Foresight) blobsFor(fork Fork, requestsAt int) []payload.Piece {
	if f == nil || f.Size != requestsAt+len(fork.noRequests()) {
		return nil
	}
	return f.Valid()
}

// noRequests encodes the fork's empty lists of execution requests.
func (f Fork) noRequests() []byte {
	return Container(make([]Rope, f.RequestLists())...).Bytes()
}

// lastKnown returns the longest run of known blobs with which a bundle ends.
func lastKnown(known []payload.Piece, count int, row func(int) (commitment, proofs []byte)) (last []payload.Piece) {
	for i := count - 1; i >= 0; i-- {
		commitment, proofs := row(i)
		at := slices.IndexFunc(known, func(p payload.Piece) bool {
			return bytes.Equal(BlobPiece(p.Data).Commitment(), commitment) && bytes.Equal(BlobPiece(p.Data).Proofs(), proofs)
		})
		if at < 0 {
			break
		}
		last = append(last, known[at])
	}
	slices.Reverse(last)
	return last
}

// confirm reads what was foreseen: the blobs from one on, and the requests.
func (r *reader) confirm(blobs []payload.Piece, first int) error {
	for i := first; i < len(blobs); i++ {
		if blob := r.nextBlob(); r.err == nil && !bytes.Equal(blob, BlobPiece(blobs[i].Data).Blob()) {
			return auction.Refuse(auction.BadPayload, "invalid KZG proof for blob %d: its commitment is another blob's", i)
		}
	}
	if requests := r.rest(); r.err == nil && !bytes.Equal(requests, r.fork.noRequests()) {
		r.err = errBadOffset
	}
	if r.err != nil {
		return r.refusal()
	}
	return nil
}
