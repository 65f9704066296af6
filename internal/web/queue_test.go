package web

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const check = time.Millisecond

func runCheck(ctx context.Context, q *Queue, client Client, cost time.Duration) error {
	return q.Run(ctx, client, func() error { time.Sleep(cost); return nil })
}

// flood keeps so many jobs waiting until the test ends. sender is given a worker's number and a job's.
func flood(t *testing.T, q *Queue, workers int, cost time.Duration, sender func(worker, job int) Client) (done *atomic.Int64) {
	done = new(atomic.Int64)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for worker := range workers {
		running.Go(func() {
			for job := worker; t.Context().Err() == nil && runCheck(t.Context(), q, sender(worker, job), cost) == nil; job += workers {
				done.Add(1)
			}
		})
	}
	return done
}

func at(format string, numbers ...any) Client { return ClientAt(fmt.Sprintf(format, numbers...)) }

func scattered(i int) Client { return at("%d.%d.0.%d:1", 1+i%199, i/199%256, i/199/256) }

func TestAFloodWaitsOnlyBehindItself(t *testing.T) {
	stranger, served := at("10.0.0.1:1"), at("10.0.0.1:1")
	served.Standing = Served
	for name, c := range map[string]struct {
		honest Client
		sender func(worker, job int) Client
	}{
		"one address":                   {stranger, func(w, _ int) Client { return at("10.0.0.2:%d", w) }},
		"the same address":              {stranger, func(w, _ int) Client { return at("10.0.0.1:%d", 2+w) }},
		"new addresses nearby":          {stranger, func(_, j int) Client { return at("10.0.%d.%d:1", 1+j%250, j/250) }},
		"new IPv6 customers":            {at("[2001:db8:1::1]:1"), func(_, j int) Client { return at("[2001:db8:2:%x::1]:1", j) }},
		"scattered addresses":           {at("222.0.0.1:1"), func(w, _ int) Client { return scattered(w) }},
		"new scattered addresses":       {served, func(_, j int) Client { return scattered(j) }},
		"its address, with no standing": {served, func(_, j int) Client { return at("10.0.0.1:%d", j) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := &Queue{}
				flood(t, q, 1000, check, c.sender)
				time.Sleep(2500 * check)
				start := time.Now()
				require.NoError(t, runCheck(t.Context(), q, c.honest, check))
				require.LessOrEqual(t, time.Since(start), 4*check)
			})
		})
	}
}

func TestANewcomerNeverSitsOutARoundOfTheFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{}
		flood(t, q, 1000, check, func(w, _ int) Client { return scattered(w) })
		flood(t, q, 10, 30*check, func(w, _ int) Client { return scattered(w) })
		for i := range 200 {
			time.Sleep(37 * check)
			for try := range 3 {
				start := time.Now()
				require.NoError(t, runCheck(t.Context(), q, at("222.%d.0.1:%d", i, try), check))
				require.LessOrEqual(t, time.Since(start), 61*check, "newcomer %d, try %d", i, try)
			}
		}
	})
}

func TestABurstFromManyAddressesDoesNotDelayWhatFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{What: "checks", Patience: Patience}
		var burst sync.WaitGroup
		for i := range 4000 {
			burst.Go(func() { _ = runCheck(t.Context(), q, scattered(i), check) })
		}
		time.Sleep(100 * check)
		start := time.Now()
		require.NoError(t, runCheck(t.Context(), q, at("222.0.0.1:1"), check))
		require.LessOrEqual(t, time.Since(start), 2*check)

		burst.Wait()
		require.InDelta(t, 4000-int(Patience/check), q.refused.Load(), 2)
		require.False(t, q.root.hasWaiting())
		require.Zero(t, q.running)
	})
}

func TestWhatOvertakesABurstInOneQueueStaysAheadInTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &Queue{}, &Queue{}
		pass := func(client Client) {
			client.arrival = arrivals.Add(1)
			_, _ = runCheck(t.Context(), first, client, check/4), runCheck(t.Context(), second, client, check)
		}
		var burst sync.WaitGroup
		defer burst.Wait()
		for i := range 4000 {
			burst.Go(func() { pass(scattered(i)) })
		}
		time.Sleep(100 * check)
		start := time.Now()
		pass(at("222.0.0.1:1"))
		require.LessOrEqual(t, time.Since(start), 3*check)
	})
}

func TestAQuietNetworkGoesBeforeCrowdedOnesThatComeAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{}
		var burst sync.WaitGroup
		defer burst.Wait()
		for i := range 200 {
			scattered(i).countSockets(20)
			defer scattered(i).countSockets(-20)
			burst.Go(func() {
				time.Sleep(time.Duration(i) * check / 4)
				_ = runCheck(t.Context(), q, scattered(i), check)
			})
		}
		time.Sleep(10*check + check/8)
		start := time.Now()
		require.NoError(t, runCheck(t.Context(), q, at("222.0.0.1:1"), check))
		require.LessOrEqual(t, time.Since(start), 2*check)
	})
}

func TestClientsGetEqualTimeWhateverTheirJobsCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{}
		cheap := flood(t, q, 3, check, func(int, int) Client { return at("10.0.0.1:1") })
		dear := flood(t, q, 100, 20*check, func(_, j int) Client { return at("10.0.0.2:%d", j) })
		time.Sleep(4000 * check)
		require.InEpsilon(t, 2000, cheap.Load(), 0.05)
		require.InEpsilon(t, 100, dear.Load(), 0.05)
	})
}

func TestNewcomersCannotStarveARegular(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{}
		flood(t, q, 4, check, func(_, j int) Client { return scattered(j) })
		regular := flood(t, q, 1, check, func(int, int) Client { return at("222.0.0.1:1") })
		time.Sleep(20_000 * check)
		require.Greater(t, regular.Load(), int64(20_000/10))
		q.mu.Lock()
		defer q.mu.Unlock()
		require.Less(t, len(q.accounts), 2*idleAccounts)
	})
}

func TestEndlessNewcomersDoNotBuryAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{Patience: Patience}
		flood(t, q, 4, check, func(_, j int) Client { return scattered(j) })
		synctest.Wait()
		oldest := at("222.0.0.1:1")
		oldest.arrival = -1
		require.NoError(t, runCheck(t.Context(), q, oldest, check))
	})
}

func TestAllClientsTogetherKeepToThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{Width: 4, Cores: 0.5}
		done := flood(t, q, 100, check, func(_, j int) Client { return scattered(j) })
		time.Sleep(4000 * check)
		require.InEpsilon(t, 2000, done.Load(), 0.05)
	})
}

func TestHeldJobsShareATimerAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, due := &Queue{Cores: 1}, time.Now().Add(time.Second)
		hold := func(ctx context.Context, client Client) error {
			return q.await(ctx, &job{client: client, cost: check}, time.Until(due))
		}
		leaving, leave := context.WithCancel(t.Context())
		var held sync.WaitGroup
		for i := range 1000 {
			held.Go(func() { assert.NoError(t, hold(t.Context(), at("10.0.0.2:%d", i))) })
			held.Go(func() { assert.Error(t, hold(leaving, at("10.0.0.3:%d", i))) })
		}
		synctest.Wait()
		leave()
		q.mu.Lock()
		assert.Len(t, q.due, 1)
		q.mu.Unlock()

		assert.NoError(t, hold(t.Context(), at("222.0.0.1:1")))
		assert.WithinRange(t, time.Now(), due, due.Add(burst+10*check))
		held.Wait()
		require.InDelta(t, 1000*check-burst, time.Since(due), float64(10*check), "those that left cost nothing")
		require.Empty(t, q.due)
	})
}

func TestEndlessNewcomersDoNotBuryAnOlderOneWhileRegularsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{Patience: Patience}
		flood(t, q, 4, check, func(w, _ int) Client { return at("223.%d.0.1:1", w) })
		time.Sleep(100 * check)
		flood(t, q, 4, check, func(_, j int) Client { return scattered(j) })
		synctest.Wait()
		oldest := at("222.0.0.1:1")
		oldest.arrival = -1
		require.NoError(t, runCheck(t.Context(), q, oldest, check))
	})
}

func TestAPauseDuringAJobIsNotWaitedOutAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{Cores: 0.5}
		require.NoError(t, runCheck(t.Context(), q, at("10.0.0.1:1"), 16*time.Second))
		start := time.Now()
		require.NoError(t, runCheck(t.Context(), q, at("222.0.0.1:1"), check))
		require.Less(t, time.Since(start), 200*time.Millisecond)
		time.Sleep(time.Minute)
	})
}

func TestOnlyRefundsSpareAStrideItsRest(t *testing.T) {
	q := &Queue{Cores: 1, strode: stride}
	require.False(t, q.hasEarnedStride())
	q.refund(stride * (welcomeFactor - 1) / welcomeFactor)
	require.True(t, q.hasEarnedStride())
	require.False(t, q.hasEarnedStride(), "a flood follows the sidecars")
}

func asServed(client Client) Client {
	client.Standing = Served
	return client
}

func TestACrowdOfServedClientsWaitsEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 500
		q := &Queue{Overdue: 50 * check}
		var polling sync.WaitGroup
		longest := make([]time.Duration, crowd)
		for i := range crowd {
			polling.Go(func() {
				for range 8 {
					start := time.Now()
					assert.NoError(t, runCheck(t.Context(), q, asServed(scattered(i)), check))
					longest[i] = max(longest[i], time.Since(start))
				}
			})
		}
		polling.Wait()
		require.LessOrEqual(t, slices.Max(longest), crowd*check*3/2)
		require.Zero(t, q.served.Len())
	})
}

func TestAFloodOfOverdueJobsHoldsNobodyUpForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &Queue{Overdue: 50 * check}
		flood(t, q, 1000, check, func(w, _ int) Client { return asServed(scattered(w)) })
		time.Sleep(2500 * check)
		for _, honest := range []Client{at("222.0.0.1:1"), asServed(at("223.0.0.1:1"))} {
			start := time.Now()
			require.NoError(t, runCheck(t.Context(), q, honest, check))
			require.LessOrEqual(t, time.Since(start), (2*fairEvery+2)*check)
		}
	})
}
