package sim

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	const seeds = 250
	counts := map[string]int{}
	judge := func(result Result) {
		assert.Empty(t, result.Violations, "go run ./internal/lab/sim/cmd/simulate replay %d", result.Seed)
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	Sweep(t.Context(), 0, seeds, 1, runtime.GOMAXPROCS(0), judge)
	// Seats may move in only five of those, and the first ten such runs seldom move any.
	Sweep(t.Context(), seeds+seatsEvery-2, seeds+14*seatsEvery, seatsEvery, runtime.GOMAXPROCS(0), judge)
	// Twelve races leave out some hurdle one time in eight.
	Sweep(t.Context(), 13*raceEvery+4, 33*raceEvery, raceEvery, runtime.GOMAXPROCS(0), judge)

	// A run that exercised nothing would pass too.
	want := []string{
		"checked: a bare quorum holds an auction", "checked: agreement", "checked: agreement amid faults", "checked: back in 3 s", "checked: delivery in 1 s",
		"hurdle: links fail", "checked: repair", "repair: range proved", "roster: seats moved", "checked: roster changed amid faults", "checked: roster changed with no slot missed",
		"bid: outbid", "header: abandoned_parent", "signed block: equivocation", "signed block: too_late",
		"proposer broadcasts its block", "checked: envelope in 1 s", "checked: envelope on votes", "checked: an honest bid wins under a flood",
	}
	for _, f := range allFaults() {
		want = append(want, "fault: "+f.name)
	}
	for _, h := range allHurdles() {
		want = append(want, "hurdle: "+h.name)
	}
	for _, p := range allPlots() {
		want = append(want, "plot: "+p.name)
	}
	for _, what := range want {
		assert.Positive(t, counts[what], what)
	}
}

func TestSameSeedSameRun(t *testing.T) {
	t.Parallel()
	traceOf := func(seed uint64) (string, Result) {
		var trace strings.Builder
		result := Run(seed, Trace{Writer: &trace})
		return trace.String(), result
	}
	previous := ""
	for seed := range uint64(3) {
		first, result := traceOf(seed)
		second, _ := traceOf(seed)
		require.True(t, first == second, "seed %d told two different stories", seed)
		require.False(t, first == previous, "seed %d repeats the seed before", seed)
		require.Equal(t, result, Run(seed, Trace{}), "tracing changed seed %d", seed)
		previous = first
	}
}

func TestKestrelBurstReachesEveryRelay(t *testing.T) {
	t.Parallel()
	figures, err := Trial{Traffic: traffic.Kestrel(), RelaysPerRegion: 4, Slots: 2, Seed: 1}.Run()
	require.NoError(t, err)
	assert.Empty(t, figures.Violations)
	assert.Zero(t, figures.Missed)
	assert.Less(t, figures.P99, 250*ms, "simulated time, so the machine's speed plays no part")
	assert.InDelta(t, 1, figures.Agreement, 0)
}

// Every relay crashes just after a header, while the disks still count as being refilled.
func TestARestartDuringARefillCostsNoValue(t *testing.T) {
	t.Parallel()
	Sweep(t.Context(), 1261, 1262, 1, 1, func(result Result) { assert.Empty(t, result.Violations) })
}

// A voter drops a corrupt bid of the slot before, and another is wiped after the sale.
func TestACorruptBidCostsNoValueInALaterSlot(t *testing.T) {
	t.Parallel()
	Sweep(t.Context(), 1543, 1544, 1, 1, func(result Result) { assert.Empty(t, result.Violations) })
}
