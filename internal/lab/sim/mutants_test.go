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

var mutants = slices.Concat(admissionMutants, pacingMutants, collateralMutants, feedMutants, replicationMutants, gossipMutants, lanesMutants, leasesMutants, noticesMutants, overloadMutants, deliveryMutants, recordMutants, recoveryMutants, repairMutants, rostersMutants, seatsMutants, stakeMutants, standbyMutants, tablesMutants, termsMutants)

func (m mutant) path(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", "..", "core", m.file))
	require.NoError(t, err)
	return path
}

func (m mutant) original(t *testing.T) string {
	t.Helper()
	source, err := os.ReadFile(m.path(t))
	require.NoError(t, err)
	return string(source)
}

// source returns the mutant's file, with the rule removed.
func (m mutant) source(t *testing.T) string {
	t.Helper()
	source := m.original(t)
	require.Equal(t, 1, strings.Count(source, m.old), "point the mutant at where the rule now is in %s", m.file)
	return strings.Replace(source, m.old, m.new, 1)
}

// TestMutantsAreCaught compiles and runs them.
func TestMutantsFindTheirRules(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) { m.source(t) })
	}
}
