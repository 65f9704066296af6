package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func TestARunCrossesFromFuluToHezeUnderFaults(t *testing.T) {
	h, _ := play(t, "--scenario", "heze-fork", "--slots", "7")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7})
	var forms []string
	for _, ask := range h.Asks {
		if ask.Outcome == history.OK {
			forms = append(forms, ask.Form)
		}
	}
	require.Subset(t, forms, []string{"delegated", "delayed", "stream", "delegated+stream"})
	require.True(t, slices.ContainsFunc(h.Signings, func(s *history.Signing) bool { return s.Relay == "" }), "no proposer took a gossiped bid")
}
