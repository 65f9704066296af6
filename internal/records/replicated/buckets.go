package replicated

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// fetchBuckets takes in what a peer has more of some buckets, and returns the digests of what it lacks.
// It waits its turn, as a refill pulls from every voter at once.
func (t *Table) fetchBuckets(ctx context.Context, peer roster.RelayID, life uint64, wanted []bucket) (unknown []byte, err error) {
	select {
	case t.fetching <- struct{}{}:
		defer func() { <-t.fetching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	request := [][]byte{binary.BigEndian.AppendUint64(nil, life)}
	for _, b := range wanted {
		request = append(request, append(binary.BigEndian.AppendUint16(nil, uint16(b)), t.syncedIn(b)...))
	}
	reply, err := t.call(ctx, t.View(), peer, methodBuckets, request)
	if err != nil || len(reply) == 0 {
		return nil, cmp.Or(err, errMalformed)
	}
	if t.config.Bulky {
		return nil, t.fetchRecords(ctx, peer, life, reply[:len(reply)-1])
	}
	return reply[len(reply)-1], t.Absorb(reply[:len(reply)-1])
}

// syncedIn returns the digests of a bucket's records. It reads as a writer does, so what it finds is durable. A disk that is failing vouches for none.
func (t *Table) syncedIn(b bucket) (digests []byte) {
	t.writing.Lock()
	defer t.writing.Unlock()
	err := t.digestsIn(t.db.Write, b, func(digest uint64, _ []byte) { digests = binary.BigEndian.AppendUint64(digests, digest) })
	if err != nil {
		return nil
	}
	return digests
}

// digestsIn visits a bucket's records, or a bulky table's keys. Each is valid only during its visit.
func (t *Table) digestsIn(access func(func(*pebble.DB) error) error, b bucket, visit func(digest uint64, record []byte)) error {
	return access(func(db *pebble.DB) error {
		if t.config.Bulky {
			return scanDigests(db, b, visit)
		}
		return kv.Scan(db, b.key(recordPrefix), (b + 1).key(recordPrefix), kv.Ascending, func(_, record []byte) error {
			visit(digestOf(record), record)
			return nil
		})
	})
}

func setOf(digests []byte) map[uint64]bool {
	set := make(map[uint64]bool, len(digests)/digestSize)
	for ; len(digests) >= digestSize; digests = digests[digestSize:] {
		set[binary.BigEndian.Uint64(digests)] = true
	}
	return set
}

// recordsOf returns the records in some buckets that still have one of the digests.
func (t *Table) recordsOf(digests []byte, in []bucket) (records [][]byte) {
	wanted := setOf(digests)
	for _, b := range in {
		_ = t.digestsIn(t.db.Read, b, func(digest uint64, record []byte) { // the next pull tries again
			if wanted[digest] {
				records = append(records, slices.Clone(record))
			}
		})
	}
	return records
}

func (t *Table) serveBuckets(ctx context.Context, request [][]byte) ([][]byte, error) {
	if len(request) == 0 {
		return nil, errMalformed
	}
	reply, err := t.readBuckets(ctx, request[1:])
	return reply, cmp.Or(err, t.stillIn(numberIn(request[0])))
}

func (t *Table) readBuckets(_ context.Context, request [][]byte) (records [][]byte, err error) {
	var unknown []byte
	for _, item := range request {
		if len(item)%digestSize != bucketSize || len(request) > bucketsPerCall {
			return nil, errMalformed
		}
		theirs := setOf(item[bucketSize:])
		err := t.digestsIn(t.db.Read, bucketOf(item[:bucketSize]), func(digest uint64, record []byte) {
			if !theirs[digest] {
				records = append(records, slices.Clone(record))
			}
			delete(theirs, digest)
		})
		if err != nil {
			return nil, err
		}
		for digest := range theirs {
			unknown = binary.BigEndian.AppendUint64(unknown, digest)
		}
	}
	return append(records, unknown), nil
}
