package relay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func TestAVoterOnABranchOfItsOwnHasNoQuorumToCutBy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, usual, astray := replicatedtest.New(t, replicatedtest.Members), auction.Hash{1}, auction.Hash{2}
		for id, port := range n.Ports {
			duty := beacon.Duty{Slot: 7, DependentRoot: usual}
			if id == 5 {
				duty.DependentRoot = astray
			}
			askDuties.Handle(port, func(context.Context, roster.RelayID, struct{}) (lentDuties, error) {
				return lentDuties{[]beacon.Duty{duty}}, nil
			})
		}
		require.True(t, branch{7, usual}.hasQuorum(t.Context(), n.Ports[0], n.Roster, 0))
		require.False(t, branch{7, astray}.hasQuorum(t.Context(), n.Ports[5], n.Roster, 5))
	})
}
