//go:build mutation

package sim

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMutantsAreCaught removes one rule at a time, and runs seeds until the promise
// that rests on it breaks. Run it with: go test -tags mutation -run Mutants -v -timeout 1h
func TestMutantsAreCaught(t *testing.T) {
	ctx := untilTimeout(t)
	// A sweep uses every core, but a build does not.
	running := make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1))
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			simulate := filepath.Join(t.TempDir(), "simulate")
			m.build(ctx, t, "-o", simulate, "./cmd/simulate")
			output, _ := exec.CommandContext(ctx, simulate, "--seeds", "0:50000", "--until", string(m.breaks)).Output()
			require.NoError(t, ctx.Err(), "give the test a longer -timeout")
			found := regexp.MustCompile(`seed \d+: ` + string(m.breaks) + ` at .*`).Find(output)
			require.NotNil(t, found, "no seed broke %s", m.breaks)
			t.Logf("%s", found)
		})
	}
}

// untilTimeout ends just before the test's timeout does, which would leave a sweep running.
func untilTimeout(t *testing.T) context.Context {
	t.Helper()
	deadline, set := t.Deadline()
	if !set {
		return t.Context()
	}
	ctx, cancel := context.WithDeadline(t.Context(), deadline.Add(-2*time.Second))
	t.Cleanup(cancel)
	return ctx
}
