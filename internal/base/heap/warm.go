package heap

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// warmAhead is about what a small network's first burst adds to the heap.
	warmAhead = 16 << 20
	// A new process has more urgent work than warming. After that it takes a twentieth of a core at most.
	startUp, restPerWork = 2 * time.Second, 19
	warmEvery            = 500 * time.Millisecond
)

// Warm has the kernel back the pages that the heap will grow into next, if PreferHugePages was called, until ctx ends.
// On a VM the first touch of a huge page can take 3 to 20 ms, which a burst's goroutines would spend with locks held.
func Warm(ctx context.Context, awaitLull func(context.Context)) {
	for rest := startUp; wait.For(ctx, rest); {
		awaitLull(ctx)
		if began := time.Now(); warmNext() {
			rest = min(time.Since(began)*restPerWork, warmEvery)
		} else {
			rest = warmEvery
		}
	}
}

func warmNext() (did bool) {
	sizes := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(sizes)
	return populateNext(sizes[0].Value.Uint64() + sizes[1].Value.Uint64() + warmAhead)
}
