// Package forge turns scheduled bids into valid, signed submissions.
//
// A slot's payloads would fill gigabytes, so none is kept. Drafts hashes each
// transaction once, Sign needs only those hashes, and the bytes are
// made again from their seeds if a relay asks for them.
package forge

import (
	"context"
	"fmt"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/deneb"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Slot says which bytes the names in a slot's bids stand for.
type Slot struct {
	Seed   uint64
	Number auction.Slot
	Fork   eth.Fork
	// InOrder has the access list follow the order of a bid's transactions, which a pool makes worth following.
	InOrder bool
}

// Order is what one bid carries.
type Order struct {
	// Serial is the bid's place in the slot's schedule. It keeps block hashes distinct.
	Serial int
	Txs    []traffic.Tx
	Blobs  []int
}

// stock is what all of a slot's bids draw on.
type stock struct {
	fork         eth.Fork
	inOrder      bool
	transactions *mint
	blobs        map[int]*ethtest.Blob
	// leaves has the transactions' eth.TrieLeaves, by ID.
	leaves []auction.Hash
}

// Draft is a block's body, before it has a parent or a value.
type Draft struct {
	order Order
	stock *stock
}

// Drafts returns a draft for each order.
func Drafts(ctx context.Context, crew Crew, slot Slot, orders []Order) ([]*Draft, error) {
	s := &stock{
		fork:         slot.Fork,
		inOrder:      slot.InOrder,
		transactions: newMint(ethtest.Hash(fmt.Sprint("transactions of slot ", slot.Number), slot.Seed)),
		blobs:        map[int]*ethtest.Blob{},
	}
	var blobs []int
	drafts := make([]*Draft, len(orders))
	for i, order := range orders {
		drafts[i] = &Draft{order: order, stock: s}
		for _, blob := range order.Blobs {
			if s.blobs[blob] == nil {
				s.blobs[blob], blobs = new(ethtest.Blob), append(blobs, blob)
			}
		}
	}
	err := crew.Each(ctx, len(blobs), func(i int) error {
		*s.blobs[blobs[i]] = ethtest.NewBlob(slot.Fork, traffic.Rand(slot.Seed, fmt.Sprint("blob ", blobs[i]), uint64(slot.Number)).Uint64())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return drafts, s.hashTransactions(ctx, crew, orders)
}

// body makes the body again. Its transactions have no names.
func (d *Draft) body() ethtest.Body {
	body := ethtest.Body{Transactions: d.stock.transactions.make(d.order.Txs)}
	for _, blob := range d.order.Blobs {
		body.Blobs = append(body.Blobs, *d.stock.blobs[blob])
	}
	return body
}

// Blob returns the piece of the blob with the given number in the slot's pool. The draft must carry it.
func (d *Draft) Blob(number int) payload.Piece { return d.stock.blobs[number].Piece }

// Blobs returns the pieces of all its blobs.
func (d *Draft) Blobs() (pieces payload.Payload) {
	for _, number := range d.order.Blobs {
		pieces = append(pieces, d.Blob(number))
	}
	return pieces
}

// Replace makes a bid of a real block that has the draft's blobs.
func (d *Draft) Replace(built ethtest.Submission, parentRoot auction.Hash) *Bid {
	return &Bid{Signed: ethtest.Signed{Trace: built.Trace}, ParentRoot: parentRoot, draft: d, built: built.Payload}
}

// Transactions makes any of the slot's transactions.
func (d *Draft) Transactions(txs []traffic.Tx) (made [][]byte) {
	for _, piece := range d.stock.transactions.make(txs) {
		made = append(made, piece.Data)
	}
	return made
}

// Sign makes the draft a bid. It sets the intent's Nonce, Executed and InOrder.
func (d *Draft) Sign(intent ethtest.Bid) *Bid {
	intent.Nonce, intent.InOrder = uint64(d.order.Serial), d.stock.inOrder
	intent.Executed = func(yield func(uint64) bool) {
		for _, tx := range d.order.Txs {
			if !yield(uint64(intent.Attributes.Slot)<<32 | uint64(tx.ID)) {
				return
			}
		}
	}
	return &Bid{Signed: intent.Sign(d.digest()), ParentRoot: intent.Attributes.ParentRoot, draft: d}
}

// Bid is a signed bid that can make its payload.
type Bid struct {
	ethtest.Signed
	// ParentRoot is the beacon block that it is built on, whether or not its trace says so.
	ParentRoot auction.Hash
	draft      *Draft
	corrupt    bool
	// built is the payload of a real block, which cannot be made again from a seed.
	built payload.Payload
	// encoded is the body in the form that EncodeAhead was given, if there was room.
	encoded  []byte
	encoding traffic.Encoding
}

// Fork returns the fork whose form the submission has.
func (b *Bid) Fork() eth.Fork { return b.draft.stock.fork }

// RealSize returns the size of a real block's payload, and zero for any other.
func (b *Bid) RealSize() int { return b.built.Size() }

// Corrupted returns the same signed trace over a payload with one byte changed.
func (b *Bid) Corrupted() *Bid {
	return &Bid{Signed: b.Signed, ParentRoot: b.ParentRoot, draft: b.draft, built: b.built, corrupt: true}
}

// Content returns the bid's history.ContentOf.
func (b *Bid) Content() history.Hash {
	var (
		blobs  []deneb.Blob
		proofs []deneb.KZGProof
	)
	for _, blob := range b.draft.order.Blobs {
		// A blob's piece is its commitment, its proofs and then its data.
		piece := b.draft.stock.blobs[blob].Piece.Data
		dataAt := len(piece) - len(deneb.Blob{})
		blobs = append(blobs, deneb.Blob(piece[dataAt:]))
		for proof := range slices.Chunk(piece[len(deneb.KZGCommitment{}):dataAt], len(deneb.KZGProof{})) {
			proofs = append(proofs, deneb.KZGProof(proof))
		}
	}
	return history.ContentOf(blobs, proofs)
}

// Pieces makes the payload for the streaming API.
func (b *Bid) Pieces() payload.Payload {
	pieces := b.UnnamedPieces()
	pieces.NameAll()
	return pieces
}

// Parts makes the SSZ submission, as slices to be read in order.
func (b *Bid) Parts() [][]byte { return eth.JoinSSZParts(b.Fork(), b.UnnamedPieces()) }

// UnnamedPieces is Pieces without the hashing of transactions.
func (b *Bid) UnnamedPieces() payload.Payload {
	if pieces := slices.Clone(b.built); pieces != nil {
		if payment := &pieces[len(pieces)-1-len(b.draft.order.Blobs)]; b.corrupt {
			*payment = payload.Piece{Data: slices.Clone(payment.Data)}
			payment.Data[len(payment.Data)-1] ^= 1
		}
		return pieces
	}
	body := b.draft.body()
	if b.corrupt {
		data := body.Transactions[0].Data
		data[len(data)-1] ^= 1
	}
	return b.Payload(body)
}
