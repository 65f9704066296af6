// Package hydration reads the dehydrated submissions of helix and ultra sound, in which a
// short key stands for each transaction, blob or account that the builder has sent before.
package hydration

import (
	"bytes"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Version is a layout. V1 has keys among its transactions, and V2 in lists of their own.
type Version uint8

// The versions. Zero is for a submission that is not dehydrated.
const (
	V1 Version = 1
	V2 Version = 2
)

const (
	// maxItems is helix's limit on an access list's accounts.
	maxItems = 1 << 17
	// itemOverhead is the memory that an item takes besides its bytes, in a map that has just grown.
	itemOverhead = 160
	// nextNew in place of a key takes the next of a list's new items.
	nextNew = 0
)

var errTooManyItems = auction.Refuse(auction.TooLarge, "hydration: too many items in a list, over the limit of %d", maxItems)

// Bid is a dehydrated submission. It does not point into the bytes that it was read from.
type Bid struct {
	Trace eth.SignedTrace

	fork  eth.Fork
	frame *submission.Sections
	lists [kinds]list
}

// list has a key for each of a block's items, in order.
type list struct {
	keys []uint64
	// fresh are those sent in full. Only transactions and blobs have names.
	fresh []payload.Piece
}

func newBid(fork eth.Fork, frame []byte, withdrawalsKey uint64) (b *Bid, err error) {
	b = &Bid{fork: fork}
	if b.frame, err = submission.CutSections(fork, frame); err != nil {
		return nil, err
	}
	b.lists[Withdrawals] = list{[]uint64{withdrawalsKey}, []payload.Piece{{Data: bytes.Clone(b.frame.Withdrawals)}}}
	b.Trace, err = eth.TraceFromPrefix(frame)
	return b, err
}

// Memory is about how many bytes the bid holds.
func (b *Bid) Memory() int {
	size := len(b.frame.Whole)
	for _, l := range b.lists {
		size += len(l.keys)*keySize + len(l.fresh)*itemOverhead + payload.Payload(l.fresh).Size()
	}
	return size
}

// NewBlobs returns the pieces of the blobs that came in full.
func (b *Bid) NewBlobs() []payload.Piece { return b.lists[Blob].fresh }

// ownBlob finds a blob that came with the bid, since V1 names even those by their keys.
func (b *Bid) ownBlob(kind Kind, key uint64) (payload.Piece, bool) {
	for _, blob := range b.NewBlobs() {
		if kind == Blob && Blob.Key(blob.Data) == key {
			return blob, true
		}
	}
	return payload.Piece{}, false
}

func (b *Bid) addTransaction(v Version, transaction []byte) {
	l := &b.lists[Transaction]
	if v == V1 && len(transaction) == keySize {
		l.keys = append(l.keys, order.Uint64(transaction))
		return
	} else if v == V1 {
		l.keys = append(l.keys, nextNew)
	}
	l.fresh = append(l.fresh, payload.NewPiece(bytes.Clone(transaction)))
}

func (b *Bid) addAccount(account []byte) {
	b.lists[Account].fresh = append(b.lists[Account].fresh, payload.Piece{Data: bytes.Clone(account)})
}

// addCommitment is how V1 names each blob, new or not.
func (b *Bid) addCommitment(commitment []byte) error {
	if len(commitment) != submission.PointSize {
		return auction.Refuse(auction.Malformed, "a blob's commitment must have %d bytes", submission.PointSize)
	}
	b.lists[Blob].keys = append(b.lists[Blob].keys, Blob.Key(commitment))
	return nil
}

func (b *Bid) addBlob(commitment, proofs, blob []byte) error {
	rows, err := submission.BlobRows(b.fork, nil, commitment, proofs, [][]byte{blob})
	b.lists[Blob].fresh = append(b.lists[Blob].fresh, rows...)
	return err
}
