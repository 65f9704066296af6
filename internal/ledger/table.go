package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/logging"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

const (
	// maxScan bounds the rows that one query may look at.
	maxScan = 20_000
	// damagedMark is a file that asks for the table to be emptied at the next start.
	damagedMark = "DAMAGED"
)

var (
	errClosed     = errors.New("the ledger is closed")
	errUnwritable = errors.New("the disk takes no more writes")
	errTooBroad   = auction.Refuse(auction.TooLarge, "the query would scan over %d rows: leave out order_by, or add a narrower filter", maxScan)
)

// table is the rows on this relay's disk.
type table struct {
	writable func() bool

	mu sync.RWMutex // held for reading while db is in use
	db *pebble.DB
}

// openTable starts afresh if the table is corrupt, since every row can be had
// again from the store or from peers.
func openTable(dir string, writable func() bool, log *slog.Logger) (*table, error) {
	mark := filepath.Join(dir, damagedMark)
	options := &pebble.Options{
		CacheSize: 4 << 20, MemTableSize: 1 << 20, MaxOpenFiles: 64, Logger: logging.Pebble{Log: log, ErrorsAt: slog.LevelError},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {
			log.Error("the ledger is corrupt: restart this relay to rebuild it", "marked", os.WriteFile(mark, nil, 0o600) == nil)
		}},
	}
	var db *pebble.DB
	_, err := os.Stat(mark)
	damaged := err == nil
	if !damaged {
		db, err = pebble.Open(dir, options)
	}
	if damaged || pebble.IsCorruptionError(err) {
		log.Warn("rebuilding a corrupt ledger", "dir", dir)
		if err = os.RemoveAll(dir); err == nil {
			db, err = pebble.Open(dir, options)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := checkFormat(db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &table{db: db, writable: writable}, nil
}

func checkFormat(db *pebble.DB) error {
	version, held, err := db.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return db.Set([]byte(formatKey), []byte(formatVersion), pebble.Sync)
	} else if err != nil {
		return err
	}
	defer held.Close()
	if string(version) != formatVersion {
		return fmt.Errorf("it is in format %s, but this version of Tollgate reads format %s: upgrade, or remove the folder to refill it from peers", version, formatVersion)
	}
	return nil
}

func (t *table) close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	db := t.db
	if t.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

// use runs work unless the table is closed, as a peer's call may come at any time.
func (t *table) use(work func(*pebble.DB) error) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.db == nil {
		return errClosed
	}
	return work(t.db)
}

// change returns once the batch is synced.
func (t *table) change(rows []Row, edit func(*pebble.Batch, *Row) error) error {
	if len(rows) == 0 {
		return nil
	}
	if !t.writable() {
		return errUnwritable
	}
	return t.use(func(db *pebble.DB) error {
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
	err = t.use(func(db *pebble.DB) error {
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
