package builder

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Taken is the answer to a blob that the relay now holds. Its proofs have yet to be checked.
const Taken = stream.Taken

// ErrNoBlobs means that the relay takes no blobs ahead from this builder, as a rule because
// the builder is not listed. The blobs then go with its bids.
var ErrNoBlobs = errors.New("the relay takes no blobs ahead from this builder")

// BlobPiece returns the piece that Cut makes of a blob. proofs has the blob's one
// proof in Electra, and its 128 cell proofs back to back from Fulu on.
func BlobPiece(commitment, proofs, blob []byte) Piece {
	return payload.NewPiece(slices.Concat(commitment, proofs, blob))
}

// SendBlob offers a blob that bids for the slot may carry, and returns at once. Call it as
// soon as the blob is known, so that it is checked and copied before a bid waits on it.
// Other listed builders that have the same blob can tell that the relay already holds it.
//
// answered is as for Send. Bids need not wait for it, and work whatever it says.
func (c *Client) SendBlob(slot Slot, blob Piece, answered func(Answer, error)) error {
	if !c.terms.Blobs {
		return ErrNoBlobs
	}
	record := stream.Record{Kind: stream.KindBlob, Body: stream.BlobOffer{Slot: slot, Name: blob.Name}.Bytes()}
	return c.sendAhead(record, slot, []Piece{blob}, answered)
}

func (c *Client) sendAhead(record stream.Record, slot Slot, pieces []Piece, answered func(Answer, error)) error {
	produce := func(string) ([]Piece, error) { return pieces, nil }
	return c.send(record, slot, produce, func(answer Answer, err error) {
		if answer.Code == Taken {
			c.uploads.sent.add(slot, pieces...)
		}
		answered(answer, err)
	})
}
