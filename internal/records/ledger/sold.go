package ledger

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// HasSold reports whether this relay has a row for a block, as it has only for one that was a saved bid.
func (l *Ledger) HasSold(b stake.Block) bool {
	if record, _ := l.delivered.Get(blockKey(b.Slot, b.Payload)); record != nil { // a copy that cannot be read has no row
		return true
	}
	rows, _ := l.table.find(deliveredBeside(b))
	return standsFor(rows, b)
}

// ConfirmSold is HasSold on a quorum's word.
func (l *Ledger) ConfirmSold(ctx context.Context, b stake.Block) (bool, error) {
	key := blockKey(b.Slot, b.Payload)
	if records, err := l.delivered.Lookup(ctx, [][]byte{key}); err != nil || records[string(key)] != nil {
		return err == nil, err
	}
	rows, err := l.gather(ctx, deliveredBeside(b))
	return standsFor(rows, b), err
}

// deliveredBeside has room for a few rows, since a reorg can give a slot another proposer.
func deliveredBeside(b stake.Block) Query {
	return Query{Kind: Delivered, Oldest: b.Slot, Newest: b.Slot, Limit: 8}
}

// standsFor knows a sale by its slot and value, since a scripted chain shows it under a hash of its own.
// A real block passes for another in this way only if the relays published a rival for its slot, at the same gwei.
func standsFor(rows []Row, b stake.Block) bool {
	return slices.ContainsFunc(rows, func(row Row) bool { return eth.InGwei(row.Rank.Value) == b.Value })
}
