package replicated

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestASmallReadWaitsForNoLargeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.Settle(t)
		var slow atomic.Bool
		c.Cross = func(ctx context.Context, _, _ roster.RelayID) error {
			if slow.Load() {
				wait.For(ctx, time.Second)
			}
			return nil
		}
		c.SetDown(true, 5)
		var many [][]byte
		for key := range uint32(2 * fullBatch) {
			many = append(many, record(key, 0)[:4])
		}
		var large sync.WaitGroup
		defer large.Wait()
		slow.Store(true)
		large.Go(func() {
			_, err := c.relays[0].Lookup(t.Context(), many)
			assert.NoError(t, err)
		})
		time.Sleep(time.Millisecond)
		slow.Store(false)

		start := time.Now()
		_, err := c.relays[0].Lookup(t.Context(), many[:1])
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
	})
}
