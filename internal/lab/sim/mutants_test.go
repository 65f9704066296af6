package sim

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutant is the protocol with one rule taken out.
type mutant struct {
	rule     string
	breaks   Property
	file     string
	old, new string
}

var mutants = slices.Concat(admissionMutants, feedMutants, replicationMutants, gossipMutants, deliveryMutants, recoveryMutants, rostersMutants, seatsMutants, stakeMutants)

// build runs a go command that compiles, with the rule removed.
func (m mutant) build(ctx context.Context, t *testing.T, command string, args ...string) {
	t.Helper()
	source, err := os.ReadFile(m.path(t))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.old), "point the mutant at where the rule now is in %s", m.file)

	dir := t.TempDir()
	mutated, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": map[string]string{m.path(t): mutated}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutated, []byte(strings.Replace(string(source), m.old, m.new, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlay, index, 0o600))
	output, err := exec.CommandContext(ctx, "go", append([]string{command, "-overlay", overlay, "-ldflags=-s"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (m mutant) path(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", "..", "core", m.file))
	require.NoError(t, err)
	return path
}

func TestMutantsStillCompile(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			m.build(t.Context(), t, "build", filepath.Dir(m.path(t)))
		})
	}
}
