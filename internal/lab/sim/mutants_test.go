package sim

import (
	"os"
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

var mutants = slices.Concat(replicationMutants, gossipMutants, deliveryMutants, recoveryMutants)

// apply returns the path of the mutant's file, and its text with the rule removed.
func (m mutant) apply(t *testing.T) (path, mutated string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", "core", m.file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.old), "%q: point the mutant at where the rule now is in %s", m.rule, m.file)
	return path, strings.Replace(string(source), m.old, m.new, 1)
}

func TestMutantsStillApply(t *testing.T) {
	for _, m := range mutants {
		m.apply(t)
	}
}
