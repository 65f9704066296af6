package builders

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestARevocationReachesEveryRelayAndIsNeverUndone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, gateway, datedAhead := start(t), auction.PublicKey{2}, time.Now().Add(time.Hour).Unix()
		require.NoError(t, n.relays[0].Revoke(t.Context(), acme, trust.Revoked{Number: 7}))
		require.NoError(t, n.relays[1].Revoke(t.Context(), acme, trust.Revoked{Number: 9}))
		last, err := n.relays[2].LastRevocation(t.Context(), acme)
		require.NoError(t, err)
		require.EqualValues(t, 9, last.Number)
		require.ErrorContains(t, n.relays[2].Revoke(t.Context(), acme, trust.Revoked{Number: 7}), "number 9", "a replay")
		n.relays[0].stop()
		n.start(t, 0, listing())
		for id, r := range n.relays {
			require.Eventually(t, func() bool { return r.AdmitGateway(acme, gateway, 9, 0) == nil }, time.Minute, 5*time.Millisecond, "relay %d", id)
			require.ErrorContains(t, r.AdmitGateway(acme, gateway, 7, 0), "revoked")
			require.ErrorContains(t, r.AdmitGateway(acme, gateway, 0, datedAhead), "revoked")
		}
		n.awaitAll(t, "")
		require.ErrorContains(t, n.relays[0].Revoke(t.Context(), gateway, trust.Revoked{Number: 1}), "never been listed")
	})
}
