package gateway

import (
	"testing"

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
