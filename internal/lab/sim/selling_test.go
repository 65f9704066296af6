package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestRandomFaultsThatLeaveAQuorumCostNoSlot(t *testing.T) {
	t.Parallel()
	result := Run(sellingFrom, Trace{})
	require.Empty(t, result.Violations)
	require.Equal(t, sellingSlots, result.Counts[slotsOnSale])
	require.Positive(t, result.Counts[headersAsked])
}

func TestEveryFaultOfTheDevnetHasALikeness(t *testing.T) {
	for _, kind := range scenario.Kinds() {
		require.NotNil(t, likenessOf(&scenario.Fault{Kind: kind}), kind)
	}
}
