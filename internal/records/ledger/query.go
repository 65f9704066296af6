package ledger

import (
	"cmp"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Kind names one of the ledger's two lists.
type Kind uint8

const (
	// Delivered lists the blocks that the network has published.
	Delivered Kind = iota + 1
	// Received lists the bids that are stored and valid.
	Received
	// noticed lists the notices that no report has replaced. Clients cannot ask for it.
	noticed
)

// MaxRows is the most that one query may ask for.
func (k Kind) MaxRows() int {
	if k == Delivered {
		return 200
	}
	return 500
}

// Order is how an answer is sorted.
type Order uint8

// Only Delivered can be sorted by value.
const (
	NewestFirst Order = iota
	HighestFirst
	LowestFirst
)

// Query asks for the first Limit rows that pass every filter that is set.
type Query struct {
	Kind Kind
	// Oldest and Newest bound the slot, and are included.
	Oldest, Newest auction.Slot
	BlockHash      *auction.Hash
	BlockNumber    *uint64
	// Proposer is for Delivered only.
	Proposer *auction.PublicKey
	Builder  *auction.PublicKey
	Order    Order
	Limit    int
	// PastFirstSlot lets the answer go over Limit, as far as one row of its second slot. A client that
	// starts each page at the slot where the last one ended then gets every row.
	PastFirstSlot bool
	// After is the last row of the part before. An answer that goes past its first slot comes in parts of maxScan rows: see Rest.
	After *Row
}

// Rest returns the query for the next part of an answer, unless rows were the last.
func (q Query) Rest(rows []Row) (rest Query, more bool) {
	if len(rows) < maxScan || q.isPastFirstSlot(rows) {
		return q, false
	}
	q.After, q.Limit = new(rows[len(rows)-1]), 1
	return q, true
}

func (q Query) isPastFirstSlot(rows []Row) bool {
	return cmp.Or(q.After, &rows[0]).Key.Slot != rows[len(rows)-1].Key.Slot
}

// isFull reports whether rows, which are in order and not empty, are as many as the query wants.
func (q Query) isFull(rows []Row) bool {
	return len(rows) >= q.Limit && (!q.PastFirstSlot || len(rows) == maxScan || q.isPastFirstSlot(rows))
}

// All returns the query for as many of a list's newest rows as may be had at once.
func All(kind Kind) Query { return Query{Kind: kind, Newest: math.MaxUint64, Limit: kind.MaxRows()} }

func (q Query) check() error {
	switch {
	case q.Kind != Delivered && q.Kind != Received || q.Order > LowestFirst:
		return auction.Refuse(auction.Malformed, "unknown list or order")
	case q.Limit < 0 || q.Limit > q.Kind.MaxRows():
		return auction.Refuse(auction.Malformed, "maximum limit is %d", q.Kind.MaxRows())
	case q.PastFirstSlot && (q.Kind != Received || q.Limit == 0):
		return auction.Refuse(auction.Malformed, "only received bids are listed by whole slots")
	case q.Kind == Received && (q.Order != NewestFirst || q.Proposer != nil):
		return auction.Refuse(auction.Malformed, "received bids cannot be ordered by value or filtered by proposer")
	}
	return nil
}

func (q Query) matches(row *Row) bool {
	return q.Oldest <= row.Key.Slot && row.Key.Slot <= q.Newest &&
		passes(q.BlockHash, row.Rank.BlockHash) && passes(q.BlockNumber, row.BlockNumber) &&
		passes(q.Proposer, row.Proposer) && passes(q.Builder, row.Rank.Builder)
}

func passes[T comparable](filter *T, value T) bool { return filter == nil || *filter == value }
