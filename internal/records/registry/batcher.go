package registry

import (
	"context"
	"sync"
)

// fullBatch is below stageSize, so that a stage with a few bad entries is still full.
const fullBatch = stageSize / 2

// batcher lets requests share work whose cost is in calls to peers. Records that
// come while a batch is under way go together in the next, each only once. So the
// number of calls depends on the time that passes, and not on how many ask.
type batcher struct {
	work func([]record) error

	mu      sync.Mutex
	running int
	next    *batch // nil while nothing waits
}

type batch struct {
	records []record
	has     map[record]bool
	done    chan struct{}
	err     error
}

// do returns the outcome of a batch that has the records in it.
func (b *batcher) do(ctx context.Context, records []record) error {
	joined := b.add(records)
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *batcher) add(records []record) *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &batch{has: map[record]bool{}, done: make(chan struct{})}
	}
	joined := b.next
	for _, r := range records {
		if !joined.has[r] {
			joined.has[r], joined.records = true, append(joined.records, r)
		}
	}
	b.startNext()
	return joined
}

// startNext does not keep a full batch waiting, as it has nothing to gain. The caller holds b.mu.
func (b *batcher) startNext() {
	next := b.next
	if next == nil || b.running > 0 && len(next.records) < fullBatch {
		return
	}
	b.next = nil
	b.running++
	go func() {
		next.err = b.work(next.records)
		close(next.done)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.running--
		b.startNext()
	}()
}
