package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()

		require.True(t, For(ctx, time.Second))
		require.True(t, Until(ctx, start))
		require.False(t, For(ctx, time.Hour))
		require.False(t, Until(ctx, start))
		require.Equal(t, 5*time.Second, time.Since(start))
	})
}

func TestEveryTicksUntilTheContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()

		var ticks []time.Duration
		for tick := range Every(ctx, 2*time.Second) {
			ticks = append(ticks, tick.Sub(start))
		}
		require.Equal(t, []time.Duration{2 * time.Second, 4 * time.Second}, ticks)
	})
}
