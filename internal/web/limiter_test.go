package web

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAKeyGetsOnlyItsShare(t *testing.T) {
	l := &Limiter{What: "things", Total: 3, PerKey: 2}
	noisy, quiet := l.Claim("noisy", nil), l.Claim("quiet", nil)
	require.NoError(t, noisy.Grow(t.Context(), 2))
	require.ErrorContains(t, noisy.Grow(t.Context(), 1), "2 things for one sender")
	require.NoError(t, quiet.Grow(t.Context(), 1))
	require.ErrorContains(t, l.Claim("late", nil).Grow(t.Context(), 1), "limit of 3 things")
	noisy.Release()
	noisy.Release()
	quiet.Release()
	require.Empty(t, l.held)
	require.Zero(t, l.used)
}

func TestNewerClaimsEvictOlderOnes(t *testing.T) {
	l := &Limiter{What: "things", Total: 4, PerKey: 2}
	var evicted []string
	take := func(name string) *Claim {
		claim, err := l.Take(t.Context(), name[:1], 1, func(error) { evicted = append(evicted, name) })
		require.NoError(t, err)
		return claim
	}
	take("k1").Keep()
	renewed, old := take("r1"), take("a1")
	take("a2")
	take("a3")
	require.Equal(t, []string{"a1"}, evicted, "a key over its share loses its own")
	require.Error(t, old.Grow(t.Context(), 1))

	require.Error(t, renewed.Grow(t.Context(), 1), "the oldest evicts nobody")
	renewed.Renew()
	take("b1")
	require.Equal(t, []string{"a1", "a2"}, evicted)

	_, err := l.Take(t.Context(), "c", 3, nil)
	require.Error(t, err)
	require.Len(t, evicted, 2, "what can never fit evicts nobody")
}

func TestASmallClaimOutlastsAnyFloodOfLargerOnes(t *testing.T) {
	for _, floods := range []int{1, 8} {
		l := &Limiter{What: "bytes", Total: 1000, PerKey: 500}
		honest, err := l.Take(t.Context(), "0", 10, func(error) { t.Error("evicted") })
		require.NoError(t, err)
		for i := range 100 {
			_, err := l.Take(t.Context(), fmt.Sprint(i%floods), 50, func(error) {})
			require.NoError(t, err)
		}
		require.NoError(t, honest.Grow(t.Context(), 30))
	}
}

func TestANewClaimOutlastsOlderSmallerOnes(t *testing.T) {
	l := &Limiter{What: "bytes", Total: 1000, PerKey: 1000}
	flood := func(claims int) {
		for range claims {
			_, err := l.Take(t.Context(), "flood", 1, func(error) {})
			require.NoError(t, err)
		}
	}
	flood(1000)
	honest, err := l.Take(t.Context(), "honest", 100, func(error) { t.Error("evicted") })
	require.NoError(t, err)
	flood(390)
	honest.Release()

	large := l.Claim("honest", func(error) { t.Error("evicted") })
	for range 80 {
		require.NoError(t, large.Grow(t.Context(), 10), "a body may grow to most of the limit")
	}
}

func TestAFloodWaitsOnlyBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floods, each, check = 10, 100, 10 * time.Millisecond
		l := &Limiter{What: "checks", Total: 1, PerKey: 1, Patience: Patience}
		run := func(key string) error {
			return l.Run(t.Context(), key, 1, func() error { time.Sleep(check); return nil })
		}
		var flood sync.WaitGroup
		for i := range floods * each {
			flood.Go(func() { _ = run(fmt.Sprint(i % floods)) })
		}
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, run("quiet"))
		assert.LessOrEqual(t, time.Since(start), 2*check)

		flood.Wait()
		assert.InDelta(t, floods*each-int(Patience/check), l.refused.Load(), 2)
		assert.Empty(t, l.waiting)
		assert.Zero(t, l.used)
	})
}

func TestAWaiterThatIsEvictedGetsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Limiter{What: "things", Total: 3, PerKey: 3, Patience: Patience}
		_, err := l.Take(t.Context(), "kept", 1, nil)
		require.NoError(t, err)
		waiter, err := l.Take(t.Context(), "old", 2, func(error) {})
		require.NoError(t, err)
		go func() { assert.Error(t, waiter.Grow(t.Context(), 1)) }()
		synctest.Wait()
		_, err = l.Take(t.Context(), "new", 1, nil)
		require.NoError(t, err)
		synctest.Wait()
		require.Equal(t, 2, l.used)
	})
}
