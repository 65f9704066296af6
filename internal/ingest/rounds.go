package ingest

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// turnsPerSecond takes a round past 1,000 subscribers in 25 ms. The more there are, the more states each one skips.
	turnsPerSecond = 40_000
	// turnsAtOnce is the most that the auction waits behind for a thread.
	turnsAtOnce = 20
)

// rounds wakes a crowd for news a few at a time, in the order that they began to wait.
// A subscriber that is stuck in a write is not in line, and so delays nobody.
type rounds struct {
	due wait.Signal

	mu   sync.Mutex
	line []chan<- struct{}
}

// await returns in the caller's turn after changed is closed, or sooner. Whoever closes that must then raise due.
func (r *rounds) await(ctx context.Context, changed <-chan struct{}) {
	turn := make(chan struct{})
	r.mu.Lock()
	r.line = append(r.line, turn)
	r.mu.Unlock()
	select {
	case <-changed:
		r.due.Raise()
	default:
	}
	select {
	case <-turn:
	case <-ctx.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		if at := slices.Index(r.line, turn); at >= 0 {
			r.line = slices.Delete(r.line, at, at+1)
		}
	}
}

func (r *rounds) run(ctx context.Context) {
	pace := rate.NewLimiter(turnsPerSecond, 4*turnsAtOnce) // a timer can be a millisecond late
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.due:
		}
		r.mu.Lock()
		line := r.line
		r.line = nil
		r.mu.Unlock()
		for few := range slices.Chunk(line, turnsAtOnce) {
			_ = pace.WaitN(ctx, len(few)) // if ctx has ended, so have the subscribers
			for _, turn := range few {
				close(turn)
			}
			runtime.Gosched()
		}
	}
}
