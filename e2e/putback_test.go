package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// A folder that was set aside keeps its change times, as a snapshot does. Only peers can tell that it is old.
func TestAFolderThatPeersKnowToBeOldAnswersNoQuery(t *testing.T) {
	n := startNetwork(t, "chain.slot_length=2s")
	settled := func(s status.Status) bool { return s.Ready && s.RepairPending == 0 }
	data := filepath.Join(n.Dir, "us-east-1", "data")
	n.awaitStatus(t, usEast, settled)
	n.nextAuction()
	start := n.breakNow(t, scenario.Kill, "us-east-1")
	require.NoError(t, os.Rename(data, data+".aside"))
	require.NoError(t, start())
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, settled)
	}
	for range 4 {
		n.nextAuction()
	}

	startAbsent := n.breakNow(t, scenario.Kill, "us-west-1", "tokyo-1")
	registration := ethtest.Registration(n.eth, 0, time.Now())
	n.insist(t, usEast, registerPath, sszType, registration.Append(nil)).require(t, http.StatusOK)
	startHolders := n.breakNow(t, scenario.Kill, "eu-west-1", "eu-north-1")
	start = n.breakNow(t, scenario.Kill, "us-east-1")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(data+".aside", data))
	require.NoError(t, startAbsent())
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Transport: n.transport}).Get(n.Relays()[usWest].URL)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond, "the relay that is asked listens")

	path := "/relay/v1/data/validator_registration?pubkey=" + registration.Validator.String()
	for range 2 { // a second start does not forget the doubt
		datadir.Forget(data, n.Roster.Relays[usEast].PeerKey[:])
		require.NoError(t, start())
		n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Started })
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			n.call(t, usWest, path, jsonType, nil).require(t, http.StatusServiceUnavailable)
		}
		n.awaitStatus(t, usEast, func(s status.Status) bool { return s.RepairPending > 0 && s.Roster.Note != "" })
		start = n.breakNow(t, scenario.Kill, "us-east-1")
	}
	require.NoError(t, start())
	require.NoError(t, startHolders())
	n.awaitStatus(t, usEast, settled)
	n.insist(t, usEast, path, jsonType, nil).require(t, http.StatusOK)
}
