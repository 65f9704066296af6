package delta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestAPayloadWhoseCodingPanicsGoesAsItIs(t *testing.T) {
	var plain payload.Payload
	for i := range 2000 {
		plain = append(plain, payload.NewPiece([]byte{byte(i), byte(i >> 8)}))
	}
	var c Coder
	asked := false
	require.Equal(t, plain, c.CodeAndBundle(7, plain, func(auction.Hash) bool { asked = true; panic("a bug") }))
	require.True(t, asked)
	require.Zero(t, c)

	c.unlearned = make([]auction.Hash, 2) // more runs than its list has
	c.Learn()
	require.Zero(t, c)
}
