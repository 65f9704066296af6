// Package submission cuts a builder's SSZ submission into pieces, and joins them
// again. The public builder client shares it, so it imports no Ethereum library.
package submission

import (
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A submission is cut into pieces in this order:
//
//	the frame            the SSZ submission with no transactions, access list or blobs
//	the access list      its bytes in runs of 16 KiB, from Gloas on
//	one per transaction  its bytes
//	one per blob         its commitment, its proofs and the blob, back to back
//
// The frame's blob_gas_used tells how many of the pieces are blobs.

const (
	// GasPerBlob is what each blob adds to blob_gas_used.
	GasPerBlob = 131072
	blobSize   = 131072
	// PointSize is the length of a KZG commitment or proof.
	PointSize = 48
	// blobGasUsedAt is the field's place in an execution payload.
	blobGasUsedAt = 512
)

// BlobPieceSize is the length of each blob's piece.
func (f Fork) BlobPieceSize() int { return PointSize + f.ProofsPerBlob()*PointSize + blobSize }

// BlobPiece is the data of a blob's piece, whose length has been checked.
type BlobPiece []byte

func (b BlobPiece) Commitment() []byte { return b[:PointSize] }
func (b BlobPiece) Proofs() []byte     { return b[PointSize : len(b)-blobSize] }
func (b BlobPiece) Blob() []byte       { return b[len(b)-blobSize:] }

// BlobColumns sorts the blobs' pieces into the three lists of a blobs bundle.
func BlobColumns(pieces []payload.Piece) (commitments, proofs, blobs Rope) {
	for _, piece := range pieces {
		b := BlobPiece(piece.Data)
		commitments, proofs, blobs = append(commitments, b.Commitment()), append(proofs, b.Proofs()), append(blobs, b.Blob())
	}
	return commitments, proofs, blobs
}

// JoinBundle encodes a blobs bundle.
func JoinBundle(pieces []payload.Piece) Rope {
	commitments, proofs, blobs := BlobColumns(pieces)
	return Container(commitments, proofs, blobs)
}

// BlobRows gathers each blob's commitment, proofs and data.
func BlobRows(fork Fork, recent *RecentBlobs, commitments, proofs []byte, blobs [][]byte) ([]payload.Piece, error) {
	if err := checkBundle(fork, len(commitments), len(proofs), len(blobs)); err != nil {
		return nil, err
	}
	proofBytes := fork.ProofsPerBlob() * PointSize
	rows := make([]payload.Piece, len(blobs))
	for i, blob := range blobs {
		if len(blob) != blobSize {
			return nil, auction.Refuse(auction.Malformed, "blob %d has %d bytes, not %d", i, len(blob), blobSize)
		}
		rows[i] = recent.Piece(commitments[i*PointSize:][:PointSize], proofs[i*proofBytes:][:proofBytes], blob)
	}
	return rows, nil
}

func checkBundle(fork Fork, commitmentBytes, proofBytes, blobs int) error {
	if commitmentBytes != blobs*PointSize || proofBytes != blobs*fork.ProofsPerBlob()*PointSize {
		return auction.Refuse(auction.Malformed, "blobs bundle has %d commitments and %d proofs for %d blobs, but %s wants 1 and %d for each",
			commitmentBytes/PointSize, proofBytes/PointSize, blobs, fork, fork.ProofsPerBlob())
	}
	return nil
}

// ErrTooManyPieces refuses a payload that is over either limit.
var ErrTooManyPieces = auction.Refuse(auction.TooLarge, "payload exceeds %d pieces or %d bytes", payload.MaxPieces, payload.MaxBytes)

// Assemble names the pieces of a submission.
func Assemble(frame []byte, accessList, transactions [][]byte, blobs []payload.Piece) (payload.Payload, error) {
	var pieces payload.Payload
	for _, data := range slices.Concat(Rope{frame}, accessList, transactions) {
		pieces = append(pieces, payload.NewPiece(data))
	}
	return Checked(append(pieces, blobs...), len(blobs))
}

// Checked returns pieces that end in so many blobs, if the frame agrees and they are within the limits.
func Checked(p payload.Payload, blobs int) (payload.Payload, error) {
	if want := blobsPaidFor(p[0].Data); want != uint64(blobs) {
		return nil, auction.Refuse(auction.BadPayload, "blob_gas_used pays for %d blobs, but the bundle has %d", want, blobs)
	}
	return p, CheckSize(p)
}

// CheckSize holds a new payload to the limits. Its size is that of its submission
// in SSZ, where each transaction has an offset besides its bytes.
func CheckSize(p payload.Payload) error {
	transactions := max(len(p)-1, 0)
	if transactions > 0 && len(p[0].Data) >= PrefixSizeOf(p[0].Data)+blobGasUsedAt+8 {
		transactions -= int(min(blobsPaidFor(p[0].Data), uint64(transactions)))
	}
	if len(p) > payload.MaxPieces || p.Size()+transactions*offsetSize > payload.MaxBytes {
		return ErrTooManyPieces
	}
	return nil
}

func blobsPaidFor(frame []byte) uint64 {
	return binary.LittleEndian.Uint64(frame[PrefixSizeOf(frame)+blobGasUsedAt:]) / GasPerBlob
}

// Body is a piece list sorted by kind.
type Body struct {
	Frame               *Sections
	Transactions, Blobs []payload.Piece
	// AccessList is nil before Gloas.
	AccessList Rope
}

// Sort checks the shape of an untrusted piece list.
func Sort(fork Fork, p payload.Payload) (*Body, error) {
	if len(p) == 0 {
		return nil, auction.Refuse(auction.Malformed, "payload has no pieces")
	}
	if len(p) > payload.MaxPieces || p.Size() > payload.MaxBytes {
		return nil, ErrTooManyPieces
	}
	frame, err := CutSections(fork, p[0].Data)
	if err != nil {
		return nil, err
	}
	blobCount := blobsPaidFor(frame.Whole)
	if blobCount >= uint64(len(p)) {
		return nil, auction.Refuse(auction.BadPayload, "blob_gas_used pays for %d blobs, but the payload has only %d pieces", blobCount, len(p))
	}
	firstBlob := len(p) - int(blobCount)
	for i, piece := range p[firstBlob:] {
		if len(piece.Data) != fork.BlobPieceSize() {
			return nil, auction.Refuse(auction.BadPayload, "the piece of blob %d has %d bytes, not %d", i, len(piece.Data), fork.BlobPieceSize())
		}
	}
	b := &Body{Frame: frame, Transactions: p[1:firstBlob], Blobs: p[firstBlob:]}
	if fork >= Gloas {
		if b.AccessList, b.Transactions, err = sortAccessList(b.Transactions); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// JoinSSZ gives back, byte for byte, the submission that was split into p. It
// returns nil for pieces that are not a submission's.
func JoinSSZ(fork Fork, p payload.Payload) []byte {
	parts := JoinSSZParts(fork, p)
	if parts == nil {
		return nil
	}
	return Rope(parts).Bytes()
}

// JoinSSZParts is JoinSSZ without the final copy: the submission is the parts in order.
func JoinSSZParts(fork Fork, p payload.Payload) [][]byte {
	b, err := Sort(fork, p)
	if err != nil {
		return nil
	}
	return b.join()
}
