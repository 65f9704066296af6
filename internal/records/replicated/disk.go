package replicated

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// The database holds:
//
//	"format"            1, or Config.Format
//	"PARTIAL"           while the copy is not whole: the roster that it joins, or zero or nothing
//	"CARRIES"           the Serial of the last roster under which it was settled
//	"tally"             package kv's count of the writes
//	'd' bucket key      the digest of a bulky table's record
//	'r' bucket key      the key's record
//	's' bucket          the bucket's summary
const (
	digestPrefix  = 'd'
	recordPrefix  = 'r'
	summaryPrefix = 's'
)

var errMalformed = errors.New("malformed record or request")

// bucket is a share of the keys, the unit in which relays compare copies.
type bucket uint16

const (
	// buckets gives a million registrations 44 KB in each.
	buckets    = 4096
	bucketSize = 2
)

// bucketOf goes by the end of a key, so the bytes of a bucket's number name that bucket.
func bucketOf(key []byte) bucket {
	return bucket(binary.BigEndian.Uint16(key[len(key)-bucketSize:]) % buckets)
}

func (b bucket) key(prefix byte) []byte {
	return binary.BigEndian.AppendUint16([]byte{prefix}, uint16(b))
}

func recordKey(key []byte) []byte { return append(bucketOf(key).key(recordPrefix), key...) }

// summary is stored with its bucket, so that starting up reads no records.
type summary struct {
	// Digest is the XOR of the first 8 bytes of each record's SHA-256.
	Digest uint64
	Count  uint32
}

// replace accounts for a change. Before is nil for a new key, and after for one that is deleted.
func (s *summary) replace(before, after []byte) {
	if before == nil {
		s.Count++
	} else {
		s.Digest ^= digestOf(before)
	}
	if after == nil {
		s.Count--
	} else {
		s.Digest ^= digestOf(after)
	}
}

func digestOf(record []byte) uint64 {
	sum := sha256.Sum256(record)
	return binary.BigEndian.Uint64(sum[:])
}

type summaries struct {
	mu  sync.Mutex
	all [buckets]summary
	// sum is their total, or nil if that has to be worked out again.
	sum *summary
	// doubted is set once the database has lost data, which the stored summaries may still count.
	doubted atomic.Bool
}

func (s *summaries) load(db *pebble.DB) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.all[:])
	s.sum = nil
	if s.doubted.Load() {
		return s.recount(db)
	}
	return kv.Scan(db, bucket(0).key(summaryPrefix), bucket(buckets).key(summaryPrefix), kv.Ascending, func(key, value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &s.all[bucketOf(key)])
		return err
	})
}

// recount makes the summaries anew from the records, or a refill would pass over a bucket that seems complete.
func (s *summaries) recount(db *pebble.DB) error {
	err := kv.Scan(db, bucket(0).key(recordPrefix), bucket(buckets).key(recordPrefix), kv.Ascending, func(key, record []byte) error {
		s.all[bucketOf(key)].replace(nil, record)
		return nil
	})
	if err != nil {
		return err
	}
	err = kv.Commit(db, pebble.Sync, func(batch *pebble.Batch) (err error) {
		for b, one := range &s.all {
			encoded, _ := binary.Append(nil, binary.BigEndian, one) // numbers always encode
			err = errors.Join(err, batch.Set(bucket(b).key(summaryPrefix), encoded, nil))
		}
		return err
	})
	s.doubted.Store(err != nil)
	return err
}

func (t *Table) damaged() {
	t.summaries.doubted.Store(true)
	t.tell((*standing.Copy).Forget)
}

func (s *summaries) get(b bucket) summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all[b]
}

func (s *summaries) copy() []summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.all[:])
}

func (s *summaries) set(changed map[bucket]*summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for b, one := range changed {
		s.all[b], s.sum = *one, nil
	}
}

func (s *summaries) total() summary {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sum == nil {
		s.sum = new(summary)
		for _, one := range &s.all {
			s.sum.Digest ^= one.Digest
			s.sum.Count += one.Count
		}
	}
	return *s.sum
}

// Count returns how many records this relay holds.
func (t *Table) Count() int { return int(t.summaries.total().Count) }

// Digest changes whenever a record does.
func (t *Table) Digest() uint64 { return t.summaries.total().Digest }

// stored returns the disk's record for a key, or nil if it has none.
func (t *Table) stored(key []byte) (record []byte, err error) {
	if len(key) < bucketSize {
		return nil, errMalformed
	}
	err = t.db.Read(func(db *pebble.DB) error {
		record, err = kv.Get(db, recordKey(key))
		return err
	})
	return record, err
}

// Each visits all of this relay's records. Visit must not use the table.
func (t *Table) Each(visit func(record []byte)) error { return t.eachIn(0, buckets, visit) }

func (t *Table) eachIn(from, to bucket, visit func(record []byte)) error {
	return t.db.Read(func(db *pebble.DB) error { return scanRecords(db, from, to, visit) })
}

func scanRecords(db *pebble.DB, from, to bucket, visit func(record []byte)) error {
	return kv.Scan(db, from.key(recordPrefix), to.key(recordPrefix), kv.Ascending, func(_, record []byte) error {
		visit(bytes.Clone(record))
		return nil
	})
}

// loading returns what is to run whenever the database has been opened. Config.Load is part of it until that has worked once.
func (t *Table) loading() func(*pebble.DB) error {
	load := t.config.Load
	return func(db *pebble.DB) error {
		err := t.opened(db)
		if err == nil && load != nil {
			if err = scanRecords(db, 0, buckets, load); err == nil {
				load = nil
			}
		}
		return err
	}
}

// Absorb merges records into this relay's copy alone, and returns once they are synced.
func (t *Table) Absorb(records [][]byte) error {
	_, _, err := t.merge(records)
	return err
}

// change is what a merge did to one key.
type change struct{ before, after []byte }

// merge returns, once they are synced, the records that it changed, and the ones that now differ from what was offered.
func (t *Table) merge(records [][]byte) (changed, differing [][]byte, err error) {
	if t.config.Needless != nil {
		records = slices.DeleteFunc(slices.Clone(records), t.config.Needless)
	}
	offered, err := t.byKey(records)
	if err != nil || len(offered) == 0 {
		return nil, nil, err
	}
	t.keepUp(offered)
	if t.config.Offered != nil {
		for _, record := range records {
			t.config.Offered(record)
		}
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	changes := map[string]change{}
	err = t.db.Write(func(db *pebble.DB) error {
		for key, records := range offered {
			before, err := kv.Get(db, recordKey([]byte(key)))
			if err != nil {
				return err
			}
			after, differs := t.join(before, records)
			if differs {
				differing = append(differing, after)
			}
			if !bytes.Equal(before, after) {
				changes[key], changed = change{before, after}, append(changed, after)
			}
		}
		return t.write(changes)
	})
	if err != nil {
		return nil, nil, err
	}
	for _, c := range changes {
		if c.before != nil {
			t.forget(c.before)
		}
	}
	return changed, differing, nil
}

func (t *Table) byKey(records [][]byte) (map[string][][]byte, error) {
	grouped := make(map[string][][]byte, len(records))
	for _, record := range records {
		key, ok := t.config.Key(record)
		if !ok || len(key) < bucketSize {
			return nil, errMalformed
		}
		grouped[string(key)] = append(grouped[string(key)], record)
	}
	return grouped, nil
}

// join merges records into one that may be nil, and says whether the result differs from any of them.
func (t *Table) join(held []byte, records [][]byte) (joined []byte, differs bool) {
	if joined = held; joined == nil {
		joined = records[0]
	}
	for _, record := range records {
		joined = t.config.Merge(joined, record)
	}
	for _, record := range records {
		differs = differs || !bytes.Equal(joined, record)
	}
	return joined, differs
}

func (t *Table) write(changes map[string]change) error {
	if len(changes) > 0 && t.config.Writable != nil && !t.config.Writable() {
		return kv.ErrUnwritable
	}
	touched := map[bucket]*summary{}
	err := t.db.CommitTallied(func(batch *pebble.Batch) (err error) {
		for key, c := range changes {
			b := bucketOf([]byte(key))
			if touched[b] == nil {
				touched[b] = new(t.summaries.get(b))
			}
			if touched[b].replace(c.before, c.after); c.after == nil {
				err = errors.Join(err, batch.Delete(recordKey([]byte(key)), nil))
			} else {
				err = errors.Join(err, batch.Set(recordKey([]byte(key)), c.after, nil))
			}
			if t.config.Bulky {
				err = errors.Join(err, noteDigest(batch, []byte(key), c.after))
			}
			if t.config.Index != nil && (c.after != nil || t.config.Bulky) {
				err = errors.Join(err, t.config.Index(batch, c.before, c.after))
			}
		}
		for b, s := range touched {
			encoded, _ := binary.Append(nil, binary.BigEndian, s) // numbers always encode
			err = errors.Join(err, batch.Set(b.key(summaryPrefix), encoded, nil))
		}
		return err
	})
	if err == nil {
		t.summaries.set(touched)
	}
	return err
}
