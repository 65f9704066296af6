package cores

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
)

// mostSharing keeps the waking of cores cheap beside work of a millisecond or two.
const mostSharing = 8

// Share does the tasks with numbers below count, and returns the error of the first that fails or panics.
// Its caller takes every task that no other core has begun, so it never waits for one to be free.
func Share(count int, task func(i int) error) error {
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(count)
	failures := make([]error, count)
	work := func() {
		for i := int(taken.Add(1)) - 1; i < count; i = int(taken.Add(1)) - 1 {
			failures[i] = guard.Run(func() error { return task(i) })
			left.Done()
		}
	}
	for range min(count, Count(), mostSharing) - 1 {
		go work()
	}
	work()
	left.Wait()
	return cmp.Or(failures...)
}
