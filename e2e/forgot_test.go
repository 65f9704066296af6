package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// The two dead voters may have the last copies of what the third has lost.
func TestNoRosterChangeEndsATablesWaitForSilentVoters(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=2s")
	n.nextAuction()
	n.awaitRoster(t, 1, usEast, usWest, euWest, euNorth, tokyo)
	n.breakNow(t, scenario.Kill, "eu-north-1", "tokyo-1")
	start := n.breakNow(t, scenario.Kill, "us-east-1")
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, "us-east-1", "data", "registrations")))
	require.NoError(t, start())
	waits := func(s status.Status) bool { return strings.Contains(s.Roster.Note, "tollgate recover") }
	n.awaitStatus(t, usEast, waits)

	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	n.approve(sh, sh.run("roster next --remove eu-north-1 --remove tokyo-1"), usEast, usWest, euWest)
	for range 4 {
		n.nextAuction()
	}
	require.EqualValues(t, 1, n.awaitStatus(t, usWest, func(status.Status) bool { return true }).Roster.Version)

	sh.run("recover --config us-east-1/relay.toml --without eu-north-1,tokyo-1")
	n.awaitRoster(t, 2, usEast, usWest, euWest)
}
