package registry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneCheckRunsAtATimeWhileYielding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVerifiers(3)
		atOnce := func() (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for release, err := v.acquire(ctx); err == nil; release, err = v.acquire(ctx) {
				defer release()
				count++
			}
			return count
		}
		require.Equal(t, 3, atOnce())
		v.yield(time.Second)
		require.Equal(t, 1, atOnce())
		time.Sleep(time.Second)
		require.Equal(t, 3, atOnce())
	})
}
