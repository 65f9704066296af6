package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The delivered blocks are a replicated table of rows, keyed by slot and block hash.

// Sale is what a relay has found out about a published block.
type Sale struct {
	Bid *auction.Bid
	// Root is the signed block's.
	Root auction.Hash
	// Value is what the proposer signed if Sure is set, and otherwise a guess.
	Value auction.Value
	Sure  bool
	// TraceOnly is set if Bid may be a spoilt twin of the one delivered. Its row has no ID.
	TraceOnly bool
}

// Sold records a published block, and returns once a quorum has synced its row. If it fails, Run keeps trying.
func (l *Ledger) Sold(sale Sale) error {
	row, err := rowOf(sale.Bid)
	if err != nil {
		return err
	}
	if row.Rank.Value, row.ReceivedMs = sale.Value, likelyMark; sale.Sure {
		row.ReceivedMs = sureMark
	}
	if sale.TraceOnly {
		row.ID = auction.Hash{}
	}
	return l.save(context.Background(), &row)
}

// Deliver is Sold for a bid that is known to be the one signed.
func (l *Ledger) Deliver(bid *auction.Bid) error {
	return l.Sold(Sale{Bid: bid, Value: bid.Rank.Value, Sure: true})
}

// Settled reports whether a block has a row here that states a value. A row that an earlier release has listed so is left as it is.
func (l *Ledger) Settled(slot auction.Slot, blockHash auction.Hash) bool {
	record, _ := l.delivered.Get(blockKey(slot, blockHash)) // the block is then recorded once more
	row, err := decodeRow(record)
	return err == nil && !row.isNotice() && !row.IsSupposed() && !row.IsContested()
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

// A delivered block's row has one of these in place of a time. Only the two that are explained are still written.
const (
	supposedContestMark = iota - 4
	supposedMark
	noticeMark
	estimateMark
	// sureMark is on the only value at which the block can have been signed.
	sureMark
	inferenceMark
	// likelyMark is on a guess, which is never listed as the row's value.
	likelyMark
)

var leastSureFirst = []int64{supposedMark, supposedContestMark, noticeMark, estimateMark, inferenceMark, likelyMark, sureMark}

// isNotice reports whether an earlier release wrote the row to say only that its block was published. It is in no answer: see adoptNotices.
func (r *Row) isNotice() bool { return r.ReceivedMs == noticeMark }

// list returns the list in which a delivered block's row is indexed.
func (r *Row) list() Kind {
	if r.isNotice() {
		return noticed
	}
	return Delivered
}

// IsInferred reports whether a delivered block may have been signed at another of the values at which it was bid.
func (r *Row) IsInferred() bool {
	return r.IsSupposed() || r.IsContested() || r.ReceivedMs == estimateMark || r.ReceivedMs == inferenceMark
}

// IsContested reports whether the row's value is a guess, so that none may be stated.
func (r *Row) IsContested() bool {
	return r.ReceivedMs == likelyMark || r.ReceivedMs == supposedContestMark
}

// IsSupposed reports whether nobody knows that this network sold a public block.
func (r *Row) IsSupposed() bool {
	return r.ReceivedMs == supposedMark || r.ReceivedMs == supposedContestMark
}

// compareTruth puts the truer of two rows of one block first: the surer, then one that names a valid bid, and then the higher estimate or else the lower.
func compareTruth(a, b *Row) int {
	order := a.Rank.Compare(&b.Rank)
	if a.ReceivedMs <= estimateMark {
		order = -order
	} else if unnamed := (auction.Hash{}); (a.ID == unnamed) != (b.ID == unnamed) {
		order = b.ID.Compare(a.ID)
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

// adoptNotices lists the blocks that an earlier release had published, and had yet to record when it stopped.
func (l *Ledger) adoptNotices() error {
	notices, err := l.table.find(Query{Kind: noticed, Newest: math.MaxUint64, Limit: maxScan / 2})
	var records [][]byte
	for _, row := range notices {
		row.ReceivedMs = likelyMark
		records = append(records, row.encode())
	}
	if len(records) == 0 {
		return err
	}
	return l.delivered.Absorb(records)
}

// adoptNoticesOnceSettled first lets the voters' rows replace the notices of a folder that is behind. An adopted one would outrank those.
func (l *Ledger) adoptNoticesOnceSettled(ctx context.Context) {
	for !l.delivered.IsSettled() || l.adoptNotices() != nil {
		if !wait.For(ctx, closePoll/5) {
			return
		}
	}
}
