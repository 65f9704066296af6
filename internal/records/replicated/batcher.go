package replicated

import (
	"context"
	"sync"
)

// fullBatch is so many records that sharing their calls with more would save nothing.
const fullBatch = 1024

// batcher lets requests share work whose cost is in calls to peers. Records that
// come while a batch is under way go together in the next, each only once. So the
// number of calls depends on the time that passes, and not on how many ask.
type batcher struct {
	work func(records [][]byte) ([][]byte, error)

	mu      sync.Mutex
	running int
	next    *batch // nil while nothing waits
}

type batch struct {
	records [][]byte
	has     map[string]bool
	done    chan struct{}
	result  [][]byte
	err     error
}

// do returns the outcome of a batch that has the records in it.
func (b *batcher) do(ctx context.Context, records [][]byte) ([][]byte, error) {
	joined := b.add(records)
	select {
	case <-joined.done:
		return joined.result, joined.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *batcher) add(records [][]byte) *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &batch{has: map[string]bool{}, done: make(chan struct{})}
	}
	joined := b.next
	for _, r := range records {
		if !joined.has[string(r)] {
			joined.has[string(r)], joined.records = true, append(joined.records, r)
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
		next.result, next.err = b.work(next.records)
		close(next.done)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.running--
		b.startNext()
	}()
}
