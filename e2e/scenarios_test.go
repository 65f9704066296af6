package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// play runs `tollgate devnet` to its end, and requires that every promise was
// tested and held. A machine too slow for the load may void the run's figures,
// which these tests do not use.
func play(t *testing.T, args ...string) (*history.History, *shell) {
	t.Helper()
	underLoad(t)
	reserve(t, busyCores)
	sh := newShell(t)
	output, err := sh.command(append([]string{"devnet", "--report", "report.json", "--history", "history.jsonl"}, args...)...).CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		require.Contains(t, string(output), "the run is void")
	}
	h, err := history.ReadFiles(filepath.Join(sh.dir, "history.jsonl"))
	require.NoError(t, err)
	for _, promise := range check.Judge(h).Promises {
		assert.Equal(t, check.Held, promise.Status, promise.Name)
	}
	return h, sh
}

func publishedSlots(h *history.History) (slots []uint64) {
	for _, p := range h.Publications {
		if p.Rejected == "" {
			slots = append(slots, p.Slot)
		}
	}
	return slots
}

func TestDefaultScenarioWritesItsReport(t *testing.T) {
	h, sh := play(t, "--scenario", "default", "--slots", "3", "--seed", "7")
	assert.Subset(t, publishedSlots(h), []uint64{1, 2, 3})
	assert.NotEmpty(t, h.Samples)

	text, err := os.ReadFile(filepath.Join(sh.dir, "report.json"))
	require.NoError(t, err)
	var report map[string]any
	require.NoError(t, json.Unmarshal(text, &report))
	assert.EqualValues(t, 0, report["violations"])
	assert.NotEmpty(t, report["steps_ms"], "the relays timed no step of a bid")
	for _, figure := range []string{"bid_to_everywhere_ms", "bid_answer_ms", "get_header_ms", "get_payload_ms"} {
		for _, statistic := range []string{"p50", "p99", "max"} {
			assert.Contains(t, report[figure], statistic, figure)
		}
	}
}

// The scenario's bidding settles just as headers end, so one more slot follows it, with time for a settled round.
func TestFaults(t *testing.T) {
	h, _ := play(t, "--scenario", "faults-short", "--slots", "11", "--set", "traffic.early_slots=[11]")
	h.Asks = slices.DeleteFunc(h.Asks, func(ask *history.Ask) bool { return ask.Slot == 11 })
	for _, promise := range check.Judge(h).Promises {
		if promise.Name != "P5" || promise.Status != check.NoEvidence {
			assert.Equal(t, check.Held, promise.Status, "%s, without the last slot's answers", promise.Name)
		}
	}
	assert.Positive(t, check.Judge(h).Check("burst_agreement").Judged)
	ended := map[history.FaultKind]int{}
	for _, fault := range h.Faults {
		if fault.End != 0 {
			ended[fault.Kind]++
		}
	}
	assert.Equal(t, map[history.FaultKind]int{history.Partition: 2, history.Kill: 3, history.Freeze: 1, history.Wipe: 1}, ended)
	assert.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7, 10}, "only the cold start may cost slots")
}

func TestReorgs(t *testing.T) {
	h, _ := play(t, "--scenario", "reorgs")
	// Slot 9 is missed. In 3, 4, 5 and 12 the new parent may have no bid yet.
	assert.Subset(t, publishedSlots(h), []uint64{1, 2, 6, 7, 8, 10, 11, 13, 14, 15, 16})
}

// The devnet fails the run unless the level rises.
func TestARollingUpgradeSellsEverySlot(t *testing.T) {
	h, _ := play(t, "--scenario", "upgrade")
	for slot := range uint64(16) {
		assert.Contains(t, publishedSlots(h), slot+1)
	}
}
