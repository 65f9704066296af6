package builders

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// readGossip stands in for the auction's gossip by reading a quorum.
type readGossip struct {
	readAt atomic.Int64

	mu     sync.Mutex
	posted [][]byte
}

func (g *readGossip) Post(n notices.Notice) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.posted = append(g.posted, n.Record)
}

func (g *readGossip) Age() time.Duration { return time.Since(time.Unix(0, g.readAt.Load())) }

func (*readGossip) Cover(context.Context, []notices.Notice) error { return nil }

func (g *readGossip) run(ctx context.Context, l *List) {
	for range wait.Every(ctx, 20*time.Millisecond) {
		start := time.Now()
		if _, err := l.askQuorum(ctx, l.digest(), time.Second); err == nil {
			g.readAt.Store(start.UnixNano())
		}
	}
}

func (g *readGossip) carriesBan() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var book trust.Book
	mergeInto(&book, g.posted)
	return book.Standing(acme).Banned()
}

func TestACommandReturnsOnceAQuorumsGossipHasCarriedItFor400ms(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		n.SetDown(true, 0, 1, 2)
		began := time.Now()
		require.NoError(t, n.relays[4].Decide(t.Context(), block))
		require.GreaterOrEqual(t, time.Since(began), 400*time.Millisecond)
		require.True(t, n.relays[4].gossip.carriesBan())
		require.True(t, n.relays[5].gossip.carriesBan())

		n.SetDown(true, 4, 5)
		n.relays[5].stop()
		n.start(t, 5, listing())
		require.True(t, n.relays[5].gossip.carriesBan(), "after a restart")
	})
}
