package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload/archive/archivetest"
)

// save gets a bid of some auction acknowledged.
func (n *network) save(t *testing.T) ethtest.Submission {
	t.Helper()
	for tries := 1; ; tries++ {
		s := n.submission(n.nextAuction().Final(), 100)
		if answer := n.insist(t, usEast, bidsPath, sszType, s.SSZ()); answer.status == http.StatusOK || tries == 5 {
			answer.require(t, http.StatusOK)
			return s
		}
	}
}

func (n *network) readBack(t *testing.T, relay int, s ethtest.Submission) ([]byte, error) {
	return builder.Dialer{}.SavedBid(t.Context(), n.Relays()[relay].URL, ethtest.Builder(0), s.Trace.Slot, s.Trace.BlockHash)
}

func (n *network) requireReadBack(t *testing.T, s ethtest.Submission) {
	t.Helper()
	for relay := range n.Relays() {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			body, err := n.readBack(t, relay, s)
			require.NoError(c, err)
			assert.Equal(t, s.SSZ(), body)
		}, 30*time.Second, 200*time.Millisecond)
	}
}

// isOnDisk looks in open packs first, since one that is being sealed gets its new name before it loses the old.
func (n *network) isOnDisk(s ethtest.Submission) bool {
	open, _ := filepath.Glob(filepath.Join(n.Dir, "*", "data", "bids", "open", "*"))
	for _, path := range open {
		if pack, _ := os.ReadFile(path); bytes.Contains(pack, s.Trace.BlockHash[:]) {
			return true
		}
	}
	packs, _ := filepath.Glob(filepath.Join(n.Dir, "*", "data", "bids", "packs", "*", fmt.Sprint(s.Trace.Slot, "-*")))
	return len(packs) > 0
}

// awaitExpiry waits until each relay says of some other bid of the slot that it may have been deleted.
func (n *network) awaitExpiry(t *testing.T, s ethtest.Submission) {
	t.Helper()
	for _, relay := range n.Relays() {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			_, err := builder.Dialer{}.SavedBid(t.Context(), relay.URL, ethtest.Builder(1), s.Trace.Slot, s.Trace.BlockHash)
			require.ErrorContains(c, err, "past the retention period")
			require.False(c, n.isOnDisk(s))
		}, 2*time.Minute, 500*time.Millisecond)
	}
}

func tracesOf(s ethtest.Submission) string { return fmt.Sprint(receivedPath, "?slot=", s.Trace.Slot) }

func (n *network) requireListed(t *testing.T, s ethtest.Submission) {
	t.Helper()
	answer := n.insist(t, tokyo, tracesOf(s), jsonType, nil)
	answer.require(t, http.StatusOK)
	require.Contains(t, string(answer.body), s.Trace.BlockHash.String())
}

func TestATraceOutlivesItsBidAndThenItsSlotSaysThatItHasExpired(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=2s", "relay.retention=4s", "relay.trace_retention=24s")
	s := n.save(t)
	require.True(t, n.isOnDisk(s))
	n.awaitExpiry(t, s)
	n.requireListed(t, s)
	_, err := n.readBack(t, tokyo, s)
	require.ErrorContains(t, err, "past the retention period")
	require.Eventually(t, func() bool {
		answer := n.call(t, tokyo, tracesOf(s), jsonType, nil)
		return answer.status == http.StatusGone || answer.status == http.StatusOK && !assert.Contains(t, string(answer.body), s.Trace.BlockHash.String())
	}, 2*time.Minute, 250*time.Millisecond)
	n.insist(t, usEast, tracesOf(s), jsonType, nil).requireRefusal(t, auction.Expired)
}

func TestABuilderReadsItsBidBackFromABucketThatHasHung(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	n := startRegistered(t, "chain.slot_length=2s", "relay.retention=2s")
	server, key := archivetest.Start(t), filepath.Join(t.TempDir(), "archive.toml")
	require.NoError(t, os.WriteFile(key, fmt.Appendf(nil, "access_key_id = %q\nsecret_access_key = %q\n", archivetest.Key.ID, archivetest.Key.Secret), 0o600))
	n.restartAll(t, func(dir string) {
		settings, err := os.ReadFile(filepath.Join(dir, "relay.toml"))
		require.NoError(t, err)
		settings = fmt.Appendf(settings, "archive = %q\narchive_key_file = %q\n", server.URL+"/"+filepath.Base(dir), key)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "relay.toml"), settings, 0o600))
	})
	first := n.save(t)
	n.awaitExpiry(t, first)
	n.requireReadBack(t, first)

	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	second := n.save(t)
	_, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[tokyo].URL, ethtest.Builder(0), first.Trace.Slot, auction.Hash{1})
	require.ErrorContains(t, err, "is only in the archive, which is down or damaged")
	var holder int
	require.Eventually(t, func() bool {
		var s status.Status
		holder = (holder + 1) % len(n.Relays())
		return status.Fetch(t.Context(), n.Relays()[holder].AdminURL(), "/status", &s) == nil && has(s, "archive_failing")
	}, 2*time.Minute, 100*time.Millisecond)
	n.requireReadBack(t, second)

	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	n.awaitExpiry(t, second)
	n.awaitStatus(t, holder, func(s status.Status) bool { return !has(s, "archive_failing") })
	n.restartAll(t, func(string) {})
	n.requireReadBack(t, second)
}

// The longer retention keeps the new disks from deleting anything, so none has a record of the old ones' deletions.
func TestAnArchivedBidOutlivesAWipeOfEachVoterInTurn(t *testing.T) {
	shelf := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(shelf, 0o700))
	n := startRegistered(t, "chain.slot_length=2s", "relay.retention=2s", "relay.archive="+shelf)
	s := n.save(t)
	n.awaitExpiry(t, s)
	for i, relay := range n.Relays() {
		path := filepath.Join(n.Dir, relay.Name, "relay.toml")
		settings, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(settings), "retention = '2s'")
		require.NoError(t, os.WriteFile(path, bytes.Replace(settings, []byte("retention = '2s'"), []byte("retention = '1h'"), 1), 0o600))
		require.NoError(t, n.breakNow(t, scenario.Wipe, relay.Name)())
		n.awaitStatus(t, i, func(s status.Status) bool { return s.Started && s.RepairPending == 0 })
	}
	n.requireReadBack(t, s)
}

// restartAll kills every relay, and changes each one's folder before it starts them.
func (n *network) restartAll(t *testing.T, change func(dir string)) {
	t.Helper()
	start := n.breakNow(t, scenario.Kill, n.Scenario.Network.Regions...)
	for _, relay := range n.Relays() {
		change(filepath.Join(n.Dir, relay.Name))
	}
	require.NoError(t, start())
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return s.Started })
	}
}

func TestANetworkIsRestoredFromBackupsThatWereMadeWhileItRan(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=2s")
	s := n.save(t)
	at := func(dir string) *shell { return &shell{t: t, dir: dir, temp: t.TempDir()} }
	for _, relay := range n.Relays() {
		stored, err := os.ReadDir(filepath.Join(n.Dir, relay.Name, "data"))
		require.NoError(t, err)
		require.Contains(t, at(filepath.Join(n.Dir, relay.Name)).run("backup --config relay.toml monday"), "is backed up in monday")
		for _, entry := range stored {
			if entry.IsDir() {
				require.DirExists(t, filepath.Join(n.Dir, relay.Name, "monday", entry.Name()))
			}
		}
		require.Equal(t, databasesIn(t, filepath.Join(n.Dir, relay.Name, "data")), databasesIn(t, filepath.Join(n.Dir, relay.Name, "monday")))
	}
	n.save(t)
	n.restartAll(t, func(dir string) {
		require.NoError(t, os.RemoveAll(filepath.Join(dir, "data")))
		require.NoError(t, os.Rename(filepath.Join(dir, "monday"), filepath.Join(dir, "data")))
	})
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool {
			if !s.Ready {
				_ = at(filepath.Join(n.Dir, s.Name)).command("recover", "--config", "relay.toml", "--lost-disks").Run() // it refuses until all have replied
			}
			return isSettled(s)
		})
	}
	n.requireReadBack(t, s)
	n.requireListed(t, s)
	n.save(t) // the registrations are back too
}

// databasesIn finds them by their files, so that one that is added later counts too.
func databasesIn(t *testing.T, dir string) map[string]bool {
	found := map[string]bool{}
	for _, depth := range []string{"*", "*/*", "*/*/*"} {
		manifests, err := filepath.Glob(filepath.Join(dir, depth, "MANIFEST-*"))
		require.NoError(t, err)
		for _, manifest := range manifests {
			found[filepath.Dir(manifest)[len(dir):]] = true
		}
	}
	require.NotEmpty(t, found)
	return found
}
