package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestEmptyDisksOnAnOldFileFoundNothingWithoutTheCommand(t *testing.T) {
	n := startNetwork(t, "chain.slot_length=2s")
	sh := &shell{t: t, dir: filepath.Join(n.Dir, "tokyo-1"), temp: t.TempDir()}
	refused := func(args ...string) string {
		output, err := sh.command(append(args, "--config", "relay.toml")...).CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	assert.Contains(t, refused("found"), "founded already")

	start := n.breakNow(t, scenario.Wipe, "all")
	aged := *n.Roster
	aged.FoundBy = new(n.eth.GenesisTime.Add(-time.Hour))
	text, err := aged.Marshal()
	require.NoError(t, err)
	sh.write("../roster.toml", string(text))
	sleepUntil(n.eth.SlotStart(2))
	require.NoError(t, start())
	waits := func(s status.Status) bool { return strings.Contains(s.Roster.Note, "run `tollgate found`") }
	for relay := range n.Relays() {
		assert.False(t, n.awaitStatus(t, relay, waits).Ready)
	}
	sh.run("found --config relay.toml")
	for relay := range n.Relays() {
		n.awaitReady(t, relay)
	}

	n.breakNow(t, scenario.Kill, "all")
	sh.write("../roster.toml", sh.run("roster refound --from ../roster.toml"))
	assert.Contains(t, refused("relay"), "it has a roster of the network")

	byHand := *n.Roster
	byHand.Found(time.Now())
	byHand.Relays = nil
	for _, m := range n.Roster.Relays {
		if heir := m; m.Name != "tokyo-1" {
			heir.ID, heir.Name, heir.Address, heir.PeerKey[0] = m.ID+100, m.Name+"-heir", fmt.Sprint("127.0.0.1:", m.ID), ^m.PeerKey[0]
			byHand.Relays, m.Voter = append(byHand.Relays, heir), false
		}
		byHand.Relays = append(byHand.Relays, m)
	}
	text, err = byHand.Marshal()
	require.NoError(t, err)
	sh.write("../roster.toml", string(text))
	require.NoError(t, os.Remove(filepath.Join(sh.dir, "data", "rosters.json")))
	for range 2 {
		assert.Contains(t, refused("relay"), "may have the last copies")
	}
}

// The voter was down as its seat moved, and the others have since lost their disks. Only its follower knows who voted last.
func TestNoNetworkIsFoundedAgainOverAFollowerThatVotedLast(t *testing.T) {
	requireNoFounding(t, func(string) {})
}

func TestEmptyVotersFoundNothingOverAFollowerThatVotedLast(t *testing.T) {
	requireNoFounding(t, func(data string) { require.NoError(t, os.RemoveAll(data)) })
}

func requireNoFounding(t *testing.T, harm func(votersFolder string)) {
	t.Helper()
	n, sh, startFollower, startOthers := demoteAtAFounding(t)
	harm(filepath.Join(sh.dir, "data"))
	require.NoError(t, startOthers())
	var log bytes.Buffer
	voter := sh.command("relay", "--config", "relay.toml")
	voter.Stdout, voter.Stderr = &log, &log
	require.NoError(t, voter.Start())
	t.Cleanup(func() { _ = voter.Process.Kill() })
	n.awaitStatus(t, usEast, func(s status.Status) bool {
		return s.Ready || strings.Contains(s.Roster.Note, "1 have not, such as us-east-2")
	})
	time.Sleep(3 * n.eth.SlotDuration)
	require.Equal(t, http.StatusServiceUnavailable, n.call(t, usEast, "/relay/v1/data/bidtraces/builder_blocks_received?slot=1", jsonType, nil).status)

	const refusal = "us-east-2 may have the last copies"
	n.mayExitWith = refusal // the other voters hear the follower too, and may be the first to stop
	require.NoError(t, startFollower())
	require.Error(t, voter.Wait())
	assert.Contains(t, log.String(), refusal)
}

// demoteAtAFounding stops every relay, and writes a new network's roster in which the follower is the one that voted last.
func demoteAtAFounding(t *testing.T) (n *network, sh *shell, startFollower, startOthers func() error) {
	t.Helper()
	const follower = 1
	n = startNetwork(t, "chain.slot_length=2s", "network.relays_per_region=2", "network.regions=['us-east','us-west','eu-west']", "relay.replace_after=4s")
	n.breakNow(t, scenario.Kill, "us-east-1")
	n.awaitStatus(t, follower, func(s status.Status) bool { return s.Voter })
	startFollower = n.breakNow(t, scenario.Kill, "us-east-2")
	startOthers = n.breakNow(t, scenario.Wipe, "us-west", "eu-west")

	sh = &shell{t: t, dir: filepath.Join(n.Dir, "us-east-1"), temp: t.TempDir()}
	sh.write("../roster.toml", sh.run("roster refound --from ../roster.toml"))
	for _, name := range []string{"us-east-1", "us-east-2"} {
		require.NoError(t, os.Remove(filepath.Join(n.Dir, name, "data", "rosters.json")))
	}
	return n, sh, startFollower, startOthers
}
