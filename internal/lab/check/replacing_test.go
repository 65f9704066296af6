package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func TestBothModesKnowThatAReplacedBidIsGone(t *testing.T) {
	replaceable := func(at int, outcome history.Outcome, value uint8, sequence uint64) history.Bid {
		b := bid("a", at, outcome, value)
		b.Sequence = sequence
		return b
	}
	dated := func(ask history.Ask, date int) history.Ask { ask.Date = ht.At(date); return ask }
	for name, c := range map[string]struct {
		seen history.Record
		rule string
	}{
		"served within the limit": {seen: probe("b", -3501, ok, 9)},
		"served after it":         {probe("b", -3500, ok, 9), "replaced_gone"},
		"served for a later date": {dated(probe("b", -3540, ok, 9), -3500), "replaced_gone"},
		"passed over":             {seen: probe("b", -4200, history.NoBid, 0), rule: "stored_stands"},
		"outbidding a firm bid":   {bid("b", -4500, history.Outbid, 8), "outbid_true"},
		"gossiped": {
			history.Offer{At: ht.At(-4500), Key: ht.Key, Served: probe("a", 0, ok, 9).Served, Gossip: &history.Gossip{Limit: 1}}, "gossip_is_firm",
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := ht.Healthy()
			h.Add(replaceable(-5000, history.Stored, 9, 1), withheld(replaceable(-4000, "not_needed", 2, 2)), c.seen)
			requireOfBoth(t, h, c.rule)
		})
	}
}

// requireOfBoth names the rule that must be broken, if any. These histories have no fault, so both modes must find the same.
func requireOfBoth(t *testing.T, h *history.History, name string) {
	t.Helper()
	audit, err := check.JudgeWithoutExcuses(h)
	require.NoError(t, err)
	if verdict := check.Judge(h); name == "" {
		require.Zero(t, verdict.Violations+audit.Violations, audit.Text(1))
	} else {
		require.Positive(t, verdict.Check(name).Violations, verdict.String())
		require.Positive(t, audit.Check(name).Violations, audit.Text(1))
		require.Equal(t, verdict.Violations, audit.Violations, audit.Text(1))
	}
}

func TestRoundsWithOneDateTestP5OnlyWhereBidsAreReplaceable(t *testing.T) {
	for sequence, want := range []check.Status{check.NoEvidence, check.Held} {
		h := ht.Healthy()
		h.Asks = slices.DeleteFunc(h.Asks, func(ask *history.Ask) bool { return ask.Kind == history.Settled })
		h.Bids[1].Sequence = uint64(sequence)
		require.Equal(t, want, check.Judge(h).Promises[4].Status)
	}
}
