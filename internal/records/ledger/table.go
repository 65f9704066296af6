package ledger

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxScan bounds the rows that one query may look at.
const maxScan = 20_000

var errTooBroad = auction.Refuse(auction.TooLarge, "the query would scan over %d rows: leave out order_by, give a limit, or add a narrower filter", maxScan)

var errClaimChanged = errors.New("the ledger's database has been replaced")

// table is the indexes of rows on this relay's disk. Each can be had again from the store or from peers.
type table struct{ db *kv.DB }

// change edits rows, and returns once that is synced.
func (t *table) change(kind Kind, edit func(*pebble.Batch, Kind, *Row) error, rows []Row) error {
	if len(rows) == 0 {
		return nil
	}
	return t.db.Write(func(db *pebble.DB) error {
		return kv.Commit(db, pebble.Sync, func(batch *pebble.Batch) (err error) {
			for i := range rows {
				err = errors.Join(err, edit(batch, kind, &rows[i]))
			}
			return err
		})
	})
}

// claim returns what is stored under one of the ledger's own keys, or nil.
func (t *table) claim(key []byte) (value []byte, err error) {
	err = t.db.Read(func(db *pebble.DB) error {
		value, err = kv.Get(db, key)
		return err
	})
	return value, err
}

// setClaim fails if the claim has changed, as it does when the database has been given up.
func (t *table) setClaim(key, before, after []byte) error {
	return t.db.Write(func(db *pebble.DB) error {
		if held, err := kv.Get(db, key); err != nil || !bytes.Equal(held, before) {
			return cmp.Or(err, errClaimChanged)
		}
		return db.Set(key, after, pebble.Sync)
	})
}

func addRow(batch *pebble.Batch, kind Kind, row *Row) (err error) {
	value := row.encode()
	for _, key := range keysOf(kind, row) {
		err = errors.Join(err, batch.Set(key, value, nil))
	}
	return err
}

func removeRow(batch *pebble.Batch, kind Kind, row *Row) (err error) {
	for _, key := range keysOf(kind, row) {
		err = errors.Join(err, batch.Delete(key, nil))
	}
	return err
}

func (t *table) find(q Query) ([]Row, error) {
	if q.Order == LowestFirst {
		return t.scan(q, kv.Ascending)
	}
	return t.scan(q, kv.Descending)
}

func (t *table) scan(q Query, order kv.Order) (rows []Row, err error) {
	if q.Oldest > q.Newest || q.Limit == 0 {
		return nil, nil
	}
	lower, upper := q.index().bounds(q.Oldest, q.Newest)
	if q.After != nil {
		upper = q.index().key(q.After)
	}
	seen := 0
	err = t.db.Read(func(db *pebble.DB) error {
		return kv.Scan(db, lower, upper, order, func(_, value []byte) error {
			if seen++; seen > maxScan {
				return errTooBroad
			}
			row, err := decodeRow(value)
			if err == nil && q.matches(&row) {
				if rows = append(rows, row); q.isFull(rows) {
					return kv.ErrStop
				}
			}
			return err
		})
	})
	return rows, err
}
