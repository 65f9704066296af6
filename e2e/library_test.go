package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// library is the path of the program in gobuilderclient, which drives the library behind Vouch.
type library string

// TestProposerOnARealClientLibrary gives a slot to each way of proposing. The
// library has no call for v2, so those blocks go in its types over plain HTTP.
func TestProposerOnARealClientLibrary(t *testing.T) {
	l := library(filepath.Join(t.TempDir(), "gobuilderclient"))
	output, err := exec.CommandContext(t.Context(), "go", "-C", "gobuilderclient", "build", "-buildvcs=false", "-o", string(l)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Parallel() // only now, so that the compiler runs beside no network

	for _, fork := range []string{"electra", "fulu"} {
		t.Run(fork, func(t *testing.T) {
			n := startNetwork(t, "chain.fork="+fork, "traffic.blobs=1", "chain.head_after=1500ms")
			var registrations []eth.Registration
			for i := range validators {
				registrations = append(registrations, ethtest.Registration(n.eth, i, time.Now()))
			}
			l.do(t, n, tokyo, jsonType, object{"register": registrations})
			for _, c := range []struct{ name, encoding, path string }{
				{"v1 SSZ", sszType, blocksV1}, {"v1 JSON", jsonType, blocksV1},
				{"v2 SSZ", sszType, blocksV2}, {"v2 JSON", jsonType, blocksV2},
			} {
				t.Run(c.name, func(t *testing.T) { l.completeSlot(t, n, c.encoding, c.path) })
			}
		})
	}
}

func (l library) completeSlot(t *testing.T, n *network, encoding, path string) {
	slot := n.nextAuction()
	parent := slot.Final()
	a := parent.Attributes
	bid := n.newBid(parent, 100).Submit(n.body(slot.Number, 1))
	submission := l.do(t, n, usEast, encoding, object{"encode": json.RawMessage(bid.JSON())})
	n.insist(t, usEast, bidsPath, encoding, submission).require(t, http.StatusOK)
	time.Sleep(settleTime)

	served := l.do(t, n, euWest, encoding, object{"header": object{"slot": fmt.Sprint(a.Slot), "parentHash": a.ParentHash.String(), "pubKey": a.Proposer.String()}})
	header, err := ethtest.ParseHeader(served, true)
	require.NoError(t, err)
	require.NoError(t, header.Check(n.eth, auction.PublicKey(n.Roster.Relays[0].SigningKey), parent.Key()))
	require.Equal(t, bid.Trace.BlockHash, header.BlockHash())
	block := header.SignBlock(n.eth, a)
	sleepUntil(slot.Start)
	switch {
	case path == blocksV1:
		l.do(t, n, usWest, encoding, object{"unblind": block.SSZ()})
	case encoding == sszType:
		n.insist(t, usWest, path, encoding, block.SSZ()).require(t, http.StatusAccepted)
	default:
		n.insist(t, usWest, path, encoding, block.JSON()).require(t, http.StatusAccepted)
	}
	n.requirePublished(t, header.BlockHash())
}

// do requires a job to succeed at one relay, and returns its output.
func (l library) do(t *testing.T, n *network, relay int, encoding string, job object) []byte {
	t.Helper()
	job["relay"], job["fork"], job["json"] = n.Relays()[relay].URL, n.Scenario.Chain.Fork, encoding == jsonType
	text, err := json.Marshal(job)
	require.NoError(t, err)
	program := exec.CommandContext(t.Context(), string(l))
	program.Stdin, program.Stderr = bytes.NewReader(text), t.Output()
	output, err := program.Output()
	require.NoError(t, err)
	return output
}
