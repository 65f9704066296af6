package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tollgate-relay/tollgate/internal/logging"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

// The database holds:
//
//	"format"                  formatVersion
//	'r' bucket validator      the validator's record
//	's' bucket                the bucket's summary
const (
	formatKey     = "format"
	formatVersion = "1"
	recordPrefix  = 'r'
	summaryPrefix = 's'
)

// bucket is a share of the validators, the unit in which relays compare copies.
type bucket uint16

// buckets gives a million validators 44 KB of records in each.
const buckets = 4096

// bucketOf uses the low bits of the key's x coordinate, which are evenly spread.
func bucketOf(validator auction.PublicKey) bucket {
	return bucket(binary.BigEndian.Uint16(validator[validatorSize-2:]) % buckets)
}

func (b bucket) key(prefix byte) []byte {
	return binary.BigEndian.AppendUint16(append(make([]byte, 0, 3+validatorSize), prefix), uint16(b))
}

func recordKey(validator auction.PublicKey) []byte {
	return append(bucketOf(validator).key(recordPrefix), validator[:]...)
}

// summary is stored with its bucket, so that starting up reads no records.
type summary struct {
	Digest digest
	Count  uint32
}

var (
	errClosed     = errors.New("the registry is closed")
	errUnwritable = errors.New("the disk takes no more writes")
)

// table is the records on this relay's disk.
type table struct {
	writable func() bool

	open sync.RWMutex // held for reading while db is in use
	db   *pebble.DB

	// writing is held until a write is synced, so that a record which the next
	// writer finds in place is durable.
	writing   sync.Mutex
	summaryMu sync.Mutex
	summaries [buckets]summary
}

func openTable(dir string, writable func() bool, logger *slog.Logger) (*table, error) {
	options := &pebble.Options{CacheSize: 8 << 20, MemTableSize: 4 << 20}
	options.Logger = logging.Pebble{Log: logger, ErrorsAt: slog.LevelError}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Keys and signatures do not compress.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	t := &table{db: db, writable: writable}
	if err := errors.Join(t.checkFormat(), t.loadSummaries()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return t, nil
}

func (t *table) checkFormat() error {
	version, closer, err := t.db.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return t.db.Set([]byte(formatKey), []byte(formatVersion), pebble.Sync)
	} else if err != nil {
		return err
	}
	if string(version) != formatVersion {
		err = fmt.Errorf("they are in format %s, but this version of Tollgate reads format %s: upgrade it, or remove the directory to refill it from peers", version, formatVersion)
	}
	return errors.Join(err, closer.Close())
}

func (t *table) loadSummaries() error {
	return t.scan(bucket(0).key(summaryPrefix), bucket(buckets).key(summaryPrefix), func(key, value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &t.summaries[binary.BigEndian.Uint16(key[1:])])
		return err
	})
}

func (t *table) close() error {
	t.open.Lock()
	defer t.open.Unlock()
	db := t.db
	if t.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

// use runs work unless the table is closed, as a peer's call may come at any time.
func (t *table) use(work func() error) error {
	t.open.RLock()
	defer t.open.RUnlock()
	if t.db == nil {
		return errClosed
	}
	return work()
}

func (t *table) get(validator auction.PublicKey) (held record, found bool, err error) {
	err = t.use(func() error {
		held, found, err = t.read(validator)
		return err
	})
	return held, found, err
}

func (t *table) read(validator auction.PublicKey) (held record, found bool, err error) {
	value, closer, err := t.db.Get(recordKey(validator))
	if errors.Is(err, pebble.ErrNotFound) {
		return held, false, nil
	} else if err != nil {
		return held, false, err
	}
	copy(held[:], value)
	return held, true, closer.Close()
}

// merge keeps the records that supersede those held, and returns them once
// they are synced.
func (t *table) merge(records []record) (kept []record, err error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	err = t.use(func() error {
		summaries := t.snapshot()
		for _, r := range newestOfEach(records) {
			held, found, err := t.read(r.validator())
			if err != nil {
				return err
			}
			s := &summaries[bucketOf(r.validator())]
			switch {
			case !found:
				s.Count++
			case r.supersedes(&held):
				s.Digest ^= held.digest()
			default:
				continue
			}
			s.Digest ^= r.digest()
			kept = append(kept, *r)
		}
		return t.write(kept, summaries)
	})
	return kept, err
}

func newestOfEach(records []record) map[auction.PublicKey]*record {
	newest := make(map[auction.PublicKey]*record, len(records))
	for i := range records {
		r := &records[i]
		if other, seen := newest[r.validator()]; !seen || r.supersedes(other) {
			newest[r.validator()] = r
		}
	}
	return newest
}

func (t *table) write(records []record, summaries []summary) error {
	if len(records) == 0 {
		return nil
	}
	if t.writable != nil && !t.writable() {
		return errUnwritable
	}
	batch := t.db.NewBatch()
	var problems []error
	for i := range records {
		problems = append(problems, batch.Set(recordKey(records[i].validator()), records[i][:], nil))
	}
	for b, s := range summaries {
		if s != t.summaries[b] {
			encoded, err := binary.Append(nil, binary.BigEndian, s)
			problems = append(problems, err, batch.Set(bucket(b).key(summaryPrefix), encoded, nil))
		}
	}
	err := errors.Join(problems...)
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil {
		t.summaryMu.Lock()
		copy(t.summaries[:], summaries)
		t.summaryMu.Unlock()
	}
	return errors.Join(err, batch.Close())
}

// snapshot returns a copy of every bucket's summary.
func (t *table) snapshot() []summary {
	t.summaryMu.Lock()
	defer t.summaryMu.Unlock()
	summaries := t.summaries
	return summaries[:]
}

func (t *table) count() (n int) {
	for _, s := range t.snapshot() {
		n += int(s.Count)
	}
	return n
}

// appendBucket appends a bucket's records to dst.
func (t *table) appendBucket(dst []byte, b bucket) ([]byte, error) {
	err := t.use(func() error {
		return t.scan(b.key(recordPrefix), (b + 1).key(recordPrefix), func(_, value []byte) error {
			dst = append(dst, value...)
			return nil
		})
	})
	return dst, err
}

func (t *table) scan(from, to []byte, visit func(key, value []byte) error) error {
	iter, err := t.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		err = visit(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close())
}
