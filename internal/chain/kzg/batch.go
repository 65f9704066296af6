package kzg

import (
	"context"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg/proofs"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// BatchSize has most of what folding gains, and holds a core for only about 25 ms.
const BatchSize = 8

// batcher checks together the blobs that come from one builder while they wait for a core.
// A batch that fails is checked again blob by blob, so a bad blob delays only its own builder's.
type batcher struct {
	verifier proofs.Verifier
	lanes    lanes

	mu sync.Mutex
	// open has the batch that each builder's next blob may join.
	open map[auction.PublicKey]*batch
}

type batch struct {
	builder auction.PublicKey
	blobs   []proofs.Blob
	// waiting counts the callers. The batch is given up when the last has gone.
	waiting int
	giveUp  context.CancelFunc
	// verdicts may be read once done is closed.
	verdicts []error
	done     chan struct{}
}

func newBatcher(verifier proofs.Verifier, lanes lanes) *batcher {
	return &batcher{verifier: verifier, lanes: lanes, open: map[auction.PublicKey]*batch{}}
}

func (b *batcher) check(ctx context.Context, builder auction.PublicKey, blob proofs.Blob) error {
	joined, place := b.join(ctx, builder, blob)
	defer b.leave(joined)
	select {
	case <-joined.done:
		return joined.verdicts[place]
	case <-ctx.Done():
		return ErrNoTime
	}
}

func (b *batcher) join(ctx context.Context, builder auction.PublicKey, blob proofs.Blob) (joined *batch, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if joined = b.open[builder]; joined == nil || len(joined.blobs) == BatchSize {
		joined = &batch{builder: builder, done: make(chan struct{})}
		ctx, joined.giveUp = context.WithCancel(context.WithoutCancel(ctx))
		b.open[builder] = joined
		go b.run(ctx, joined)
	}
	joined.blobs, joined.waiting = append(joined.blobs, blob), joined.waiting+1
	return joined, len(joined.blobs) - 1
}

func (b *batcher) leave(left *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if left.waiting--; left.waiting == 0 {
		b.shut(left)
		left.giveUp()
	}
}

func (b *batcher) shut(full *batch) {
	if b.open[full.builder] == full {
		delete(b.open, full.builder)
	}
}

func (b *batcher) run(ctx context.Context, waiting *batch) {
	_ = b.lanes.run(ctx, func() error { // fails only once nobody waits
		b.mu.Lock()
		b.shut(waiting)
		b.mu.Unlock()
		waiting.verdicts = b.judge(waiting.blobs)
		close(waiting.done)
		return nil
	})
}

func (b *batcher) judge(blobs []proofs.Blob) []error {
	verdicts := make([]error, len(blobs))
	if len(blobs) == 1 || b.verify(blobs...) != nil {
		for i, blob := range blobs {
			verdicts[i] = b.verify(blob)
		}
	}
	return verdicts
}

func (b *batcher) verify(blobs ...proofs.Blob) error {
	return guard.Run(func() error { return b.verifier.Cells(blobs...) })
}
