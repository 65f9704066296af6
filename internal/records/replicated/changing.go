package replicated

import (
	"context"
	"strings"
	"time"
)

const (
	// changeTime covers a roster's agreement and the handover of the tables, which take a few round trips.
	changeTime  = 2 * time.Second
	changeRetry = 100 * time.Millisecond
)

// isChanging reports whether this relay has lately accepted a successor, or heard of one that was chosen.
func (g *Group) isChanging() bool {
	now := g.lock()
	defer g.mu.Unlock()
	return now < g.changingUntil
}

// tellsOfChange goes by the text, which is all that a peer's error has.
func tellsOfChange(err error) bool {
	return err != nil && strings.Contains(err.Error(), errOtherRoster.Error())
}

// acrossChange makes a read again and again while the roster changes. Voters refuse from when they accept a successor until they have its
// tables. The earlier tries need not have failed: one that a voter has refused goes on waiting for the dead voters that the change replaces.
func (t *Table) acrossChange(ctx context.Context, read func(context.Context) ([][]byte, error)) ([][]byte, error) {
	type outcome struct {
		records [][]byte
		err     error
	}
	outcomes, over := make(chan outcome), make(chan struct{})
	defer close(over)
	try := func() {
		records, err := read(ctx)
		select {
		case outcomes <- outcome{records, err}:
		case <-over:
		}
	}
	go try()
	var failure error
	began, running, told := time.Now(), 1, false
	retries := time.NewTicker(changeRetry)
	defer retries.Stop()
	isWorthRetrying := func() bool { return (told || t.config.Group.isChanging()) && time.Since(began) < changeTime }
	for running > 0 || isWorthRetrying() {
		select {
		case o := <-outcomes:
			if running--; o.err == nil {
				return o.records, nil
			}
			failure, told = o.err, told || tellsOfChange(o.err)
		case <-retries.C:
			if isWorthRetrying() {
				running++
				go try()
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, failure
}
