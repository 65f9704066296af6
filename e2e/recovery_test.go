package e2e

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// Two regions are down, and the other three are killed between a header and its signed block.
func TestABareQuorumResumesTheOpenAuction(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=8s")
	n.breakNow(t, scenario.Kill, "us-west-1", "tokyo-1")
	parent := n.nextAuction().Final()
	winner := n.bid(t, euNorth, parent, 100)
	time.Sleep(settleTime)
	header := n.header(t, euNorth, parent)

	require.NoError(t, n.breakNow(t, scenario.Kill, "us-east-1", "eu-west-1", "eu-north-1")())
	for _, relay := range []int{usEast, euWest, euNorth} {
		n.awaitReady(t, relay)
		assert.Equal(t, winner, n.header(t, relay, parent).BlockHash())
	}
	n.propose(t, usEast, parent, header)
}

func TestRestoredFoldersWaitForEveryVoterOrTheOperator(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	restore := n.breakNow(t, scenario.Rollback, "us-east-1", "eu-west-1")
	n.breakNow(t, scenario.Kill, "us-west-1", "tokyo-1")
	parent := n.nextAuction().Final()
	n.bid(t, euNorth, parent, 100)
	require.NoError(t, restore())

	waits := func(s status.Status) bool {
		return strings.Contains(s.Roster.Note, "waits to hear from us-west-1, tokyo-1:")
	}
	n.awaitStatus(t, usEast, waits)
	n.nextAuction()
	n.nextAuction()
	assert.False(t, n.awaitStatus(t, euWest, waits).Ready)

	response, err := http.Post(n.Relays()[euNorth].AdminURL()+"/recover", jsonType, strings.NewReader(`["us-west-1","tokyo-1"]`))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	assert.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, response.StatusCode)
	sh := &shell{t: t, dir: filepath.Join(n.Dir, "eu-north-1"), temp: t.TempDir()}
	refusal, err := sh.command("recover", "--config", "relay.toml", "--without", "us-east-1,us-west-1,tokyo-1").CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(refusal), "not a quorum")

	sh.run("recover --config relay.toml --without us-west-1,tokyo-1")
	n.awaitReady(t, usEast)
	n.awaitReady(t, euWest)
	parent = n.nextAuction().Final()
	n.bid(t, usEast, parent, 100)
	time.Sleep(settleTime)
	n.propose(t, euWest, parent, n.header(t, euNorth, parent))
}

func TestAQuorumThatLostItsDisksWaitsForTheOperator(t *testing.T) {
	n := startRegistered(t)
	n.bid(t, usEast, n.nextAuction().Final(), 100)
	n.nextAuction()
	start := n.breakNow(t, scenario.Kill, "us-east-1", "us-west-1", "eu-west-1")
	for _, relay := range []string{"us-east-1", "us-west-1", "eu-west-1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, relay, "data")))
	}
	require.NoError(t, start())
	waits := func(s status.Status) bool { return strings.Contains(s.Roster.Note, "a quorum has lost its disks") }
	n.awaitStatus(t, usEast, waits)
	n.nextAuction()
	n.nextAuction()
	assert.False(t, n.awaitStatus(t, usWest, waits).Ready)
	query := "/relay/v1/data/validator_registration?pubkey=" + ethtest.Registration(n.eth, 0, time.Now()).Validator.String()
	n.requireRefusedForAWhile(t, tokyo, query) // a roster that they have forgotten may have a newer one

	sh := &shell{t: t, dir: filepath.Join(n.Dir, "tokyo-1"), temp: t.TempDir()}
	sh.run("recover --config relay.toml --lost-disks")
	for relay := range n.Relays() {
		n.awaitReady(t, relay)
	}
	n.insist(t, usEast, query, jsonType, nil).require(t, http.StatusOK)
}

func TestANetworkThatIsRestoredWholeWaitsForTheOperator(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=2s")
	for range 3 {
		n.nextAuction()
	}
	require.NoError(t, n.breakNow(t, scenario.Rollback, "all")())
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, func(s status.Status) bool { return strings.Contains(s.Roster.Note, "a quorum has lost its disks") })
	}
	sh := &shell{t: t, dir: filepath.Join(n.Dir, "tokyo-1"), temp: t.TempDir()}
	sh.run("recover --config relay.toml --lost-disks")
	for relay := range n.Relays() {
		n.awaitReady(t, relay)
	}
}

// A power loss just after a copy leaves the names of its files, and none or some of their bytes.
func TestRelaysRecoverOnCopiesThatNeverReachedTheDisk(t *testing.T) {
	n := startRegistered(t)
	n.bid(t, usEast, n.nextAuction().Final(), 100)
	start := n.breakNow(t, scenario.Kill, "us-east-1", "eu-west-1")
	for relay, halvesKept := range map[string]int64{"us-east-1": 0, "eu-west-1": 1} {
		require.NoError(t, filepath.Walk(filepath.Join(n.Dir, relay, "data"), func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() {
				return err
			}
			return os.Truncate(path, info.Size()*halvesKept/2)
		}))
	}
	require.NoError(t, start())
	n.awaitReady(t, usEast)
	n.awaitReady(t, euWest)

	n.breakNow(t, scenario.Kill, "us-west-1", "tokyo-1")
	parent := n.nextAuction().Final()
	n.bid(t, usEast, parent, 100)
	time.Sleep(settleTime)
	n.propose(t, euWest, parent, n.header(t, euWest, parent))
}

func TestVotersWhoseBidsWereAllRemovedDoNotCarryOn(t *testing.T) {
	n := startRegistered(t)
	parent := n.nextAuction().Final()
	n.bid(t, usEast, parent, 100)
	each := func(from, to string) {
		for _, relay := range n.Roster.Relays {
			data := filepath.Join(n.Dir, relay.Name, "data")
			require.NoError(t, os.RemoveAll(filepath.Join(data, to)))
			require.NoError(t, os.Rename(filepath.Join(data, from), filepath.Join(data, to)))
		}
	}
	start := n.breakNow(t, scenario.Kill, "all")
	each("bids", "aside")
	require.NoError(t, start())
	waits := func(s status.Status) bool { return strings.Contains(s.Roster.Note, "bids/ was emptied") }
	n.awaitStatus(t, usEast, waits)
	n.nextAuction()
	n.nextAuction()
	assert.False(t, n.awaitStatus(t, usEast, waits).Ready)

	start = n.breakNow(t, scenario.Kill, "all")
	each("aside", "bids")
	each("voter.json", "aside")
	require.NoError(t, start())
	n.awaitReady(t, usEast)
}

// The two restored relays, and a removed one that missed the change, are a quorum of the old roster.
func TestFoldersRestoredAfterARosterChangeDoNotReviveTheOldRoster(t *testing.T) {
	n := startNetwork(t, "chain.slot_length=2s")
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	first, err := os.ReadFile(filepath.Join(n.Dir, "roster.toml"))
	require.NoError(t, err)
	restore := n.breakNow(t, scenario.Rollback, "us-east-1", "us-west-1")
	startTokyo := n.breakNow(t, scenario.Kill, "tokyo-1")
	n.approve(sh, sh.run("roster next --remove tokyo-1"), usEast, usWest, euWest, euNorth)
	n.awaitRoster(t, 2, usEast, usWest, euWest, euNorth)

	heal := n.breakNow(t, scenario.Cut, "us-east", "us-west", "tokyo")
	sh.write("roster.toml", string(first))
	require.NoError(t, restore())
	require.NoError(t, startTokyo())
	n.awaitStatus(t, usEast, func(s status.Status) bool { return strings.Contains(s.Roster.Note, "from eu-west-1, eu-north-1:") })
	for range 3 {
		n.nextAuction()
		for _, relay := range []int{usEast, usWest, tokyo} {
			require.False(t, n.awaitStatus(t, relay, func(status.Status) bool { return true }).Ready)
		}
	}
	require.NoError(t, heal())
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Ready && s.Roster.Version == 2 })
}
