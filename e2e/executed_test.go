package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func TestRealBlocksAreSoldAndPaidForAmidFaultsAndInvalidBids(t *testing.T) {
	const gas = 1_000_000
	h, _ := play(t, "--scenario", "executed", "--slots", "4", "--seed", "7", "--set", "chain.executed_gas=1_000_000")
	require.Len(t, h.Executions, 4)
	assert.Equal(t, 4, check.Judge(h).Check("balances").Judged)
	for i, block := range h.Executions {
		assert.Greater(t, block.GasUsed, uint64(gas), "slot %d has a builder's block", block.Slot)
		assert.Equal(t, block.Slot == 3, block.FromStake == history.Value{}, "only one proposer trusts builders")
		if i > 0 {
			assert.Equal(t, h.Executions[i-1].BlockHash, block.Parent)
		}
	}
	failed := func(bid *history.Bid) bool { return bid.Outcome == history.Outcome(auction.SimulationFailed) }
	assert.True(t, slices.ContainsFunc(h.Bids, failed))
	for _, bid := range h.Bids {
		assert.False(t, failed(bid) && bid.Invalid == "", bid.Detail)
	}
}
