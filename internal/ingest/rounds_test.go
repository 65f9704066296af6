package ingest

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

func TestARoundReachesEverySubscriberAtItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd, changed := &rounds{due: wait.NewSignal()}, make(chan struct{})
		go crowd.run(t.Context())
		gone, leave := context.WithCancel(t.Context())
		leave()
		crowd.await(gone, changed)
		require.Empty(t, crowd.line, "one that has left keeps no place")

		var subscribers sync.WaitGroup
		for range 1000 {
			subscribers.Go(func() { crowd.await(t.Context(), changed) })
		}
		time.Sleep(time.Second)
		start := time.Now()
		close(changed)
		crowd.due.Raise()
		subscribers.Wait()
		require.InDelta(t, 24, time.Since(start).Milliseconds(), 1)
		crowd.await(t.Context(), changed) // one that was writing just then gets a round of its own
	})
}
