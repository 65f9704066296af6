// Package silence ends an upload that has stalled. A builder uploads one bid at a time, whichever connection
// that is on, and a connection can die with no sign. So a silent upload gives way to as good a bid on another.
package silence

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// limit is longer than a round trip to any builder, and step is how often an upload is looked at.
const limit, step = 300 * time.Millisecond, 50 * time.Millisecond

// Worth is what a bid is to its builder.
type Worth struct {
	Slot  auction.Slot
	Value auction.Value
}

// reaches reports whether w is at least as good as another. It may be the same bid, sent again.
func (w *Worth) reaches(other *Worth) bool {
	return w.Slot > other.Slot || w.Slot == other.Slot && bytes.Compare(w.Value[:], other.Value[:]) >= 0
}

// Waiting is a sender's bids that have no answer yet. It has them all, since the best may be the first to be refused.
// The zero value is empty, and it is safe for concurrent use.
type Waiting struct {
	mu   sync.Mutex
	bids map[*Worth]struct{}
}

// Add notes a bid.
func (w *Waiting) Add(bid *Worth) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bids == nil {
		w.bids = map[*Worth]struct{}{}
	}
	w.bids[bid] = struct{}{}
}

// Remove notes that a bid has been answered, and reports whether it was the last.
func (w *Waiting) Remove(bid *Worth) (empty bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.bids, bid)
	return len(w.bids) == 0
}

// HasAsGood reports whether another bid waits that is at least as good.
func (w *Waiting) HasAsGood(bid *Worth) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for other := range w.bids {
		if other != bid && other.reaches(bid) {
			return true
		}
	}
	return false
}

// Watch returns a context for an upload. It ends once progress has stood still for a while, and another bid waits.
func Watch(ctx context.Context, progress func() int64, anotherWaits func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		ticks := time.NewTicker(step)
		defer ticks.Stop()
		// Counting steps leaves out a pause of this program's own.
		for last, quiet := progress(), time.Duration(0); quiet < limit || !anotherWaits(); {
			select {
			case <-ctx.Done():
				return
			case <-ticks.C:
			}
			if quiet += step; progress() != last {
				last, quiet = progress(), 0
			}
		}
	}()
	return ctx, cancel
}
