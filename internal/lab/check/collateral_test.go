package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func invalidBlock(at int, outcome history.Outcome, value uint8, secured bool) history.Bid {
	b := bid("a", at, outcome, value)
	b.Invalid, b.Secured = history.InvalidBlock, secured
	return b
}

func TestBothModesKnowWhatCollateralAllows(t *testing.T) {
	const failed = "simulation_failed"
	type seen = []history.Record
	for name, c := range map[string]struct {
		seen
		rule string
	}{
		"served within the limit": {seen: seen{probe("b", -4501, ok, 9)}},
		"served after it":         {seen{probe("b", -4500, ok, 9)}, "failed_gone"},
		"served with no verdict":  {seen{invalidBlock(-7000, history.NoAnswer, 8, true), probe("b", -6900, ok, 8), probe("b", -4600, ok, 8)}, "failed_gone"},
		"over the collateral":     {seen{invalidBlock(-5000, failed, 8, false), probe("b", -4900, ok, 8)}, "really_offered"},
		"after a forfeit":         {seen{probe("b", -4900, ok, 9), invalidBlock(-4400, failed, 8, true), probe("b", -4300, ok, 8)}, "privilege_ends"},
		"outbidding a firm bid":   {seen{bid("b", -4950, history.Outbid, 8)}, "outbid_true"},
		"acknowledged":            {seen{invalidBlock(100, ok, 2, true)}, "invalid_refused"},
	} {
		t.Run(name, func(t *testing.T) {
			h := ht.Healthy()
			h.Add(append(c.seen, invalidBlock(-5000, failed, 9, true))...)
			requireOfBoth(t, h, c.rule)
		})
	}
}

func TestCollateralMayBeSpentOnlyOnce(t *testing.T) {
	h := ht.Healthy()
	for losses := range 2 {
		b := invalidBlock(-100, history.NoAnswer, 9, true)
		b.Slot += 1 + uint64(losses)
		block := history.Block{Slot: b.Slot, BlockHash: b.BlockHash}
		h.Add(b, history.Signing{Block: block, Parent: b.Parent}, history.Publication{Block: block, Rejected: "invalid"})
		require.Equal(t, losses, check.Judge(h).Check("one_loss").Violations)
	}
}
