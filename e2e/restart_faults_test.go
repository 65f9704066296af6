package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// The checker allows for a fault until it is mended, so the relay must have it for as long.
func TestAnInjectedFaultOutlastsARestart(t *testing.T) {
	n := startNetwork(t, "chain.slot_length=2s")
	skew := scenario.Fault{Kind: scenario.ClockOffset, Relays: []string{"eu-west"}}
	skew.By.Duration = -time.Minute
	mend, err := n.Break(t.Context(), skew)
	require.NoError(t, err)
	revive, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.Kill, Relays: skew.Relays})
	require.NoError(t, err)
	require.NoError(t, revive())
	n.awaitProblems(t, euWest, "clock_out")
	require.NoError(t, mend())
	n.awaitProblems(t, euWest)
}
