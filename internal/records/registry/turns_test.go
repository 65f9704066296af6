package registry

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

func TestSelfSignedBatchesDoNotKeepAChangeOut(t *testing.T) {
	r := newCluster(t).relays[0]
	r.verifiers.Width = 1
	junk := slices.Repeat([]eth.Registration{registration(0, 1, 'a').Signed(network, stranger)}, 75_000)
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	for _, address := range []string{"10.0.0.1:1", "10.0.0.2:1"} {
		flood.Go(func() { _ = r.Register(ctx, Batch{Client: web.ClientAt(address), Entries: junk}); stop() })
	}
	defer flood.Wait()
	defer stop()

	for second := range 3 {
		change := registration(1, second, byte(second))
		require.NoError(t, r.Register(t.Context(), Batch{Client: web.ClientAt("10.0.0.3:1"), Entries: []eth.Registration{change}}))
		require.True(t, holds(r, change))
	}
	require.NoError(t, ctx.Err(), "the changes waited for a whole batch")
}

func TestOnlyAValidEntryIsAcceptedAndOnlyALaterOneIsNew(t *testing.T) {
	r, forged := newCluster(t).relays[0], registration(0, 9, 'a')
	forged.GasLimit++
	var told []bool
	for _, e := range []eth.Registration{registration(0, 2, 'a'), registration(0, 2, 'a'), registration(0, 1, 'a'), forged, registration(0, 3, 'a')} {
		_ = r.Register(t.Context(), Batch{Entries: []eth.Registration{e}, Accepted: func(_ auction.PublicKey, isNew bool) { told = append(told, isNew) }})
	}
	require.Equal(t, []bool{true, false, false, true}, told)
}

func TestOneCheckRunsAtATimeWhileYielding(t *testing.T) {
	c := newCluster(t)
	r := c.relays[0]
	r.alone.Lock() // as a check under way would
	require.NoError(t, c.register(t, 0, registration(0, 1, 'a')))

	r.Yield(time.Minute)
	r.Yield(0) // which must not end the longer one
	done := make(chan error, 1)
	go func() { done <- c.register(t, 0, registration(0, 2, 'a')) }()
	require.Never(t, func() bool { return len(done) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	r.alone.Unlock()
	require.NoError(t, <-done)
}
