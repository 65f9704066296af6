package wholebody

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/ingest/silence"
)

// Waiting knows each sender's best bid that has no answer yet. The zero value is ready.
type Waiting struct {
	mu   sync.Mutex
	best map[string]*silence.Worth
}

// Add notes a bid before it is read, until answered is called. If its body stalls, it then gives way to the sender's better ones.
func (w *Waiting) Add(sender string, b *Bid) (answered func()) {
	worth := &silence.Worth{Slot: b.Trace.Slot, Value: b.Trace.Value}
	b.anotherWaits = func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.best[sender] != worth && w.best[sender].Reaches(worth)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.best == nil {
		w.best = map[string]*silence.Worth{}
	}
	if best := w.best[sender]; best == nil || worth.Reaches(best) {
		w.best[sender] = worth
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.best[sender] == worth {
			delete(w.best, sender)
		}
	}
}
