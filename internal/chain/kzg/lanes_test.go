package kzg

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/kzg/proofs"
)

const checkTime = 20 * time.Millisecond

// timeChecks has the fake clock say how long nine checks take.
func timeChecks(t *testing.T, cores, threads int) (took time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l, start := newLanes(cores, threads), time.Now()
		var group errgroup.Group
		for range 9 {
			group.Go(func() error {
				return l.run(t.Context(), func() error { time.Sleep(checkTime); return proofs.ErrMismatch })
			})
		}
		require.ErrorIs(t, group.Wait(), proofs.ErrMismatch)
		took = time.Since(start)
	})
	return took
}

func TestChecksUseEveryCoreButNeverTheLastThread(t *testing.T) {
	require.Equal(t, 9*checkTime, timeChecks(t, 1, 1))
	require.Equal(t, 5*checkTime, timeChecks(t, 2, 6))
	require.Equal(t, 9*checkTime, timeChecks(t, 2, 2))
}

func TestACheckGivesUpWaitingForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLanes(1, 1), time.Now()
		go func() { _ = l.run(t.Context(), func() error { time.Sleep(time.Hour); return nil }) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, l.run(ctx, func() error { return nil }), ErrNoTime)
		require.Equal(t, time.Second, time.Since(start))
		time.Sleep(time.Hour)
	})
}
