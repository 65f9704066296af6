package replicated

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// A confirmed record is kept for keepConfirmed at least, and for as long as there are under manyConfirmed.
const (
	keepConfirmed = 10 * time.Minute
	manyConfirmed = 1024
)

// confirmed keeps the records that are in use in memory, so that a failing disk cannot make them old.
type confirmed struct {
	mu    sync.RWMutex
	byKey map[string]confirmation
}

type confirmation struct {
	// record is nil if the key has none.
	record []byte
	// askedAt is when the latest look-up that succeeded began.
	askedAt time.Time
	// includes is the summary that the key's bucket had when the disk's record was last merged in, if ever.
	includes *summary
}

// Confirm makes Get include every write to the keys that was confirmed before the call, less maxAge.
// Calls that allow an age share their look-ups. The keys must not be a client's choice, as they take memory.
func (t *Table) Confirm(ctx context.Context, keys [][]byte, maxAge time.Duration) (err error) {
	if maxAge == 0 {
		return t.confirm(ctx, keys)
	}
	if !t.IsConfirmed(keys, maxAge) {
		_, err = t.confirming.do(ctx, keys)
	}
	return err
}

// IsConfirmed reports whether a look-up of each key that began at most maxAge ago has succeeded.
func (t *Table) IsConfirmed(keys [][]byte, maxAge time.Duration) bool {
	t.confirmed.mu.RLock()
	defer t.confirmed.mu.RUnlock()
	return !slices.ContainsFunc(keys, func(key []byte) bool { return time.Since(t.confirmed.byKey[string(key)].askedAt) > maxAge })
}

func (t *Table) confirm(ctx context.Context, keys [][]byte) error {
	askedAt := time.Now()
	found, err := t.Lookup(ctx, keys)
	if err != nil {
		return err
	}
	c := &t.confirmed
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.byKey) > manyConfirmed {
		maps.DeleteFunc(c.byKey, func(_ string, one confirmation) bool { return time.Since(one.askedAt) > keepConfirmed })
	}
	for _, key := range keys {
		one := c.byKey[string(key)]
		if one.record = t.joinTwo(one.record, found[string(key)]); askedAt.After(one.askedAt) {
			one.askedAt = askedAt
		}
		c.byKey[string(key)] = one
	}
	return nil
}

// keepUp merges records into those that are in use.
func (t *Table) keepUp(offered map[string][][]byte) {
	c := &t.confirmed
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, records := range offered {
		if one, inUse := c.byKey[key]; inUse {
			one.record, _ = t.join(one.record, records)
			c.byKey[key] = one
		}
	}
}

// Get returns this relay's record for a key, or nil if it has none. Unless Confirm has been called, it may be of any age.
func (t *Table) Get(key []byte) ([]byte, error) {
	t.confirmed.mu.RLock()
	one, inUse := t.confirmed.byKey[string(key)]
	t.confirmed.mu.RUnlock()
	if !inUse {
		return t.stored(key)
	}
	if now := t.summaries.get(bucketOf(key)); one.includes == nil || *one.includes != now {
		if stored, err := t.stored(key); err == nil {
			t.include(key, stored, now)
			return t.joinTwo(one.record, stored), nil
		}
	}
	return one.record, nil
}

// include spares each request for a header its reads of the disk.
func (t *Table) include(key, stored []byte, bucket summary) {
	c := &t.confirmed
	c.mu.Lock()
	defer c.mu.Unlock()
	if one, inUse := c.byKey[string(key)]; inUse {
		one.record, one.includes = t.joinTwo(one.record, stored), &bucket
		c.byKey[string(key)] = one
	}
}

// joinTwo merges records that may be nil.
func (t *Table) joinTwo(a, b []byte) []byte {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	return t.config.Merge(a, b)
}
