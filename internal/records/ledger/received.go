package ledger

import (
	"errors"
	"math"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// sweepBids is about how many older bids are checked for a row in each slot.
const sweepBids = 2048

// indexLatest gives a row to the bids that a query may want and Run may not have seen:
// those of its newest slot, and of any slot that has only just closed or is still open.
func (l *Ledger) indexLatest(q Query) error {
	_, err := l.indexBids(max(q.Oldest, min(q.Newest, l.config.Closed())), q.Newest, sweepBids)
	return err
}

// sweepStore carries on an endless pass over the store, which finds the bids
// that repair has brought and those that a crash left without a row.
func (l *Ledger) sweepStore(closed auction.Slot) error {
	floor, err := l.indexBids(0, min(l.indexFrom, closed), sweepBids)
	if err != nil {
		return err
	}
	if l.indexFrom = floor - 1; floor == 0 {
		l.indexFrom = math.MaxUint64
	}
	return nil
}

// indexBids works down from the newest slot, and returns the oldest that it finished.
func (l *Ledger) indexBids(oldest, newest auction.Slot, enough int) (floor auction.Slot, err error) {
	refs, floor, err := l.config.Store.Refs(oldest, newest, enough)
	if err != nil || len(refs) == 0 {
		return floor, err
	}
	held, err := l.table.find(Query{Kind: Received, Oldest: floor, Newest: newest, Limit: maxScan})
	if err != nil {
		return floor, err
	}
	indexed := make(map[auction.Hash]bool, len(held))
	for _, row := range held {
		indexed[row.ID] = true
	}
	var rows []Row
	for _, ref := range refs {
		if indexed[ref.ID] {
			continue
		}
		row, err := l.rowFromStore(ref)
		if err == nil {
			rows = append(rows, row)
		} else if !errors.Is(err, store.ErrNotFound) {
			return floor, err
		}
	}
	if len(rows) > 0 && !l.config.Store.Writable() {
		return floor, kv.ErrUnwritable // what room is left is for the relay's votes
	}
	return floor, l.table.change(Received, addRow, rows)
}

func (l *Ledger) rowFromStore(ref auction.Ref) (Row, error) {
	record, err := l.config.Store.Record(ref)
	if err != nil {
		return Row{}, err
	}
	row, err := rowOf(record.Bid)
	row.ReceivedMs = record.ReceivedAt.UnixMilli()
	return row, err
}

// prune removes some rows of the bids that retention has deleted. Delivered blocks keep theirs.
func (l *Ledger) prune() error {
	keepsFrom := l.config.Store.KeepsFrom()
	if keepsFrom == 0 {
		return nil
	}
	rows, err := l.table.find(Query{Kind: Received, Newest: keepsFrom - 1, Limit: sweepBids})
	if err != nil {
		return err
	}
	return l.table.change(Received, removeRow, rows)
}
