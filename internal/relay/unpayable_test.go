package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func TestAVoterOnABranchOfItsOwnHasNoQuorumToCutBy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, usual, astray := replicatedtest.New(t, replicatedtest.Members), auction.Hash{1}, auction.Hash{2}
		for _, port := range n.Ports {
			tellBranch(port, func(auction.Slot) auction.Hash { return usual })
		}
		tellBranch(n.Ports[5], func(auction.Slot) auction.Hash { return astray })
		require.True(t, branch{7, usual}.hasQuorum(t.Context(), n.Ports[0], n.Roster, 0))
		require.False(t, branch{7, astray}.hasQuorum(t.Context(), n.Ports[5], n.Roster, 5))
	})
}
