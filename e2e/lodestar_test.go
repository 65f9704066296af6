package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// object is a JSON object. Those for Lodestar are described in lodestar/proposer.js.
type object = map[string]any

func TestProposerOnLodestar(t *testing.T) {
	needLodestar(t)
	t.Parallel()
	for fork, registrationFormat := range map[string]string{"electra": "json", "fulu": "ssz"} {
		t.Run(fork, func(t *testing.T) {
			// Long slots leave time for Node.js to start on a busy machine.
			n := startNetwork(t, "chain.fork="+fork, "chain.slot_length=6s", "traffic.blobs=1")
			n.lodestar(t, tokyo, registrationFormat, object{"register": lodestarValidators()})
			for _, format := range []string{"ssz", "json"} {
				for _, version := range []int{1, 2} {
					t.Run(fmt.Sprintf("v%d %s", version, format), func(t *testing.T) { n.proposeOnLodestar(t, format, version) })
				}
			}
		})
	}
}

func lodestarValidators() (all []object) {
	for i := range validators {
		feeRecipient := ethtest.FeeRecipient(i)
		all = append(all, object{
			"secretKey": ethtest.ValidatorSecret(i), "feeRecipient": hexutil.Bytes(feeRecipient[:]), "gasLimit": ethtest.GasLimit,
		})
	}
	return all
}

func (n *network) proposeOnLodestar(t *testing.T, format string, version int) {
	slot := n.nextAuction()
	parent := slot.Final()
	bid := n.newBid(parent, 100).Submit(n.body(slot.Number, 1))
	n.insist(t, usEast, bidsPath, sszType, bid.SSZ()).require(t, http.StatusOK)
	time.Sleep(settleTime)

	duty := parent.Attributes
	n.lodestar(t, euWest, format, object{"propose": object{
		"slot": slot.Number, "startsAt": slot.Start.UnixMilli(), "version": version,
		"proposerIndex": duty.ProposerIndex, "secretKey": ethtest.ValidatorSecret(int(duty.ProposerIndex)),
		"parentHash": duty.ParentHash.String(), "parentRoot": duty.ParentRoot.String(),
		"relayKey": n.Roster.Relays[euWest].SigningKey,
	}})
	n.requirePublished(t, bid.Trace.BlockHash)
}

// lodestar requires a job to succeed at one relay.
func (n *network) lodestar(t *testing.T, relay int, format string, job object) {
	t.Helper()
	job["relay"], job["format"], job["validatorsRoot"] = n.Relays()[relay].URL, format, n.eth.GenesisValidatorsRoot.String()
	spec := object{
		"GENESIS_FORK_VERSION": hexutil.Bytes(n.eth.GenesisVersion[:]),
	}
	for fork, at := range n.eth.Forks {
		name := strings.ToUpper(fork.String())
		spec[name+"_FORK_VERSION"], spec[name+"_FORK_EPOCH"] = hexutil.Bytes(at.Version[:]), fmt.Sprint(at.Epoch)
	}
	for _, fork := range []string{"ALTAIR", "BELLATRIX", "CAPELLA", "DENEB", "ELECTRA"} {
		spec[fork+"_FORK_EPOCH"] = "0"
	}
	job["spec"] = spec
	text, err := json.Marshal(job)
	require.NoError(t, err)

	node := exec.CommandContext(t.Context(), "node", "lodestar/proposer.js")
	node.Stdin = bytes.NewReader(text)
	output, err := node.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// Lodestar's types check every signing root: the auth's and block's at the relay, the rest in gloas.js.
func TestGloasProposerOnLodestar(t *testing.T) {
	needLodestar(t)
	takeBidsOnLodestar(t, eth.Gloas)
}

func TestHezeProposerOnLodestar(t *testing.T) {
	needLodestar(t)
	takeBidsOnLodestar(t, eth.Heze)
}

func takeBidsOnLodestar(t *testing.T, fork eth.Fork) {
	n := startNetwork(t, "chain.fork="+fork.String(), "chain.slot_length=6s", "traffic.blobs=1")
	for _, format := range []string{"ssz", "json"} {
		t.Run(format, func(t *testing.T) {
			slot := n.nextAuction()
			duty := slot.Final().Attributes
			bid := n.newBid(slot.Final(), 100*gwei)
			bid.AccessListBytes, bid.Requests = 5000, ethtest.Requests(fork)
			submission := bid.Submit(n.body(slot.Number, 1))
			n.insist(t, usEast, bidsPath, sszType, submission.SSZ()).require(t, http.StatusOK)
			time.Sleep(settleTime)

			builderKey := ethtest.OnChainBuilder().Key.Public().String()
			n.lodestar(t, euWest, format, object{"takeBid": object{
				"slot": slot.Number, "startsAt": slot.Start.UnixMilli(), "url": ethtest.URL, "payment": 100,
				"fork": fork, "requestsHash": types.CalcRequestsHash(eth.FlatRequests(bid.Requests)),
				"proposerIndex": duty.ProposerIndex, "secretKey": ethtest.ValidatorSecret(int(duty.ProposerIndex)),
				"parentHash": duty.ParentHash.String(), "parentRoot": duty.ParentRoot.String(), "builderKey": builderKey,
				"beaconNode": n.BeaconURL(euWest), "preferences": ethtest.Preferences(n.eth, slot.Number, int(duty.ProposerIndex)),
			}})
			n.requirePublished(t, submission.Trace.BlockHash)
		})
	}
}

func needLodestar(t *testing.T) {
	t.Helper()
	if _, err := os.Stat("lodestar/node_modules"); err != nil {
		t.Skip("Lodestar is not installed: run `npm ci --prefix e2e/lodestar`")
	}
}
