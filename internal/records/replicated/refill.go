package replicated

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

const (
	// partialKey is in the database while the copy is not whole.
	partialKey  = "PARTIAL"
	carriesKey  = "CARRIES"
	refillRetry = 100 * time.Millisecond
	// markRetry is how often a copy tries again to record its standing.
	markRetry = 5 * time.Second
)

// opened runs each time that the database is opened, which may be after damage.
func (t *Table) opened(db *pebble.DB) error {
	mark, err := kv.Get(db, []byte(partialKey))
	carried, also := kv.Get(db, []byte(carriesKey))
	if err := errors.Join(err, also); err != nil {
		return err
	}
	found := standing.Lasting{Whole: mark == nil, Joins: roster.Fingerprint(numberIn(mark)), Carries: numberIn(carried)}
	t.marked.Store(&found)
	if like := t.config.Like; like != nil {
		found, t.config.Like = like.lasting(), nil // for this opening only: a later one follows damage
	}
	if t.tell(func(c *standing.Copy) { c.Load(found) }); !t.isWhole() {
		err = t.markLoss(db)
	} else if mark != nil {
		err = t.mark(db)
	}
	if err != nil {
		return err
	}
	return t.summaries.load(db)
}

func numberIn(value []byte) (number uint64) {
	_, _ = binary.Decode(value, binary.BigEndian, &number) // none counts as zero
	return number
}

// markLoss records that the copy may have lost anything.
func (t *Table) markLoss(db *pebble.DB) error { return t.mark(db, t.config.Claims...) }

// mark records the copy's standing, and deletes some keys with that.
func (t *Table) mark(db *pebble.DB, void ...[]byte) error {
	t.marking.Lock()
	defer t.marking.Unlock()
	now := t.lasting()
	err := kv.Commit(db, pebble.Sync, func(batch *pebble.Batch) error {
		err := batch.Set([]byte(carriesKey), binary.BigEndian.AppendUint64(nil, now.Carries), nil)
		for _, key := range void {
			err = errors.Join(err, batch.Delete(key, nil))
		}
		if now.Whole {
			return errors.Join(err, batch.Delete([]byte(partialKey), nil))
		}
		return errors.Join(err, batch.Set([]byte(partialKey), binary.BigEndian.AppendUint64(nil, uint64(now.Joins)), nil))
	})
	if t.marked.Store(&now); err != nil {
		t.marked.Store(nil)
	}
	return err
}

// keepMarked records the standing if it has changed. Until that works, a restart merely costs another refill.
func (t *Table) keepMarked() {
	if marked := t.marked.Load(); marked == nil || *marked != t.lasting() {
		_ = t.db.Write(func(db *pebble.DB) error { return t.mark(db) })
	}
}

// keepSettled settles the copy whenever that is due.
func (t *Table) keepSettled(ctx context.Context) {
	for t.Refill(ctx); t.awaitChange(ctx, markRetry); {
		t.Refill(ctx)
	}
}

// awaitChange waits until the copy's standing changes, or for a while, and reports whether ctx is still live.
func (t *Table) awaitChange(ctx context.Context, limit time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-t.changed:
	case <-time.After(limit):
	}
	return ctx.Err() == nil
}

// Refill takes in the voters' copies until this voter's is settled, or ctx ends. Run calls it.
func (t *Table) Refill(ctx context.Context) {
	t.tell((*standing.Copy).Review)
	round := t.Round()
	voters := ask(t, (*standing.Copy).Wanted)
	if len(voters) > 0 {
		pulling, stop := context.WithCancel(ctx)
		var pulls sync.WaitGroup
		for _, voter := range voters {
			pulls.Go(func() {
				for pause := refillRetry; ; pause = min(2*pause, time.Second) {
					// By the longest pause the members have had their chance, and a leaver may have the only copy.
					if peer, err := t.pull(pulling, voter, pause == time.Second); err == nil && peer.Whole || !wait.For(pulling, pause) {
						return
					}
				}
			})
		}
		for now := round; now == round && !t.IsSettled() && t.awaitChange(ctx, refillRetry); {
			t.keepMarked()
			now = t.Round()
		}
		stop()
		pulls.Wait()
		t.changed.Raise() // a new round may be due
	}
	t.keepMarked()
}
