package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// sweepBids is about how many bids are checked for a row in one step.
const sweepBids = 2048

// The ledger's claims about its received rows.
var (
	// sweptKey has the slot from which on every bid has a row, unless the store says that it is unlisted.
	sweptKey = []byte("SWEPT")
	// repairedKey has the first slot and the voters of the roster under which repair last found that this relay's bids were all there.
	repairedKey = []byte("REPAIRED")
)

var errIndexing = errors.New("this voter has yet to list some of its bids")

// indexFor gives a row to every bid that a query may want, or fails.
func (l *Ledger) indexFor(ctx context.Context, q Query) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	for ctx.Err() == nil {
		if done, err := l.indexSome(q.Oldest, q.Newest); done || err != nil {
			return err
		}
	}
	return errIndexing
}

// indexSome takes one step toward a row for every bid of some slots.
func (l *Ledger) indexSome(oldest, newest auction.Slot) (done bool, err error) {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	refs, err := l.config.Store.Unlisted(oldest, newest, sweepBids)
	if err == nil && len(refs) > 0 {
		if err = l.addRows(refs); err == nil {
			err = l.config.Store.Listed(refs)
		}
	}
	if err != nil || len(refs) == sweepBids {
		return false, err
	}
	// A ledger that is new, or of an earlier release, is swept once from the top.
	claim, err := l.table.claim(sweptKey)
	swept := auction.Slot(math.MaxUint64)
	if len(claim) == 8 {
		swept = auction.Slot(binary.BigEndian.Uint64(claim))
	}
	switch {
	case err != nil || swept <= oldest:
		return err == nil, err
	case oldest == newest:
		_, err = l.indexBids(oldest, newest, 1)
		return err == nil, err
	}
	floor, err := l.indexBids(0, swept-1, sweepBids)
	if err != nil {
		return false, err
	}
	return floor <= oldest, l.table.setClaim(sweptKey, claim, bigEndian(uint64(floor)))
}

// hasAllBids reports whether this relay's store has every bid that it should, so that a quorum with it in meets every bid's holders.
func (l *Ledger) hasAllBids() bool {
	if l.delivered.Counts() != nil {
		return false
	}
	view := l.delivered.View()
	claim := bigEndian(uint64(view.From)) // the same voters may come back after others have held bids
	for _, voter := range view.Roster.AllVoters() {
		claim = binary.BigEndian.AppendUint16(claim, uint16(voter))
	}
	held, err := l.table.claim(repairedKey)
	switch {
	case err == nil && bytes.Equal(held, claim):
		return true
	case view.Previous != nil || l.config.Repaired == nil || !l.config.Repaired():
		return false
	}
	_ = l.table.setClaim(repairedKey, held, claim) // or else repair is asked again
	return true
}

// sweepStore carries on an endless pass over the store, which restores any row that is missing although its bid is marked as listed.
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
	return floor, l.addRows(slices.DeleteFunc(refs, func(ref auction.Ref) bool { return indexed[ref.ID] }))
}

func (l *Ledger) addRows(refs []auction.Ref) error {
	var rows []Row
	var gone []auction.Slot
	for _, ref := range refs {
		row, err := l.rowFromStore(ref)
		switch {
		case err == nil:
			rows = append(rows, row)
		case errors.Is(err, store.ErrNotFound):
			if !l.hasRow(ref) {
				gone = append(gone, ref.Slot)
			}
		default:
			return err
		}
	}
	if len(gone) > 0 {
		if err := l.disown(slices.Min(gone), slices.Max(gone)+1); err != nil {
			return err
		}
	}
	if len(rows) > 0 && !l.config.Store.Writable() && l.config.Store.Space().Free <= lastTraceRoom {
		return kv.ErrUnwritable // what room is left is for the relay's votes
	}
	return l.table.change(Received, addRow, rows)
}

func (l *Ledger) hasRow(ref auction.Ref) bool {
	rows, _ := l.table.find(Query{Kind: Received, Oldest: ref.Slot, Newest: ref.Slot, BlockHash: &ref.BlockHash, Limit: maxScan}) // or it counts as lacking one
	return slices.ContainsFunc(rows, func(row Row) bool { return row.ID == ref.ID })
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

// prune removes some rows that are past their retention. Delivered blocks keep theirs.
func (l *Ledger) prune() error {
	keepsFrom := l.tracesFrom()
	if err := l.reviewTenures(0, 0); err != nil || keepsFrom == 0 {
		return err
	}
	rows, err := l.table.find(Query{Kind: Received, Newest: keepsFrom - 1, Limit: sweepBids})
	if err != nil {
		return err
	}
	return l.table.change(Received, removeRow, rows)
}
