package ledger

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// HasSold reports whether this relay has a row for a block, as it has only for one that was a saved bid.
func (l *Ledger) HasSold(b stake.Block) bool {
	record, _ := l.delivered.Get(blockKey(b.Slot, b.Payload)) // a copy that cannot be read has no row
	return isSaleOf(record, b)
}

// ConfirmSold is HasSold on a quorum's word.
func (l *Ledger) ConfirmSold(ctx context.Context, b stake.Block) (bool, error) {
	key := blockKey(b.Slot, b.Payload)
	records, err := l.delivered.Lookup(ctx, [][]byte{key})
	return err == nil && isSaleOf(records[string(key)], b), err
}

// ConfirmBid reports whether the relays stored a bid with a block's payload and value. It fails unless the slot's list is whole.
func (l *Ledger) ConfirmBid(ctx context.Context, b stake.Block) (bool, error) {
	// Find would let clients use up the queries, and so hide a theft.
	rows, err := l.gather(ctx, Query{Kind: Received, Oldest: b.Slot, Newest: b.Slot, BlockHash: &b.Payload, Limit: Received.MaxRows(), PastFirstSlot: true})
	return slices.ContainsFunc(rows, func(row Row) bool { return eth.InGwei(row.Rank.Value) == b.Value }), err
}

// isSaleOf fails for a block that whoever else has the builder's key has signed at another value than the relays sold it for.
func isSaleOf(record []byte, b stake.Block) bool {
	row, err := decodeRow(record)
	return err == nil && (row.ReceivedMs != sureMark || eth.InGwei(row.Rank.Value) == b.Value)
}
