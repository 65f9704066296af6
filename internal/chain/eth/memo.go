package eth

import (
	"maps"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// memo remembers what was worked out about pieces. When full it starts afresh,
// which costs one bid's worth of work and needs no bookkeeping on reads.
type memo[V any] struct {
	limit   int
	mu      sync.RWMutex
	entries map[auction.Hash]memoEntry[V]
}

type memoEntry[V any] struct {
	value V
	slot  auction.Slot
}

func newMemo[V any](limit int) *memo[V] {
	return &memo[V]{limit: limit, entries: map[auction.Hash]memoEntry[V]{}}
}

func (m *memo[V]) get(name auction.Hash) (V, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	entry, found := m.entries[name]
	return entry.value, found
}

// getAll gives found each piece's position, and its value or nil. With one lock for all, their cache misses overlap.
func (m *memo[V]) getAll(pieces []payload.Piece, found func(i int, value *V)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var value V
	for i := range pieces {
		if entry, known := m.entries[pieces[i].Name]; known {
			value = entry.value
			found(i, &value)
		} else {
			found(i, nil)
		}
	}
}

// names returns what was last put for a slot.
func (m *memo[V]) names(slot auction.Slot) (names []auction.Hash) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for name, entry := range m.entries {
		if entry.slot == slot {
			names = append(names, name)
		}
	}
	return names
}

func (m *memo[V]) put(name auction.Hash, value V, slot auction.Slot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(name, value, slot)
}

// putFirst returns the value that a name has, which is the given one if it had none.
func (m *memo[V]) putFirst(name auction.Hash, value V, slot auction.Slot) V {
	m.mu.Lock()
	defer m.mu.Unlock()
	if entry, found := m.entries[name]; found {
		return entry.value
	}
	m.set(name, value, slot)
	return value
}

func (m *memo[V]) set(name auction.Hash, value V, slot auction.Slot) {
	if len(m.entries) >= m.limit {
		clear(m.entries)
	}
	m.entries[name] = memoEntry[V]{value, slot}
}

func (m *memo[V]) forget(before auction.Slot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.entries, func(_ auction.Hash, entry memoEntry[V]) bool { return entry.slot < before })
}
