package wait

import (
	"context"
	"time"
)

// Signal wakes the one goroutine that receives from it.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. Calls that the receiver has not yet seen merge into one.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Await sleeps until the signal is raised or a limit has passed, and reports whether ctx is still live.
func (s Signal) Await(ctx context.Context, limit time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-s:
	case <-time.After(limit):
	}
	return ctx.Err() == nil
}
