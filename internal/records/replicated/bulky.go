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

// One bucket of a bulky table may have tens of megabytes. So comparing it reads stored digests
// and gives keys, and the records then come a page at a time. Followers keep none.

const (
	// methodRecords takes a life, as methodBuckets does, and keys. The reply has the records
	// of the first few keys, and an empty item for one that has gone.
	methodRecords = "records"

	pageBytes, pageKeys = 1 << 20, 512
	// bulkyPeriods is how much less often a settled copy is compared, which spares an idle voter.
	bulkyPeriods = 3
)

// keepsNone reports whether this relay goes without the table's records. Its copy has confirmed nothing, so it can still be whole.
func (t *Table) keepsNone(view View) bool {
	return t.config.Bulky && !view.Elect && !view.Roster.Votes(t.config.Self)
}

func (t *Table) isAtRest() bool { return t.IsSettled() && t.isWhole() }

func noteDigest(batch *pebble.Batch, key, record []byte) error {
	at := append(bucketOf(key).key(digestPrefix), key...)
	if record == nil {
		return batch.Delete(at, nil)
	}
	return batch.Set(at, binary.BigEndian.AppendUint64(nil, digestOf(record)), nil)
}

func scanDigests(db *pebble.DB, b bucket, visit func(digest uint64, key []byte)) error {
	return kv.Scan(db, b.key(digestPrefix), (b + 1).key(digestPrefix), kv.Ascending, func(at, digest []byte) error {
		visit(numberIn(digest), at[1+bucketSize:])
		return nil
	})
}

func (t *Table) fetchRecords(ctx context.Context, peer roster.RelayID, life uint64, keys [][]byte) error {
	for len(keys) > 0 {
		if t.config.AwaitLull != nil {
			t.config.AwaitLull(ctx)
		}
		request := append([][]byte{binary.BigEndian.AppendUint64(nil, life)}, keys[:min(len(keys), pageKeys)]...)
		page, err := t.call(ctx, t.View(), peer, methodRecords, request)
		if err != nil || len(page) == 0 || len(page) > len(keys) {
			return cmp.Or(err, errMalformed)
		}
		keys = keys[len(page):]
		if err := t.Absorb(slices.DeleteFunc(page, func(record []byte) bool { return len(record) == 0 })); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) serveRecords(_ context.Context, request [][]byte) (page [][]byte, err error) {
	if len(request) == 0 {
		return nil, errMalformed
	}
	size := 0
	for _, key := range request[1:] {
		record, err := t.stored(key)
		if err != nil {
			return nil, err
		}
		if page, size = append(page, record), size+len(record); size >= pageBytes {
			break
		}
	}
	return page, t.stillIn(numberIn(request[0]))
}

// Drop is Prune for some keys, which reads no other records.
func (t *Table) Drop(keys [][]byte) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	return t.db.Write(func(db *pebble.DB) error {
		changes := map[string]change{}
		for _, key := range keys {
			if held, err := kv.Get(db, recordKey(key)); err != nil {
				return err
			} else if held != nil {
				changes[string(key)] = change{before: held}
			}
		}
		return t.write(changes)
	})
}
