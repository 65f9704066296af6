package registry

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The database holds:
//
//	"format"                  formatVersion
//	'r' bucket validator      the validator's record
//	's' bucket                the bucket's summary
const (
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

// table is the records on this relay's disk.
type table struct {
	db       *kv.DB
	writable func() bool
	// writing is held until a write is synced, so that a record which the next
	// writer finds in place is durable.
	writing   sync.Mutex
	summaryMu sync.Mutex
	summaries [buckets]summary
}

func openTable(files vfs.FS, dir string, writable func() bool, logger *slog.Logger) (t *table, err error) {
	options := &pebble.Options{FS: files, CacheSize: 8 << 20, MemTableSize: 4 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Keys and signatures do not compress.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	t = &table{writable: writable}
	t.db, err = kv.Open(kv.Config{Name: "registry", Dir: dir, Format: formatVersion, Options: options, Opened: t.loadSummaries, Logger: logger})
	return t, err
}

func (t *table) loadSummaries(db *pebble.DB) error {
	summaries := make([]summary, buckets)
	err := scan(db, bucket(0).key(summaryPrefix), bucket(buckets).key(summaryPrefix), func(key, value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &summaries[binary.BigEndian.Uint16(key[1:])])
		return err
	})
	if err == nil {
		t.setSummaries(summaries)
	}
	return err
}

func (t *table) close() error { return t.db.Close() }

func (t *table) get(validator auction.PublicKey) (held record, found bool, err error) {
	err = t.db.Read(func(db *pebble.DB) error {
		held, found, err = readRecord(db, validator)
		return err
	})
	return held, found, err
}

func readRecord(db *pebble.DB, validator auction.PublicKey) (held record, found bool, err error) {
	value, closer, err := db.Get(recordKey(validator))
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
	err = t.db.Write(func(db *pebble.DB) error {
		summaries := t.snapshot()
		for _, r := range newestOfEach(records) {
			held, found, err := readRecord(db, r.validator())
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
		return t.write(db, kept, summaries)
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

func (t *table) write(db *pebble.DB, records []record, summaries []summary) error {
	if len(records) == 0 {
		return nil
	}
	if t.writable != nil && !t.writable() {
		return kv.ErrUnwritable
	}
	batch := db.NewBatch()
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
		t.setSummaries(summaries)
	}
	return errors.Join(err, batch.Close())
}

func (t *table) setSummaries(summaries []summary) {
	t.summaryMu.Lock()
	defer t.summaryMu.Unlock()
	copy(t.summaries[:], summaries)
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
	err := t.db.Read(func(db *pebble.DB) error {
		return scan(db, b.key(recordPrefix), (b + 1).key(recordPrefix), func(_, value []byte) error {
			dst = append(dst, value...)
			return nil
		})
	})
	return dst, err
}

func scan(db *pebble.DB, from, to []byte, visit func(key, value []byte) error) error {
	iter, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		err = visit(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close())
}
