package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestAPanicOnAHeldBidsBytesFailsOnlyThatBid(t *testing.T) {
	var b heldBid
	b.onDemand(func() (payload.Payload, error) { panic("a bug") })
	_, err := b.pieces()
	require.ErrorIs(t, err, guard.ErrPanicked)
}

func TestAPanicInTheReadOfABodyFailsOnlyThatBid(t *testing.T) {
	b := &bid{gateway: &Gateway{metrics: &metrics{read: prometheus.NewCounter(prometheus.CounterOpts{})}}} // with no body, reading panics
	for range 2 {
		_, err := b.pieces()
		require.ErrorIs(t, err, guard.ErrPanicked)
	}
}
