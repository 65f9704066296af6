package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestARequestThatNoNodeAnswersIsRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		now := func() node.Time { return node.Time{Mono: time.Since(start)} }
		epochs, err := membership.New(membership.Config{
			Node:      node.Config{SlotDuration: 12 * time.Second, Seed: 1},
			Installed: &membership.File{Fingerprint: 1, Version: 1, Members: rostertest.Voters(1, 1, 1), Keys: map[roster.RelayID][32]byte{0: {}, 1: {}, 2: {}}},
		}, now())
		require.NoError(t, err)
		d := newDriver(epochs, now, func() {}, func(host.Effect) {}, func(*headers.Snapshot) {}, func(f func()) { f() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go d.run(ctx, func() {})

		_, err = d.ask(ctx, func(host.RequestID) node.Event { return node.Tick{} }) // as if its node had been dropped
		require.ErrorIs(t, err, overdue)
		assert.WithinRange(t, time.Now(), start.Add(12*time.Second), start.Add(15*time.Second))
	})
}

func TestAnOverdueBidIsAnsweredOnlyWhileItsBodyIsNotBeingRead(t *testing.T) {
	for _, begun := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var steps []string
			offer := &ingest.Offer{
				Fetch: func(ctx context.Context, _ func(payload.Piece)) (payload.Payload, error) {
					<-ctx.Done()
					time.Sleep(time.Millisecond)
					steps = append(steps, "read")
					return nil, ctx.Err()
				},
				Answer: func(error) { steps = append(steps, "answered") },
			}
			interrupt, want := offer.Interruptible(), []string{"answered"}
			if begun {
				want = []string{"read", "answered"}
				go func() { _, _ = offer.Fetch(t.Context(), nil) }()
				synctest.Wait()
			}
			interrupt(overdue)
			_, err := offer.Fetch(t.Context(), nil)
			require.ErrorIs(t, err, overdue)
			assert.Equal(t, want, steps)
		})
	}
}
