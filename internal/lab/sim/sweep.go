package sim

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// Sweep runs the seeds from first up to but not including end, in steps of every, on several
// workers, and gives each result to report, one at a time. If ctx ends, it starts no more
// seeds. Those that ran are always a prefix of the range.
func Sweep(ctx context.Context, first, end, every uint64, workers int, report func(Result)) {
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		running sync.WaitGroup
	)
	for range workers {
		running.Go(func() {
			for ctx.Err() == nil {
				seed := first + (taken.Add(1)-1)*every
				if seed >= end {
					return
				}
				result := Run(seed, Trace{})
				mu.Lock()
				report(result)
				mu.Unlock()
			}
		})
	}
	running.Wait()
}

// ballast is never touched. Without it, the small heap of a lone run would be collected hundreds of times.
var ballast []byte //nolint:unused // the collector reads it

// CollectSeldom suits the garbage collector to runs, which make much garbage and keep little.
func CollectSeldom() {
	ballast = make([]byte, 16<<20)
	debug.SetGCPercent(400)
}
