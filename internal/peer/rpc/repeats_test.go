package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// repeatedWithin counts how many of a hundred late requests to each peer are repeated, while something else happens.
func repeatedWithin(t *testing.T, limit time.Duration, peers roster.RelayID, meanwhile func(*Endpoint)) int {
	var repeated atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		e := &Endpoint{}
		var calls sync.WaitGroup
		for call := range 100 * peers {
			calls.Go(func() {
				if e.listen(ctx, call%peers, nil, firstRetry); ctx.Err() == nil {
					repeated.Add(1)
				}
			})
		}
		time.Sleep(time.Millisecond)
		meanwhile(e)
		calls.Wait()
	})
	return int(repeated.Load())
}

func TestASilentPeerGetsOneRepeatAtATime(t *testing.T) {
	require.Equal(t, 2, repeatedWithin(t, firstRetry+time.Millisecond, 2, func(*Endpoint) {}))
	require.Equal(t, 4, repeatedWithin(t, 4*probeGap, 1, func(*Endpoint) {}))
}

func TestEveryRequestThatWasOvertakenIsRepeated(t *testing.T) {
	require.Equal(t, 100+1, repeatedWithin(t, firstRetry+time.Millisecond, 2, func(e *Endpoint) {
		answers := make(chan message, 1)
		answers <- message{}
		e.listen(context.Background(), 0, answers, firstRetry)
	}))
}
