package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

func isSettled(s status.Status) bool { return s.Ready && s.RepairPending == 0 }

// hasRefillMark looks for the file by which a store remembers the slot of its last refill.
func hasRefillMark(data string, slot any) bool {
	marks, _ := filepath.Glob(filepath.Join(data, "*", fmt.Sprint("whole-from-", slot)))
	return len(marks) > 0
}

// putBack is a network that is down. Only eu-west-1 and eu-north-1 have a registration, which us-east-1
// confirmed with them. That has an old folder, which was set aside and so keeps its change times, as a snapshot does.
type putBack struct {
	*network
	data, query                                  string
	startOld, startAbsent, startWest, startNorth devnet.Heal
}

func startPutBack(t *testing.T) putBack {
	n := startNetwork(t, "chain.slot_length=2s")
	p := putBack{network: n, data: filepath.Join(n.Dir, "us-east-1", "data")}
	n.awaitStatus(t, usEast, isSettled)
	n.nextAuction()
	start := n.breakNow(t, scenario.Kill, "us-east-1")
	require.NoError(t, os.Rename(p.data, p.data+".aside"))
	require.NoError(t, start())
	for relay := range n.Relays() {
		n.awaitStatus(t, relay, isSettled)
	}
	for range 4 {
		n.nextAuction()
	}

	p.startAbsent = n.breakNow(t, scenario.Kill, "us-west-1", "tokyo-1")
	registration := ethtest.Registration(n.eth, 0, time.Now())
	n.insist(t, usEast, registerPath, sszType, registration.Append(nil)).require(t, http.StatusOK)
	p.query = "/relay/v1/data/validator_registration?pubkey=" + registration.Validator.String()
	p.startWest, p.startNorth = n.breakNow(t, scenario.Kill, "eu-west-1"), n.breakNow(t, scenario.Kill, "eu-north-1")
	p.startOld = n.breakNow(t, scenario.Kill, "us-east-1")
	require.True(t, hasRefillMark(p.data, "*"), "a later start would take the new folder for one that had lost nothing")
	require.NoError(t, os.RemoveAll(p.data))
	require.NoError(t, os.Rename(p.data+".aside", p.data))
	return p
}

func (p putBack) rebootOld(t *testing.T) {
	datadir.Forget(p.data, p.Roster.Relays[usEast].PeerKey[:])
	require.NoError(t, p.startOld())
	p.awaitStatus(t, usEast, func(s status.Status) bool { return s.Started })
}

func (p putBack) bringAbsentBack(t *testing.T) {
	require.NoError(t, p.startAbsent())
	require.Eventually(t, func() bool {
		response, err := (&http.Client{Transport: p.transport}).Get(p.Relays()[usWest].URL)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond, "the relay that is asked listens")
}

func (n *network) requireRefusedForAWhile(t *testing.T, relay int, query string) {
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		n.call(t, relay, query, jsonType, nil).require(t, http.StatusServiceUnavailable)
	}
}

func TestAFolderThatPeersKnowToBeOldAnswersNoQuery(t *testing.T) {
	p := startPutBack(t)
	p.bringAbsentBack(t)
	for range 2 { // a second start does not forget the doubt
		p.rebootOld(t)
		p.requireRefusedForAWhile(t, usWest, p.query)
		p.awaitStatus(t, usEast, func(s status.Status) bool { return s.RepairPending > 0 && s.Roster.Note != "" })
		require.Eventually(t, func() bool { return hasRefillMark(p.data, repair.Refilling) }, time.Minute, 50*time.Millisecond, "repair would take the old folder for a whole one")
		p.startOld = p.breakNow(t, scenario.Kill, "us-east-1")
	}
	require.NoError(t, errors.Join(p.startOld(), p.startWest(), p.startNorth()))
	p.awaitStatus(t, usEast, isSettled)
	p.insist(t, usEast, p.query, jsonType, nil).require(t, http.StatusOK)
}

// The wiped voter meets the old folder before any relay that could recognise it is up.
func TestAnOldFolderDoesNotMakeAWipedVoterWhole(t *testing.T) {
	p := startPutBack(t)
	require.NoError(t, os.RemoveAll(filepath.Join(p.Dir, "eu-west-1", "data")))
	require.NoError(t, p.startWest())
	p.rebootOld(t)
	p.awaitStatus(t, euWest, func(s status.Status) bool { return s.Started })
	time.Sleep(3 * time.Second)
	p.bringAbsentBack(t)
	for range 3 {
		p.requireRefusedForAWhile(t, usWest, p.query)
	}
	require.NoError(t, p.startNorth())
	p.awaitStatus(t, euWest, isSettled)
	p.insist(t, euWest, p.query, jsonType, nil).require(t, http.StatusOK)
}
