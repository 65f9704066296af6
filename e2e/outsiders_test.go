package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func (n *network) requireNoBlock(t *testing.T, relays ...int) {
	t.Helper()
	for _, relay := range relays {
		require.Zero(t, n.awaitStatus(t, relay, func(s status.Status) bool { return s.Ready }).Builders.Blocked, "at relay %d", relay)
	}
}

// The expelled relay does not know that it is, and nor does the member that is cut off beside it.
func TestAnExpelledMembersCommandNeverReachesTheMembers(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	next := sh.run("roster next --remove tokyo-1")
	heal := n.breakNow(t, scenario.Cut, "tokyo", "us-west")
	n.approve(sh, next, usEast, euWest, euNorth)
	n.awaitRoster(t, 2, usEast, euWest, euNorth)

	block := func() string {
		output, err := sh.command("builders", "block", firstBuilder.Public().String(), "--config", "tokyo-1/relay.toml").CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	block()
	time.Sleep(4 * time.Second) // copies are compared every 3 s
	require.NoError(t, heal())
	n.awaitRoster(t, 2, usWest)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Version == 2 })
	time.Sleep(4 * time.Second)
	n.requireNoBlock(t, usWest, usEast, euWest, euNorth)
	n.offerInTime(t, usWest, n.plainBid).require(t, http.StatusOK)
	require.Contains(t, block(), "only a member")
}

func TestAWipeDoesNotListTheBuildersOfAnEditedFile(t *testing.T) {
	n := startRegistered(t)
	listed := n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Ready }).Builders.Listed
	file, err := os.ReadFile(filepath.Join(n.Dir, "roster.toml"))
	require.NoError(t, err)
	added := ethtest.Builder(9999).Public().String()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("roster.toml", strings.Replace(string(file), firstBuilder.Public().String(), added, 1))
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return len(s.Builders.Differences) > 0 })
	}

	require.NoError(t, n.breakNow(t, scenario.Wipe, "tokyo-1")())
	require.Equal(t, listed, n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready }).Builders.Listed)
}

func TestARelayThatHasYetToLearnTheListTakesNoBuilderForAStranger(t *testing.T) {
	n := startRegistered(t)
	start := n.breakNow(t, scenario.Wipe, "tokyo-1")
	heal := n.breakNow(t, scenario.Cut, "tokyo")
	require.NoError(t, start())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Started })
	_, err := builder.Dial(t.Context(), n.Relays()[tokyo].URL, firstBuilder)
	require.ErrorContains(t, err, "unavailable")
	require.NoError(t, heal())
}
