// Package flat is a hash table for look-ups that come a thousand at a time, and are nearly all cache misses.
// In a map each takes three misses, one after another. Here it takes one, and those of a batch overlap.
package flat

import "iter"

const leastSlots = 64

// Table holds one value for each hash. Hashes must be uniform and secret, or its look-ups can be made slow.
// The zero value is empty. It is not safe for concurrent use.
type Table[V any] struct {
	// slots are probed in order from a hash's own. Their number is a power of two, and at most 3/4 are taken.
	slots []slot[V]
	count int
	// fetched is only there to be written, so that Prefetch's reads are not optimised away.
	fetched uint64
}

type slot[V any] struct {
	// tag is zero in a free slot.
	tag   uint64
	value V
}

// tagOf gives up a bit, so two hashes that differ only in their highest are one.
func tagOf(hash uint64) uint64 { return hash | 1<<63 }

func (t *Table[V]) wrap(place uint64) uint64 { return place & uint64(len(t.slots)-1) } //nolint:gosec // there are some

// place returns the slot that has a tag, or else the free one that would take it.
func (t *Table[V]) place(tag uint64) uint64 {
	at := t.wrap(tag)
	for t.slots[at].tag != tag && t.slots[at].tag != 0 {
		at = t.wrap(at + 1)
	}
	return at
}

// Len returns the number of values.
func (t *Table[V]) Len() int { return t.count }

// Prefetch brings the slots of some hashes into the cache.
func (t *Table[V]) Prefetch(hashes []uint64) {
	if t.count == 0 {
		return
	}
	var sum uint64
	for _, hash := range hashes {
		sum += t.slots[t.wrap(hash)].tag
	}
	t.fetched = sum
}

// Get returns a hash's value, or else zero.
func (t *Table[V]) Get(hash uint64) (value V) {
	if t.count == 0 {
		return value
	}
	return t.slots[t.place(tagOf(hash))].value
}

// Set adds a value, or replaces that of the same hash.
func (t *Table[V]) Set(hash uint64, value V) {
	if 4*t.count >= 3*len(t.slots) {
		t.resize(max(2*len(t.slots), leastSlots))
	}
	s := &t.slots[t.place(tagOf(hash))]
	if s.tag == 0 {
		t.count++
	}
	*s = slot[V]{tagOf(hash), value}
}

func (t *Table[V]) resize(slots int) {
	old := t.slots
	t.slots = make([]slot[V], slots)
	for i := range old {
		if old[i].tag != 0 {
			t.slots[t.place(old[i].tag)] = old[i]
		}
	}
}

// Delete removes a hash's value, if it has one.
func (t *Table[V]) Delete(hash uint64) {
	if t.count == 0 {
		return
	}
	hole := t.place(tagOf(hash))
	if t.slots[hole].tag == 0 {
		return
	}
	// A later value whose probe passes the hole moves into it.
	for at := t.wrap(hole + 1); t.slots[at].tag != 0; at = t.wrap(at + 1) {
		if t.wrap(at-t.slots[at].tag) >= t.wrap(at-hole) {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = slot[V]{}
	t.count--
}

// Values yields every value, in no order. The table must not change meanwhile.
func (t *Table[V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t.slots {
			if t.slots[i].tag != 0 && !yield(t.slots[i].value) {
				return
			}
		}
	}
}
