package eth

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A submission is cut into pieces in this order:
//
//	the frame            the SSZ submission with no transactions and no blobs
//	one per transaction  its bytes
//	one per blob         its commitment, its proofs and the blob, back to back
//
// The frame's blob_gas_used tells how many of the pieces are blobs.

const (
	blobSize = 131072
	// pointSize is the length of a KZG commitment or proof.
	pointSize = 48
	// blobGasUsedAt is the field's place in an SSZ submission.
	blobGasUsedAt = PrefixSize + 512
)

// proofsPerBlob is all that tells a Fulu submission from an Electra one.
func (f Fork) proofsPerBlob() int {
	if f == Electra {
		return 1
	}
	return 128
}

func (f Fork) blobPieceSize() int { return pointSize + f.proofsPerBlob()*pointSize + blobSize }

// blobPiece is the data of a blob's piece, whose length has been checked.
type blobPiece []byte

func (b blobPiece) commitment() []byte { return b[:pointSize] }
func (b blobPiece) proofs() []byte     { return b[pointSize : len(b)-blobSize] }
func (b blobPiece) blob() []byte       { return b[len(b)-blobSize:] }

// sections is an SSZ submission cut at its offsets.
type sections struct {
	// whole and execution start with the fixed parts of those containers.
	whole, execution                     []byte
	extraData, transactions, withdrawals []byte
	bundle, requests                     []byte
}

func cutSections(submission []byte) (*sections, error) {
	outer, err := submissionLayout.cut(submission)
	if err != nil {
		return nil, malformed("submission", err)
	}
	inner, err := executionLayout.cut(outer[0])
	if err != nil {
		return nil, malformed("execution payload", err)
	}
	return &sections{
		whole: submission, execution: outer[0], bundle: outer[1], requests: outer[2],
		extraData: inner[0], transactions: inner[1], withdrawals: inner[2],
	}, nil
}

// joinExecution encodes the execution payload with other transactions.
func (s *sections) joinExecution(transactions []payload.Piece) rope {
	list := make([]rope, len(transactions))
	for i := range transactions {
		list[i] = rope{transactions[i].Data}
	}
	return executionLayout.join(s.execution, rope{s.extraData}, allVariable(len(list)).join(nil, list...), rope{s.withdrawals})
}

// joinSubmission encodes the submission with other transactions and blobs.
func (s *sections) joinSubmission(transactions, blobs []payload.Piece) rope {
	return submissionLayout.join(s.whole, s.joinExecution(transactions), joinBundle(blobs), rope{s.requests})
}

// blobColumns sorts the blobs' pieces into the three lists of a blobs bundle.
func blobColumns(pieces []payload.Piece) (commitments, proofs, blobs rope) {
	for _, piece := range pieces {
		b := blobPiece(piece.Data)
		commitments, proofs, blobs = append(commitments, b.commitment()), append(proofs, b.proofs()), append(blobs, b.blob())
	}
	return commitments, proofs, blobs
}

func joinBundle(pieces []payload.Piece) rope {
	commitments, proofs, blobs := blobColumns(pieces)
	return allVariable(3).join(nil, commitments, proofs, blobs)
}

// SplitSSZ cuts an SSZ submission into pieces. They may point into body, which
// must not change afterwards.
func SplitSSZ(fork Fork, body []byte) (payload.Payload, error) {
	s, err := cutSections(body)
	if err != nil {
		return nil, err
	}
	columns, err := allVariable(3).cut(s.bundle)
	if err != nil {
		return nil, malformed("blobs bundle", err)
	}
	blobs, err := blobRows(fork, columns[0], columns[1], slices.Collect(slices.Chunk(columns[2], blobSize)))
	if err != nil {
		return nil, err
	}
	if len(blobs) > 0 {
		// The blobs were copied. One cached transaction must not keep their originals alive.
		s.transactions = bytes.Clone(s.transactions)
	}
	transactions, err := cutTransactions(s.transactions)
	if err != nil {
		return nil, err
	}
	return assemble(s.joinSubmission(nil, nil).bytes(), transactions, blobs)
}

func cutTransactions(list []byte) ([][]byte, error) {
	count := 0
	if len(list) >= offsetSize {
		count = min(readOffset(list), len(list)) / offsetSize
	}
	if count >= payload.MaxPieces {
		return nil, errTooManyPieces
	}
	transactions, err := allVariable(count).cut(list)
	if err != nil {
		return nil, malformed("transactions", err)
	}
	return transactions, nil
}

// blobRows gathers each blob's commitment, proofs and data.
func blobRows(fork Fork, commitments, proofs []byte, blobs [][]byte) ([][]byte, error) {
	proofBytes := fork.proofsPerBlob() * pointSize
	if len(commitments) != len(blobs)*pointSize || len(proofs) != len(blobs)*proofBytes {
		return nil, auction.Refuse(auction.Malformed, "blobs bundle has %d commitments and %d proofs for %d blobs, but %s wants 1 and %d for each",
			len(commitments)/pointSize, len(proofs)/pointSize, len(blobs), fork, fork.proofsPerBlob())
	}
	rows := make([][]byte, len(blobs))
	for i, blob := range blobs {
		if len(blob) != blobSize {
			return nil, auction.Refuse(auction.Malformed, "blob %d has %d bytes, not %d", i, len(blob), blobSize)
		}
		rows[i] = rope{commitments[i*pointSize:][:pointSize], proofs[i*proofBytes:][:proofBytes], blob}.bytes()
	}
	return rows, nil
}

var errTooManyPieces = auction.Refuse(auction.TooLarge, "payload exceeds %d pieces or %d bytes", payload.MaxPieces, payload.MaxBytes)

// assemble names the pieces of a submission.
func assemble(frame []byte, transactions, blobs [][]byte) (payload.Payload, error) {
	if want := blobsPaidFor(frame); want != uint64(len(blobs)) {
		return nil, auction.Refuse(auction.BadPayload, "blob_gas_used pays for %d blobs, but the bundle has %d", want, len(blobs))
	}
	parts := slices.Concat(rope{frame}, transactions, blobs)
	if len(parts) > payload.MaxPieces || parts.size() > payload.MaxBytes {
		return nil, errTooManyPieces
	}
	pieces := make(payload.Payload, len(parts))
	for i, data := range parts {
		pieces[i] = payload.NewPiece(data)
	}
	return pieces, nil
}

func blobsPaidFor(frame []byte) uint64 {
	return binary.LittleEndian.Uint64(frame[blobGasUsedAt:]) / params.BlobTxBlobGasPerBlob
}

// body is a piece list sorted by kind.
type body struct {
	frame               *sections
	transactions, blobs []payload.Piece
}

// sortPieces checks the shape of an untrusted piece list.
func sortPieces(fork Fork, p payload.Payload) (*body, error) {
	if len(p) == 0 {
		return nil, auction.Refuse(auction.Malformed, "payload has no pieces")
	}
	if len(p) > payload.MaxPieces || p.Size() > payload.MaxBytes {
		return nil, errTooManyPieces
	}
	frame, err := cutSections(p[0].Data)
	if err != nil {
		return nil, err
	}
	blobCount := blobsPaidFor(frame.whole)
	if blobCount >= uint64(len(p)) {
		return nil, auction.Refuse(auction.BadPayload, "blob_gas_used pays for %d blobs, but the payload has only %d pieces", blobCount, len(p))
	}
	firstBlob := len(p) - int(blobCount)
	for i, piece := range p[firstBlob:] {
		if len(piece.Data) != fork.blobPieceSize() {
			return nil, auction.Refuse(auction.BadPayload, "the piece of blob %d has %d bytes, not %d", i, len(piece.Data), fork.blobPieceSize())
		}
	}
	return &body{frame: frame, transactions: p[1:firstBlob], blobs: p[firstBlob:]}, nil
}

// JoinSSZ gives back, byte for byte, the submission that was split into p. It
// returns nil for pieces that are not a submission's.
func JoinSSZ(fork Fork, p payload.Payload) []byte {
	parts := JoinSSZParts(fork, p)
	if parts == nil {
		return nil
	}
	return rope(parts).bytes()
}

// JoinSSZParts is JoinSSZ without the final copy: the submission is the parts in order.
func JoinSSZParts(fork Fork, p payload.Payload) [][]byte {
	b, err := sortPieces(fork, p)
	if err != nil {
		return nil
	}
	return b.frame.joinSubmission(b.transactions, b.blobs)
}
