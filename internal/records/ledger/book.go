package ledger

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// The book's own keys are:
//
//	'K' a sheet's key                       its numbers
//	'A' a page's first slot                 nothing
//	'I' a filter's tag and value, a slot    nothing, if a bid of the slot may pass that filter
const (
	sheetPrefix, pagePrefix, filterPrefix = 'K', 'A', 'I'
	// filterSize keeps a tag and 8 bytes of a hash or key. One that collides costs a look at another slot.
	filterSize = 1 + 8
	// dropSheets is how many expired sheets go in one write.
	dropSheets = 256
)

// book is this relay's copy of the slots' records. A follower's is empty.
type book struct {
	*replicated.Table
	// horizon is no later than the one on the disk.
	horizon atomic.Uint64

	mu sync.Mutex
	// closed and whole are slots that the copy was found to speak for, in one round of its standing.
	closed, whole spans
	round         int

	// proofs are the slots for which a whole sheet has been merged, until contents has found them so.
	proofsMu sync.Mutex
	proofs   spans
}

func (b *book) index(batch *pebble.Batch, before, after []byte) error {
	if len(after) >= sheetHeadSize && after[8] == bidsPart {
		b.proofsMu.Lock()
		b.proofs = spansOf(append(b.proofs, reach(slotIn(after), slotIn(after[sheetNameSize+8*wholeReach:])))...)
		b.proofsMu.Unlock()
	}
	return indexSheet(batch, before, after)
}

// unreadProofs returns those that some whole slots lack. One may be noted before its write shows.
func (b *book) unreadProofs(whole spans, live span) spans {
	b.proofsMu.Lock()
	defer b.proofsMu.Unlock()
	b.proofs = b.proofs.without(whole).within(live)
	return slices.Clone(b.proofs)
}

func filterKey(filter []byte, slot auction.Slot) []byte {
	return slices.Concat([]byte{filterPrefix}, filter[:min(len(filter), filterSize)], bigEndian(uint64(slot)))
}

func sheetsFrom(slot auction.Slot) []byte {
	return append([]byte{sheetPrefix}, bigEndian(uint64(slot))...)
}

// indexSheet relies on a sheet's only gaining entries, until it is deleted.
func indexSheet(batch *pebble.Batch, before, after []byte) (err error) {
	record, edit := after, func(key, value []byte) error { return batch.Set(key, value, nil) }
	if after == nil {
		record, edit = before, func(key, _ []byte) error { return batch.Delete(key, nil) }
	}
	s, _ := decodeSheet(record)
	if s.part == marksPart {
		return nil
	} else if s.part == pagePart {
		return edit(pagesFrom(s.slot), nil)
	} else if err = edit(append([]byte{sheetPrefix}, s.key()...), record[sheetNameSize:sheetHeadSize]); s.part != bidsPart {
		return err
	}
	keys := map[string]bool{}
	for _, e := range s.entries {
		row, undecodable := e.row()
		for _, filter := range (Query{BlockHash: &row.Rank.BlockHash, BlockNumber: &row.BlockNumber, Builder: &row.Rank.Builder}).filters() {
			keys[string(filterKey(filter, s.slot))] = true
		}
		err = errors.Join(err, undecodable)
	}
	for key := range keys {
		err = errors.Join(err, edit([]byte(key), nil))
	}
	return err
}

func (b *book) hasExpired(record []byte) bool {
	return len(record) >= sheetHeadSize && record[8] != marksPart && record[8] != pagePart && uint64(slotIn(record)) < b.horizon.Load()
}

func (b *book) marks() (marks, error) {
	record, err := b.Get(marks{}.sheet().key())
	s, _ := decodeSheet(record)
	return marks{s.numbers[0], s.numbers[1]}, err
}

// scanKeys returns up to limit keys, without their first byte.
func (b *book) scanKeys(lower, upper []byte, order kv.Order, limit int) (keys [][]byte, err error) {
	err = b.DB().Read(func(db *pebble.DB) error {
		return kv.Scan(db, lower, upper, order, func(key, _ []byte) error {
			if keys = append(keys, slices.Clone(key[1:])); len(keys) == limit {
				return kv.ErrStop
			}
			return nil
		})
	})
	return keys, err
}

// contents returns the slots that this copy has closed, and those that it has whole. It reads only what may have changed.
func (b *book) contents() (closed, whole spans, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if round := b.Round(); round != b.round {
		b.closed, b.whole, b.round = nil, nil, round
	}
	closed, whole = slices.Clone(b.closed), slices.Clone(b.whole)
	live := span{auction.Slot(b.horizon.Load()), lastSlot}
	unread := b.closed.gaps(live)
	for _, proof := range b.unreadProofs(b.whole, live) {
		// The sheet that proves a slot may be that of a later one, which was whole already.
		if next := b.whole.within(span{proof.End, lastSlot}); len(next) > 0 && next[0].First == proof.End {
			proof.End = next[0].End
		}
		unread = append(unread, proof)
	}
	err := b.DB().Read(func(db *pebble.DB) (err error) {
		for _, gap := range spansOf(unread...) {
			err = errors.Join(err, kv.Scan(db, sheetsFrom(gap.First), sheetsFrom(gap.End), kv.Ascending, func(key, numbers []byte) error {
				if slot := slotIn(key[1:]); key[1+8] == bidsPart {
					closed = closed.followedBy(reach(slot, slotIn(numbers[8*closedReach:])))
					whole = whole.followedBy(reach(slot, slotIn(numbers[8*wholeReach:])))
				}
				return nil
			}))
		}
		return err
	})
	if err == nil {
		b.closed, b.whole = spansOf(closed...), spansOf(whole...)
	}
	return b.closed, b.whole, err
}

// find returns the rows that a query wants, in no order, and perhaps some beyond its limit.
func (b *book) find(q Query) (rows []Row, _ error) {
	filter, slots := q.filters()[0], q.slots()
	if q.After != nil {
		slots.End = min(slots.End, q.After.Key.Slot+1)
	}
	for read := 0; !slots.isEmpty() && q.Limit > 0 && (len(rows) < q.Limit || q.PastFirstSlot && read < 2); {
		next, err := b.scanKeys(filterKey(filter, slots.First), filterKey(filter, slots.End), kv.Descending, 1)
		if err != nil || len(next) == 0 {
			return rows, err
		}
		slots.End = slotIn(next[0][len(next[0])-8:])
		found, err := b.findIn(slots.End, q)
		if err != nil {
			return nil, err
		} else if rows = append(rows, found...); len(found) > 0 {
			read++
		}
	}
	return rows, nil
}

func (b *book) findIn(slot auction.Slot, q Query) (rows []Row, _ error) {
	record, err := b.Get((&sheet{slot: slot, part: bidsPart}).key())
	s, _ := decodeSheet(record)
	for _, e := range s.entries {
		if q.Builder != nil && !bytes.Contains(e.value, q.Builder[:]) {
			continue // decoding every rival's row would be most of the work
		} else if row, err := e.row(); err != nil {
			return nil, err
		} else if q.wants(&row) {
			rows = append(rows, row)
		}
	}
	return rows, err
}

// sheetsOf returns one part of a slot's record.
func (b *book) sheetsOf(slot auction.Slot, part byte) (records [][]byte, _ error) {
	keys, err := b.scanKeys(append(sheetsFrom(slot), part), append(sheetsFrom(slot), part+1), kv.Ascending, 0)
	for _, key := range keys {
		record, unread := b.Get(key)
		records, err = append(records, record), errors.Join(err, unread)
	}
	return records, err
}

// newsIn returns the sheets that would add some rows to this copy. They are in order of slot.
func (b *book) newsIn(rows []Row) (news [][]byte) {
	var held []Row
	rows = slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return uint64(row.Key.Slot) < b.horizon.Load() })
	for i, row := range rows {
		if i == 0 || row.Key.Slot != rows[i-1].Key.Slot {
			found, _ := b.findIn(row.Key.Slot, All(Received)) // or else they are written again
			held = append(held, found...)
		}
	}
	for _, s := range bidSheets(newTo(held, rows)) {
		news = append(news, s.encode())
	}
	return news
}

// dropExpired deletes some sheets that lie before the horizon.
func (b *book) dropExpired() error {
	m, err := b.marks()
	if err != nil {
		return err
	}
	b.horizon.Store(uint64(m.Horizon))
	keys, err := b.scanKeys(sheetsFrom(0), sheetsFrom(m.Horizon), kv.Ascending, dropSheets)
	if err != nil || len(keys) == 0 {
		return err
	}
	return b.Drop(keys)
}
