//go:build mutation

package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMutantsAreCaught removes one rule at a time, and runs seeds until the promise
// that rests on it breaks. Run it with: go test -tags mutation -run Mutants -v -timeout 1h
func TestMutantsAreCaught(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			dir := t.TempDir()
			original, mutated := m.apply(t)
			replacement, overlay, simulate := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "simulate")
			index, err := json.Marshal(map[string]any{"Replace": map[string]string{original: replacement}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(replacement, []byte(mutated), 0o600))
			require.NoError(t, os.WriteFile(overlay, index, 0o600))

			output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", simulate, "./cmd/simulate").CombinedOutput()
			require.NoError(t, err, "%s", output)
			output, _ = exec.CommandContext(t.Context(), simulate, "--seeds", "0:50000", "--until", string(m.breaks)).Output()
			found := regexp.MustCompile(`seed \d+: ` + string(m.breaks) + ` at .*`).Find(output)
			require.NotNil(t, found, "no seed broke %s", m.breaks)
			t.Logf("%s", found)
		})
	}
}
