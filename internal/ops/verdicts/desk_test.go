package verdicts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// alone is for a relay that has only itself to ask.
type alone struct{ rpc.Peers }

func (alone) Handle(rpc.Method, rpc.Handler)           {}
func (alone) SetUrgency(rpc.Method, transport.Urgency) {}

func TestABuilderIsNotToldToWaitForARelayThatHasLeft(t *testing.T) {
	lookUpAfter := func(leaver string) error {
		_, err := NewDesk(Config{
			Book: newRelay().Book, Peers: alone{}, Relays: func(auction.Slot) []config.Member { return []config.Member{{Name: "a"}} },
			Leavers: func(auction.Slot) []string { return []string{leaver} },
		}).LookUp(t.Context(), refOf(trace(ours, 1)), home)
		return err
	}
	require.Equal(t, auction.Expired, refusalOf(lookUpAfter("b")).Code)
	require.ErrorContains(t, lookUpAfter("b"), "at b, the relay has left the roster")
	require.Equal(t, auction.UnknownBid, refusalOf(lookUpAfter("a")).Code, "it is back, and speaks for itself")
}
