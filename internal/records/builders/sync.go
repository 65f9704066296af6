package builders

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

const (
	retryDelay      = 100 * time.Millisecond
	turnPerFollower = 10 * time.Millisecond
)

// Run keeps the list in step with the peers', until ctx ends.
func (l *List) Run(ctx context.Context) {
	var syncing sync.WaitGroup
	defer syncing.Wait()
	syncing.Go(func() { l.table.Run(ctx) })
	for l.age() > bindsAfter {
		if !wait.For(ctx, retryDelay/10) {
			return
		}
	}
	l.config.Group.AwaitRefill(ctx)
	l.sow(ctx)
	l.decide((*trust.Book).Unfounded)
	close(l.caughtUp)
	for turn := l.turn(); ; turn = 0 {
		wait.For(ctx, turn) // in a new network every relay has the whole file to save
		if err := l.save(ctx); err != nil && ctx.Err() == nil {
			l.config.Logger.Warn("could not save a decision about a builder, and will try again", "error", err)
			time.AfterFunc(10*retryDelay+l.turn(), l.work.Raise)
		}
		select {
		case <-ctx.Done():
			return
		case <-l.work:
		}
	}
}

// turn returns a wait that spreads the followers' calls, so that voters get them at the same rate in any roster.
func (l *List) turn() time.Duration {
	members := l.table.Roster()
	if members.Votes(l.config.Self) {
		return 0
	}
	crowd := len(members.Followers(members.RegionOf(l.config.Self))) * int(members.Regions())
	return rand.N(1 + turnPerFollower*time.Duration(crowd))
}

func (l *List) save(ctx context.Context) error {
	l.mu.RLock()
	entries := l.unsaved
	l.mu.RUnlock()
	if _, err := l.table.Put(ctx, encode(entries)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsaved = l.unsaved[len(entries):]
	return nil
}
