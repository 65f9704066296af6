package preferences

import (
	"bytes"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/notices"
)

// heard has in memory, by key, the chosen values that this relay obeys whether or not its disk has them.
type heard struct {
	mu    sync.Mutex
	byKey map[string][]byte
}

// Heed obeys what is chosen in a record, and has gossip pass it on.
func (t *Table) Heed(record []byte) {
	key, ok := keyOf(record)
	if !ok || kindOf(record).isDated() {
		return
	}
	slot := slotOf(record)
	chosen := chosenIn(record, slot)
	if chosen == nil || slot == 0 { // nobody proposes at genesis
		return
	}
	t.heard.mu.Lock()
	defer t.heard.mu.Unlock()
	before := t.heard.byKey[string(key)]
	if after := join(before, chosen); !bytes.Equal(before, after) {
		t.heard.byKey[string(key)] = after
		t.group.Post(notices.Notice{Slot: slot, Record: chosen})
	}
}

func (h *heard) get(key []byte) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byKey[string(key)]
}

// join merges records that may be nil.
func join(a, b []byte) []byte {
	if a == nil || b == nil {
		return append(a, b...)
	}
	return merge(a, b)
}
