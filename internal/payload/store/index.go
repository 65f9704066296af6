package store

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// index maps bids to their places in the packs.
type index struct {
	fs      vfs.FS
	dir     string
	log     *slog.Logger
	damaged func()
	// corrupt carries the keys of a table that Pebble could not read.
	corrupt chan pebble.KeyRange

	mu   sync.RWMutex // held for writing only to replace db
	db   *pebble.DB
	fuse *kv.Fuse
	lock *pebble.Lock
}

func newIndex(files vfs.FS, dir string, log *slog.Logger, damaged func()) *index {
	return &index{fs: files, dir: dir, log: log, damaged: damaged, corrupt: make(chan pebble.KeyRange, 1)}
}

func (x *index) use(action func(*pebble.DB) error) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.db == nil {
		return ErrClosed
	}
	return action(x.db)
}

// change returns nil only if all that action wrote reached the disk.
func (x *index) change(action func(*pebble.DB) error) error {
	return x.use(func(db *pebble.DB) error { return x.fuse.Checked(func() error { return action(db) }) })
}

func (x *index) commit(fill func(*pebble.Batch) error) error {
	return x.change(func(db *pebble.DB) error {
		batch := db.NewBatch()
		defer batch.Close()
		if err := fill(batch); err != nil {
			return err
		}
		return batch.Commit(pebble.Sync)
	})
}

func (x *index) add(entries []*entry) error {
	return x.commit(func(batch *pebble.Batch) error {
		for _, e := range entries {
			value, err := cbor.Marshal(e)
			if err != nil {
				return err
			}
			if err := batch.Set(bidKey(e.Bid.Ref()), value, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

func (x *index) delete(ref auction.Ref) error {
	return x.commit(func(batch *pebble.Batch) error { return batch.Delete(bidKey(ref), nil) })
}

func (x *index) deleteBefore(slot auction.Slot) error {
	return x.excise(pebble.KeyRange{Start: slotPrefix(0), End: slotPrefix(slot)})
}

// excise drops whole tables at once, where a range tombstone would have to be compacted through them.
func (x *index) excise(keys pebble.KeyRange) error {
	return x.change(func(db *pebble.DB) error { return db.Excise(context.Background(), keys) })
}

func (x *index) setHighestSlot(slot auction.Slot) error {
	return x.commit(func(batch *pebble.Batch) error {
		return batch.Set([]byte(highestSlotKey), binary.BigEndian.AppendUint64(nil, uint64(slot)), nil)
	})
}

func (x *index) highestSlot() (slot auction.Slot, err error) {
	err = x.read([]byte(highestSlotKey), func(value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &slot)
		return err
	})
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	}
	return slot, err
}

func (x *index) get(ref auction.Ref) (e *entry, err error) {
	err = x.read(bidKey(ref), func(value []byte) (err error) {
		e, err = parseEntry(value)
		return err
	})
	return e, err
}

func (x *index) read(key []byte, parse func(value []byte) error) error {
	return x.use(func(db *pebble.DB) error {
		value, held, err := db.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return ErrNotFound
		} else if err != nil {
			return err
		}
		defer held.Close()
		return parse(value)
	})
}

// list returns the entries whose keys start with prefix.
func (x *index) list(prefix []byte) (entries []*entry, err error) {
	err = x.iterate(prefix, afterPrefix(prefix), func(it *pebble.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			e, err := parseEntry(it.Value())
			if err != nil {
				return err
			}
			entries = append(entries, e)
		}
		return nil
	})
	return entries, err
}

// descend visits the bids of a range of slots, from the last, until visit returns false.
func (x *index) descend(first, last auction.Slot, visit func(auction.Ref) bool) error {
	return x.iterate(slotPrefix(first), afterPrefix(slotPrefix(last)), func(it *pebble.Iterator) error {
		for ok := it.Last(); ok; ok = it.Prev() {
			if ref, isBid := parseBidKey(it.Key()); isBid && !visit(ref) {
				break
			}
		}
		return nil
	})
}

func (x *index) iterate(lower, upper []byte, walk func(*pebble.Iterator) error) error {
	return x.use(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		return errors.Join(walk(it), it.Close())
	})
}
