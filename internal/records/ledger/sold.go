package ledger

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// HasSold reports whether this relay has a row for a block, as it has only for one that was a saved bid.
func (l *Ledger) HasSold(slot auction.Slot, blockHash auction.Hash) bool {
	record, _ := l.delivered.Get(blockKey(slot, blockHash)) // a copy that cannot be read has no row
	return record != nil
}

// ConfirmSold is HasSold on a quorum's word.
func (l *Ledger) ConfirmSold(ctx context.Context, slot auction.Slot, blockHash auction.Hash) (bool, error) {
	key := blockKey(slot, blockHash)
	records, err := l.delivered.Lookup(ctx, [][]byte{key})
	return records[string(key)] != nil, err
}
