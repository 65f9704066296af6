package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARunCrossesFromFuluToHezeUnderFaults(t *testing.T) {
	h, _ := play(t, "--scenario", "heze-fork", "--slots", "7")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7})
}
