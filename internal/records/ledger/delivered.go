package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The delivered blocks are a replicated table of rows, keyed by slot and block hash.

// Deliver records a published block, and returns once a quorum has synced its row. If it fails, Run keeps trying.
func (l *Ledger) Deliver(bid *auction.Bid) error {
	row, err := rowOf(bid)
	if err != nil {
		return err
	}
	return l.save(context.Background(), &row)
}

// DeliveredID names the bid under which this relay knows a block to be delivered. It is zero if there is none.
func (l *Ledger) DeliveredID(slot auction.Slot, blockHash auction.Hash) (auction.Hash, error) {
	record, err := l.delivered.Get(blockKey(slot, blockHash))
	if record == nil {
		return auction.Hash{}, err
	}
	row, err := decodeRow(record)
	if row.isNotice() {
		return auction.Hash{}, err
	}
	return row.ID, err
}

// DeliveredIn returns the block that this relay knows to have been delivered in a slot, if there is one.
func (l *Ledger) DeliveredIn(slot auction.Slot) (row Row, found bool) {
	rows, _ := l.table.find(Query{Kind: Delivered, Oldest: slot, Newest: slot, Limit: 1})
	if len(rows) == 0 {
		return Row{}, false
	}
	return rows[0], true
}

func blockKey(slot auction.Slot, blockHash auction.Hash) []byte {
	return append(bigEndian(uint64(slot)), blockHash[:]...)
}

func deliveredKey(record []byte) ([]byte, bool) {
	row, err := decodeRow(record)
	return blockKey(row.Key.Slot, row.Rank.BlockHash), err == nil
}

// truer chooses between two records of one block. Each relay reports the most that the
// proposer can have been served, so the lowest report is the truest. Any report beats a notice.
func truer(a, b []byte) []byte {
	first, _ := decodeRow(a) // the table holds only rows that decode
	second, _ := decodeRow(b)
	order := first.Rank.Compare(&second.Rank)
	if first.isNotice() {
		order = -order
	}
	if cmp.Or(cmp.Compare(second.ReceivedMs, first.ReceivedMs), order, bytes.Compare(a, b)) > 0 {
		return b
	}
	return a
}

func indexDelivered(batch *pebble.Batch, before, after []byte) (err error) {
	if replaced, absent := decodeRow(before); absent == nil {
		err = removeRow(batch, replaced.list(), &replaced)
	}
	row, undecodable := decodeRow(after)
	return errors.Join(err, undecodable, addRow(batch, row.list(), &row))
}

// adoptedKey marks a ledger whose delivered rows are all in the replicated table.
var adoptedKey = []byte("ADOPTED")

// adoptRows takes in the delivered rows of an earlier release, which kept them in
// the indexes alone, and could keep several for one block. It may be interrupted.
func (l *Ledger) adoptRows() error {
	var adopted []byte
	err := l.table.db.Read(func(db *pebble.DB) (err error) {
		adopted, err = kv.Get(db, adoptedKey)
		return err
	})
	if err != nil || adopted != nil {
		return err
	}
	q := All(Delivered)
	for q.Limit = maxScan / 2; ; {
		rows, err := l.table.find(q)
		if err == nil {
			err = l.adopt(rows)
		}
		if err != nil {
			return err
		}
		if len(rows) < q.Limit {
			return l.table.db.Write(func(db *pebble.DB) error { return db.Set(adoptedKey, nil, pebble.Sync) })
		}
		q.Newest = rows[len(rows)-1].Key.Slot
	}
}

func (l *Ledger) adopt(rows []Row) error {
	var records [][]byte
	for _, row := range rows {
		records = append(records, row.encode())
	}
	if err := l.delivered.Absorb(records); err != nil {
		return err
	}
	return l.table.change(Delivered, removeRow, slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
		id, err := l.DeliveredID(row.Key.Slot, row.Rank.BlockHash)
		return err != nil || id == row.ID
	}))
}
