package replicated

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// partialKey is in the database while the copy is not whole.
	partialKey  = "PARTIAL"
	refillRetry = 100 * time.Millisecond
	// unmarkRetry is how often a whole copy tries again to say so on disk.
	unmarkRetry = 5 * time.Second
)

// opened runs each time that the database is opened, which may be after damage.
func (t *Table) opened(db *pebble.DB) error {
	mark, err := kv.Get(db, []byte(partialKey))
	if err != nil {
		return err
	}
	if mark != nil {
		t.standing.forget()
	}
	if !t.standing.isWhole() {
		if err := t.mark(db); err != nil {
			return err
		}
	}
	return t.summaries.load(db)
}

// mark records that the copy is not whole.
func (t *Table) mark(db *pebble.DB) error {
	defer t.marked.Store(true)
	return kv.Commit(db, pebble.Sync, func(batch *pebble.Batch) error {
		mark, err := kv.Get(db, []byte(partialKey))
		if mark == nil {
			err = errors.Join(err, batch.Set([]byte(partialKey), nil, nil))
		}
		for _, key := range t.config.Claims {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		return err
	})
}

// keepSettled settles the copy whenever that is due.
func (t *Table) keepSettled(ctx context.Context) {
	for t.Refill(ctx); t.awaitChange(ctx, unmarkRetry); {
		t.Refill(ctx)
	}
}

// awaitChange waits until the copy's standing changes, or for a while, and reports whether ctx is still live.
func (t *Table) awaitChange(ctx context.Context, limit time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-t.standing.changed:
	case <-time.After(limit):
	}
	return ctx.Err() == nil
}

// Refill takes in the voters' copies until this voter's is settled, or ctx ends. Run calls it.
func (t *Table) Refill(ctx context.Context) {
	voters, round := t.standing.wanted()
	if len(voters) > 0 {
		pulling, stop := context.WithCancel(ctx)
		var pulls sync.WaitGroup
		for _, voter := range voters {
			pulls.Go(func() {
				for pause := refillRetry; ; pause = min(2*pause, time.Second) {
					if peer, err := t.pull(pulling, voter); err == nil && peer.whole || !wait.For(pulling, pause) {
						return
					}
				}
			})
		}
		for now := round; now == round && !t.standing.isSettled() && t.awaitChange(ctx, refillRetry); {
			_, now = t.standing.current()
		}
		stop()
		pulls.Wait()
		t.standing.changed.Raise() // a new round may be due
	}
	if t.marked.Load() {
		t.unmark()
	}
}

// unmark records that the copy is whole. Until that works, a restart merely costs another refill.
func (t *Table) unmark() {
	_ = t.db.Write(func(db *pebble.DB) error {
		if !t.standing.isWhole() {
			return nil
		}
		err := db.Delete([]byte(partialKey), pebble.Sync)
		t.marked.Store(err != nil)
		return err
	})
}
