package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The delivered blocks are a replicated table of rows, keyed by slot and block hash.

// Deliver records a published block, and returns once a quorum has synced its row. If it fails, Run keeps trying.
func (l *Ledger) Deliver(bid *auction.Bid) error {
	return l.record(context.Background(), bid, reportMark)
}

// Infer is Deliver for a block that could have been signed at another of its values.
func (l *Ledger) Infer(bid *auction.Bid) error {
	return l.record(context.Background(), bid, inferenceMark)
}

// Contest is Infer for a block that is known at another value, which may have been served.
func (l *Ledger) Contest(bid *auction.Bid) error {
	return l.record(context.Background(), bid, contestMark)
}

// Estimate is Deliver for a block of which a better bid may have been served. The relay that did so then raises the row.
func (l *Ledger) Estimate(bid *auction.Bid) error {
	return l.record(context.Background(), bid, estimateMark)
}

// EstimateTrace is Estimate for a copy that may be a spoilt twin of the one delivered. Its row has no ID.
func (l *Ledger) EstimateTrace(bid *auction.Bid, contested bool) error {
	row, err := rowOf(bid)
	if err != nil {
		return err
	}
	if row.ID, row.ReceivedMs = (auction.Hash{}), estimateMark; contested {
		row.ReceivedMs = contestMark
	}
	return l.save(context.Background(), &row)
}

// Suppose is Deliver for a public block that another relay may have sold. Any other row replaces it.
func (l *Ledger) Suppose(bid *auction.Bid, contested bool) error {
	if contested {
		return l.record(context.Background(), bid, supposedContestMark)
	}
	return l.record(context.Background(), bid, supposedMark)
}

func (l *Ledger) record(ctx context.Context, bid *auction.Bid, mark int64) error {
	row, err := rowOf(bid)
	if err != nil {
		return err
	}
	row.ReceivedMs = mark
	return l.save(ctx, &row)
}

// DeliveredID names the bid under which this relay knows a block to be delivered. It is zero if there is none.
// A row that was made from staged copies names none, and stands for whichever of the valid bids has its rank.
func (l *Ledger) DeliveredID(slot auction.Slot, blockHash auction.Hash, valid ...*auction.Bid) (auction.Hash, error) {
	record, err := l.delivered.Get(blockKey(slot, blockHash))
	if record == nil {
		return auction.Hash{}, err
	}
	row, err := decodeRow(record)
	if row.isNotice() || row.IsSupposed() {
		return auction.Hash{}, err
	}
	for _, bid := range valid {
		if row.ID == (auction.Hash{}) && bid.Rank == row.Rank {
			return bid.ID, err
		}
	}
	return row.ID, err
}

// DeliveredIn returns the block that this relay knows to have been delivered in a slot, if there is one.
func (l *Ledger) DeliveredIn(slot auction.Slot) (row Row, found bool) {
	rows, _ := l.table.find(Query{Kind: Delivered, Oldest: slot, Newest: slot, Limit: 1})
	if len(rows) == 0 || rows[0].IsSupposed() {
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

// A delivered block's row has one of these in place of a time.
const (
	supposedContestMark = iota - 4
	supposedMark
	noticeMark
	// estimateMark is on the best bid that is known to be valid, when a better one may have been served.
	estimateMark
	// reportMark is on the only value at which the block can have been signed.
	reportMark
	// inferenceMark is on the last of several that the proposer can have been served.
	inferenceMark
	// contestMark is on an inference that another known value contradicts.
	contestMark
)

var leastSureFirst = []int64{supposedMark, supposedContestMark, noticeMark, estimateMark, inferenceMark, contestMark, reportMark}

// IsInferred reports whether a delivered block may have been signed at another of the values at which it was bid.
func (r *Row) IsInferred() bool {
	return r.IsSupposed() || r.IsContested() || r.ReceivedMs == estimateMark || r.ReceivedMs == inferenceMark
}

// IsContested reports whether another value is known to have been on offer, so that none may be stated.
func (r *Row) IsContested() bool {
	return r.ReceivedMs == contestMark || r.ReceivedMs == supposedContestMark
}

// IsSupposed reports whether nobody knows that this network sold a public block.
func (r *Row) IsSupposed() bool {
	return r.ReceivedMs == supposedMark || r.ReceivedMs == supposedContestMark
}

// compareTruth puts the truer of two rows of one block first: the surer, and then the higher estimate or else the lower.
func compareTruth(a, b *Row) int {
	order := a.Rank.Compare(&b.Rank)
	if a.ReceivedMs <= estimateMark {
		order = -order
	}
	return cmp.Or(cmp.Compare(slices.Index(leastSureFirst, b.ReceivedMs), slices.Index(leastSureFirst, a.ReceivedMs)), order)
}

func truer(a, b []byte) []byte {
	first, _ := decodeRow(a) // the table holds only rows that decode
	second, _ := decodeRow(b)
	if cmp.Or(compareTruth(&first, &second), bytes.Compare(a, b)) > 0 {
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
	adopted, err := l.table.claim(adoptedKey)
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
