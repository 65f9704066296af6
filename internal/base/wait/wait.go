// Package wait has the ways in which goroutines wait: for a time, a tick or a signal.
package wait

import (
	"context"
	"iter"
	"time"
)

// For sleeps, and reports whether ctx is still live. It sets no timer for a pause of zero or less.
func For(ctx context.Context, pause time.Duration) bool {
	if pause > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	return ctx.Err() == nil
}

// Until is For with a moment in place of a pause.
func Until(ctx context.Context, moment time.Time) bool { return For(ctx, time.Until(moment)) }

// Every yields once a period until ctx ends. A slow loop skips ticks.
func Every(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for ticks := time.Tick(period); ; {
			select {
			case <-ctx.Done():
				return
			case tick := <-ticks:
				if !yield(tick) {
					return
				}
			}
		}
	}
}
