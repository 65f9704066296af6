package wholebody

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/ingest/silence"
)

// Waiting knows each sender's bids that have no answer yet. The zero value is ready.
type Waiting struct {
	mu sync.Mutex
	of map[string]*silence.Waiting
}

// Add notes a bid before it is read, until answered is called. If its body stalls, it then gives way to the sender's better ones.
func (w *Waiting) Add(sender string, b *Bid) (answered func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.of == nil {
		w.of = map[string]*silence.Waiting{}
	}
	if w.of[sender] == nil {
		w.of[sender] = new(silence.Waiting)
	}
	bids, worth := w.of[sender], &silence.Worth{Slot: b.Trace.Slot, Value: b.Trace.Value}
	bids.Add(worth)
	b.anotherWaits = func() bool { return bids.HasAsGood(worth) }
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if bids.Remove(worth) {
			delete(w.of, sender)
		}
	}
}
