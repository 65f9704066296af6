package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const rosterTestSlots = 22

func TestRosterChangesUnderLoadMissNoSlot(t *testing.T) {
	n, played := startUnderLoad(t)
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	first, err := os.ReadFile(filepath.Join(n.Dir, "roster.toml"))
	require.NoError(t, err)

	// Remove a relay.
	n.approve(sh, sh.run("roster next --remove tokyo-1 --first-slot 7"), usEast, usWest, euWest, euNorth, tokyo)
	leaving := n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Version == 2 })
	assert.Contains(t, leaving.Roster.Note, "not in version 2")
	assert.GreaterOrEqual(t, leaving.Roster.From, auction.Slot(7))
	startTokyo := n.breakNow(t, scenario.Wipe, "tokyo-1")
	n.awaitRoster(t, 2, usEast, usWest, euWest, euNorth)

	// Add a relay, and rotate another's key.
	n.rekey(t, sh, tokyo)
	n.rekey(t, sh, usWest)
	n.approve(sh, sh.run("roster next tokyo-1.toml us-west-1.toml"), usEast, usWest, euWest, euNorth)
	back := n.excuse("tokyo-1")
	require.NoError(t, startTokyo())
	joining := n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Version == 3 })
	sleepUntil(n.eth.SlotStart(joining.Roster.From - 1).Add(-500 * time.Millisecond))
	n.call(t, tokyo, "/eth/v1/builder/status", jsonType, nil).requireRefusal(t, auction.Unavailable)
	n.call(t, tokyo, headerPath(n.Plan.Slot(joining.Roster.From-1).Final()), sszType, nil).requireRefusal(t, auction.Unavailable)
	rekeyed := n.excuse("us-west-1")
	require.NoError(t, n.breakNow(t, scenario.Kill, "us-west-1")())
	n.awaitReady(t, tokyo)
	back()
	n.awaitReady(t, usWest)
	rekeyed()
	n.awaitRoster(t, 3, usEast, usWest, euWest, euNorth, tokyo)

	// Rebuild a relay from its first files.
	startAgain := n.breakNow(t, scenario.Wipe, "eu-north-1")
	sh.write("roster.toml", string(first))
	require.NoError(t, startAgain())
	stale := n.awaitStatus(t, euNorth, func(s status.Status) bool { return s.Ready && strings.Contains(s.Roster.Note, "is ignored") })
	assert.EqualValues(t, 3, stale.Roster.Version)
	require.Less(t, stale.Slot, auction.Slot(rosterTestSlots), "the load ended before the changes")

	require.NoError(t, <-played)
	h := n.Recorder.History()
	for _, promise := range check.Judge(h).Promises {
		assert.Equal(t, check.Held, promise.Status, "%+v", promise)
	}
	for slot := range uint64(rosterTestSlots) {
		assert.Contains(t, publishedSlots(h), slot+1)
	}
}

// startUnderLoad starts five relays and their clients. The channel reports the load's end.
func startUnderLoad(t *testing.T) (*network, <-chan error) {
	t.Helper()
	underLoad(t)
	reserve(t, busyCores)
	// The burst ends early, so that the bidding settles while headers are still served.
	s, err := scenario.Load("default", fmt.Sprint("slots=", rosterTestSlots), "chain.slot_length=3s", "chain.reorg_rate=0",
		"traffic.blobs=0", "traffic.steady_ms=1000", "traffic.burst_end_ms=0")
	require.NoError(t, err)
	d, err := devnet.New(t.Context(), devnet.Options{
		Scenario: s, Seed: 1, Binary: binary, Dir: t.TempDir(), Recorder: history.InMemory(), Out: t.Output(),
	})
	require.NoError(t, err)
	started, played := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(played)
		played <- d.Play(func() error { close(started); return nil })
	}()
	t.Cleanup(func() {
		<-played //nolint:errcheck // the test has judged it, or has failed already
		assert.NoError(t, d.Close())
		showLogsOnFailure(t, d.Dir)
	})
	select {
	case <-started:
	case err := <-played:
		require.FailNow(t, "the network did not start", "%v", err)
	}
	return &network{Devnet: d, eth: d.Plan.Network()}, played
}

// rekey gives a relay a new peer key, from its next start, and writes its public half.
func (n *network) rekey(t *testing.T, sh *shell, relay int) {
	t.Helper()
	m := n.Roster.Relays[relay]
	sh.write(m.Name+".toml", newKeys(sh, m))
	require.NoError(t, os.Rename(filepath.Join(n.Dir, m.Name, "new.toml"), filepath.Join(n.Dir, m.Name, "keys.toml")))
}

// awaitRoster waits for what the manual calls the end of a change.
func (n *network) awaitRoster(t *testing.T, version uint32, relays ...int) {
	t.Helper()
	for _, relay := range relays {
		n.awaitStatus(t, relay, func(s status.Status) bool {
			return s.Roster.Version == version && s.Roster.Note == "" && s.RepairPending == 0
		})
	}
}

// excuse tells the checker that a relay is out of service, until the function that it returns is called.
func (n *network) excuse(relay string) (end func()) {
	fault := history.Fault{ID: int(history.Now()), Kind: history.Kill, Relays: []string{relay}, Start: history.Now(), Detail: "joining"}
	n.Recorder.Record(fault)
	return func() {
		fault.End = history.Now()
		n.Recorder.Record(fault)
	}
}
