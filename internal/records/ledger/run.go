package ledger

import (
	"context"
	"sync"
	"time"
)

const closePoll = 500 * time.Millisecond

// Run keeps the ledger up to date until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	var syncing sync.WaitGroup
	defer syncing.Wait()
	syncing.Go(func() { l.delivered.Run(ctx) })
	syncing.Go(func() { l.keepSaving(ctx) })
	syncing.Go(func() { l.keepNotingParts(ctx) })
	syncing.Go(func() { l.adoptNoticesOnceSettled(ctx) })
	l.keepRecords(ctx)
}
