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

// timeChecks has the fake clock say how long nine checks take. The second to start takes slow.
func timeChecks(t *testing.T, cores int, slow time.Duration) (took time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l, start := newLanes(cores), time.Now()
		durations := make(chan time.Duration, 20)
		for i := range cap(durations) {
			durations <- map[bool]time.Duration{true: slow, false: checkTime}[i == 1]
		}
		var group errgroup.Group
		for range 9 {
			group.Go(func() error {
				return l.run(t.Context(), func() error { time.Sleep(<-durations); return proofs.ErrMismatch })
			})
			synctest.Wait()
		}
		require.ErrorIs(t, group.Wait(), proofs.ErrMismatch)
		took = time.Since(start)
		if l.last != nil {
			close(l.last)
		}
		time.Sleep(slow)
	})
	return took
}

func TestChecksUseTheLastCoreButNeverDependOnIt(t *testing.T) {
	require.Equal(t, 9*checkTime, timeChecks(t, 1, checkTime))
	require.Equal(t, 5*checkTime, timeChecks(t, 2, checkTime-1))
	require.Equal(t, 9*checkTime, timeChecks(t, 2, time.Hour))
}

func TestACheckGivesUpWaitingForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLanes(1), time.Now()
		go func() { _ = l.run(t.Context(), func() error { time.Sleep(time.Hour); return nil }) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, l.run(ctx, func() error { return nil }), ErrNoTime)
		require.Equal(t, time.Second, time.Since(start))
		time.Sleep(time.Hour)
	})
}

func TestACheckGivesUpOnALastCoreThatIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := newLanes(2), time.Now()
		starved := func() error { time.Sleep(time.Hour); return nil }
		go func() { _ = l.run(t.Context(), starved) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, l.run(ctx, starved), ErrNoTime)
		require.Equal(t, time.Second, time.Since(start))
		close(l.last)
		time.Sleep(time.Hour)
	})
}
