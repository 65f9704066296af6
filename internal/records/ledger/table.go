package ledger

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxScan bounds the rows that one query may look at.
const maxScan = 20_000

var errTooBroad = auction.Refuse(auction.TooLarge, "the query would scan over %d rows: leave out order_by, or add a narrower filter", maxScan)

// table is the rows on this relay's disk. Each can be had again from the store or from peers.
type table struct {
	db       *kv.DB
	writable func() bool
}

func openTable(dir string, writable func() bool, log *slog.Logger) (*table, error) {
	db, err := kv.Open(kv.Config{
		Name: "ledger", Dir: dir, Format: formatVersion, Logger: log,
		Options: &pebble.Options{CacheSize: 4 << 20, MemTableSize: 1 << 20, MaxOpenFiles: 64},
	})
	return &table{db: db, writable: writable}, err
}

// change returns once the batch is synced.
func (t *table) change(rows []Row, edit func(*pebble.Batch, *Row) error) error {
	if len(rows) == 0 {
		return nil
	}
	if !t.writable() {
		return kv.ErrUnwritable
	}
	return t.db.Write(func(db *pebble.DB) error {
		batch := db.NewBatch()
		defer batch.Close()
		for i := range rows {
			if err := edit(batch, &rows[i]); err != nil {
				return err
			}
		}
		return batch.Commit(pebble.Sync)
	})
}

func (t *table) add(kind Kind, rows []Row) error {
	return t.change(rows, func(batch *pebble.Batch, row *Row) error {
		value, err := cbor.Marshal(row)
		for _, key := range keysOf(kind, row) {
			err = errors.Join(err, batch.Set(key, value, nil))
		}
		return err
	})
}

func (t *table) remove(kind Kind, rows []Row) error {
	return t.change(rows, func(batch *pebble.Batch, row *Row) (err error) {
		for _, key := range keysOf(kind, row) {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}

func (t *table) find(q Query) (rows []Row, err error) {
	if q.Oldest > q.Newest {
		return nil, nil
	}
	err = t.db.Read(func(db *pebble.DB) error {
		lower, upper := q.index().bounds(q.Oldest, q.Newest)
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		rows, err = scan(it, q)
		return errors.Join(err, it.Close())
	})
	return rows, err
}

func scan(it *pebble.Iterator, q Query) (rows []Row, err error) {
	first, next := it.Last, it.Prev
	if q.Order == LowestFirst {
		first, next = it.First, it.Next
	}
	for ok, seen := first(), 0; ok && len(rows) < q.Limit; ok, seen = next(), seen+1 {
		if seen == maxScan {
			return nil, errTooBroad
		}
		var row Row
		if err := cbor.Unmarshal(it.Value(), &row); err != nil {
			return nil, err
		}
		if q.matches(&row) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}
