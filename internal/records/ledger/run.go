package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const closePoll = 500 * time.Millisecond

// Run keeps the ledger up to date until ctx ends. It works once a slot, just
// after the auction closes, when the relay has least to do.
func (l *Ledger) Run(ctx context.Context) {
	var tended auction.Slot
	for range wait.Every(ctx, closePoll) {
		if closed := l.config.Closed(); closed != tended {
			tended = closed
			l.tend(ctx, closed)
		}
	}
}

func (l *Ledger) tend(ctx context.Context, closed auction.Slot) {
	if err := errors.Join(l.indexSlot(closed), l.sweepStore(closed), l.prune()); err != nil {
		l.config.Logger.Warn("could not update the ledger", "error", err)
	}
	if err := l.copyDelivered(ctx); err != nil {
		l.config.Logger.Debug("could not compare ledgers", "error", err)
	}
}
