package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// These are docs/recovery.md's steps for a network whose folders all end before its last roster change.
func TestAWholeNetworkIsRestoredUnderItsNewestRoster(t *testing.T) {
	t.Parallel()
	for _, loss := range []scenario.Kind{scenario.Rollback, scenario.Wipe} {
		for changes := 1; changes <= 2; changes++ {
			t.Run(fmt.Sprint(loss, " after ", changes), func(t *testing.T) { restoreAfterChanges(t, loss, changes) })
		}
	}
}

func restoreAfterChanges(t *testing.T, loss scenario.Kind, changes int) {
	n := startRegistered(t, "chain.slot_length=2s")
	sh, all := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, []int{usEast, usWest, euWest, euNorth, tokyo}
	auction := n.nextAuction()
	n.bid(t, usEast, auction.Final(), 100)
	n.nextAuction()
	n.nextAuction()
	var start func() error
	if loss == scenario.Rollback {
		start = n.breakNow(t, loss, "all")
	}
	var newest string
	for change := 1; change <= changes; change++ {
		newest = fmt.Sprintf("-%d00ms", change) // a setting that decides money
		next := regexp.MustCompile(`(?m)^close_at.*\n`).ReplaceAllString(sh.run("roster next"), "")
		n.approve(sh, fmt.Sprintf("close_at = %q\n%s", newest, next), all...)
		n.awaitRoster(t, uint32(change+1), all...)
	}
	if loss == scenario.Wipe {
		start = n.breakNow(t, loss, "all")
	}
	require.NoError(t, start())

	const at = "us-east-1/relay.toml"
	for _, relay := range all {
		s := n.awaitStatus(t, relay, func(s status.Status) bool { return strings.Contains(s.Roster.Note, "tollgate roster refound") })
		require.False(t, s.Ready)
	}
	refusal, err := sh.command("recover", "--config", at, "--lost-disks").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "tollgate roster refound")

	start = n.breakNow(t, scenario.Kill, "all")
	sh.write("roster.toml", sh.run("roster refound --from roster.toml"))
	for _, m := range n.Roster.Relays {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, m.Name, "data", "rosters.json")))
	}
	require.NoError(t, start())
	for _, relay := range all {
		n.awaitReady(t, relay)
	}
	inForce, err := config.ParseRoster("the roster in force", []byte(sh.run("roster show --config "+at)))
	require.NoError(t, err)
	require.Contains(t, strings.Join(inForce.Policy().Lines(), "\n"), newest)

	received := n.insist(t, usEast, fmt.Sprint("/relay/v1/data/bidtraces/builder_blocks_received?slot=", auction.Number), jsonType, nil)
	if loss == scenario.Wipe {
		require.Equal(t, http.StatusGone, received.status, "its bid is lost")
	} else {
		require.Contains(t, string(received.body), `"value"`)
	}
}
