package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const closePoll = 500 * time.Millisecond

// Run keeps the ledger up to date until ctx ends. It indexes once a slot, just
// after the auction closes, when the relay has least to do.
func (l *Ledger) Run(ctx context.Context) {
	var syncing sync.WaitGroup
	defer syncing.Wait()
	syncing.Go(func() { l.delivered.Run(ctx) })
	syncing.Go(func() { l.keepSaving(ctx) })
	syncing.Go(func() { l.watchMissed(ctx) })
	syncing.Go(func() { l.watchLapses(ctx) })
	syncing.Go(func() { l.watchTraces(ctx) })
	var tended auction.Slot
	for range wait.Every(ctx, closePoll) {
		if closed := l.config.Closed(); closed != tended {
			tended = closed
			l.tend(ctx, closed)
		}
		l.hasAllBids()
	}
}

func (l *Ledger) tend(ctx context.Context, closed auction.Slot) {
	done, err := l.indexSome(0, closed)
	for !done && err == nil && ctx.Err() == nil {
		l.config.AwaitLull(ctx)
		done, err = l.indexSome(0, closed)
	}
	if done && err == nil {
		err = l.reviewTenures(0, closed) // the last slot's bids may still be on their way to the disk
	}
	if err := errors.Join(err, l.sweepStore(closed), l.prune()); err != nil {
		l.config.Logger.Warn("could not update the ledger", "error", err)
	}
}
