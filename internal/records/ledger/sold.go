package ledger

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// HasSold reports whether this relay has a row for a block, as it has only for one that was a saved bid.
func (l *Ledger) HasSold(b stake.Block) bool {
	record, _ := l.delivered.Get(blockKey(b.Slot, b.Payload)) // a copy that cannot be read has no row
	return isSaleOf(record, b)
}

// MayHaveSoldIn reports whether this relay has a row for any of some slots, or cannot tell.
func (l *Ledger) MayHaveSoldIn(first, end auction.Slot) bool {
	rows, err := l.SoldIn(first, end)
	return err != nil || len(rows) > 0
}

// ConfirmSold is HasSold on a quorum's word.
func (l *Ledger) ConfirmSold(ctx context.Context, b stake.Block) (bool, error) {
	key := blockKey(b.Slot, b.Payload)
	records, err := l.delivered.Lookup(ctx, [][]byte{key})
	return err == nil && isSaleOf(records[string(key)], b), err
}

// ConfirmBid reports whether the relays stored a staked bid with a block's payload and value. It fails unless the slot's list is whole.
func (l *Ledger) ConfirmBid(ctx context.Context, b stake.Block) (bool, error) {
	// A row does not say who pays. So only a holder can tell, and its word reaches the others in the stake's history.
	held, _ := l.config.Store.Find(b.Slot, b.Payload)
	held = slices.DeleteFunc(held, func(bid *auction.Bid) bool { return eth.InGwei(bid.Rank.Value) != b.Value })
	if len(held) > 0 {
		return slices.ContainsFunc(held, func(bid *auction.Bid) bool {
			header, err := eth.ParseHeader(bid)
			return err != nil || header.Unsigned().Staked
		}), nil
	}
	// Find would let clients use up the queries, and so hide a theft.
	rows, err := l.gather(ctx, Query{Kind: Received, Oldest: b.Slot, Newest: b.Slot, BlockHash: &b.Payload, Limit: Received.MaxRows(), PastFirstSlot: true})
	return slices.ContainsFunc(rows, func(row Row) bool { return eth.InGwei(row.Rank.Value) == b.Value }), err
}

// isSaleOf fails for a block that whoever else has the builder's key has signed at another value than the relays sold it for.
func isSaleOf(record []byte, b stake.Block) bool {
	row, err := decodeRow(record)
	return err == nil && (row.ReceivedMs != sureMark || eth.InGwei(row.Rank.Value) == b.Value)
}
