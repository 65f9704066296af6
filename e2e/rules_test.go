package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// Every scripted node takes a block with an attester slashing, as an outdated one does.
func TestAnOutdatedBeaconNodeGivesNoPayloadAway(t *testing.T) {
	n := startNetwork(t)
	n.registerAll(t)
	vote := &electra.IndexedAttestation{AttestingIndices: []uint64{1}, Data: &phase0.AttestationData{Source: &phase0.Checkpoint{}, Target: &phase0.Checkpoint{}}}
	sellWithSlashing := func() (refuse func(relay int, path string), deliver func()) {
		on := n.nextAuction().Final()
		n.bid(t, usEast, on, 100*gwei)
		time.Sleep(settleTime)
		header := n.header(t, usEast, on)
		block := header.SignBlock(n.eth, on.Attributes)
		block.Message.Body.AttesterSlashings = []*electra.AttesterSlashing{{Attestation1: vote, Attestation2: vote}}
		block.Sign(n.eth, ethtest.Validator(int(on.Attributes.ProposerIndex)))
		sleepUntil(n.eth.SlotStart(on.Attributes.Slot))
		return func(relay int, path string) {
				answer := n.insist(t, relay, path, jsonType, block.JSON())
				answer.require(t, http.StatusBadRequest)
				require.Contains(t, string(answer.body), "EIP-8560")
			}, func() {
				n.insist(t, usEast, blocksV1, jsonType, block.JSON()).require(t, http.StatusOK)
				n.requirePublished(t, header.BlockHash())
			}
	}
	n.Feed(tokyo).SetRules(eth.Rules{eth.NoAttesterSlashings: 1000})
	_, deliver := sellWithSlashing()
	deliver()

	n.Feed(tokyo).SetRules(eth.Rules{eth.NoAttesterSlashings: 0})
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.BeaconNodes[0].Rules.From(eth.NoAttesterSlashings) == 0 })
	refuse, _ := sellWithSlashing()
	refuse(usEast, blocksV1)
	refuse(usEast, blocksV2)
	refuse(tokyo, blocksV1)

	s := n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Problems.Has("beacon_node_outdated") })
	require.Contains(t, fmt.Sprint(s.Problems), n.BeaconURL(usEast)+" lacks ATTESTER_SLASHINGS_DISABLED_EPOCH = 0")
	require.False(t, n.awaitStatus(t, tokyo, func(status.Status) bool { return true }).Problems.Has("beacon_node_outdated"))
}

func TestARestartedRelayLearnsARuleFromThoseThatHeardIt(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	n.Feed(tokyo).SetRules(eth.Rules{eth.NoAttesterSlashings: 0})
	n.awaitStatus(t, euWest, func(s status.Status) bool { return s.Rules.From(eth.NoAttesterSlashings) == 0 })
	n.breakNow(t, scenario.Kill, "tokyo-1")
	require.NoError(t, n.breakNow(t, scenario.Kill, "us-east-1")())
	n.awaitReady(t, usEast)

	a, bid := n.winSlot(t, usEast)
	vote := &gloas.IndexedAttestation{AttestingIndices: []uint64{1}, Data: &phase0.AttestationData{Source: &phase0.Checkpoint{}, Target: &phase0.Checkpoint{}}}
	block := bid.SignBlock(n.eth, a)
	block.Message.Body.AttesterSlashings = []*gloas.AttesterSlashing{{Attestation1: vote, Attestation2: vote}}
	block.Sign(n.eth, ethtest.Validator(int(a.ProposerIndex)))
	answer := n.insist(t, usEast, beaconBlocks, sszType, block.SSZ())
	answer.require(t, http.StatusBadRequest)
	require.Contains(t, string(answer.body), "EIP-8560")
	n.requireNoEnvelope(t, bid)
}

func TestOneNodesWrongRuleWithholdsNoEnvelopeFromABlockWithTheVotes(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	n.Feed(tokyo).SetRules(eth.Rules{eth.NoAttesterSlashings: 0})
	n.awaitStatus(t, euWest, func(s status.Status) bool { return s.Rules.From(eth.NoAttesterSlashings) == 0 })

	a, bid := n.winSlot(t, usEast)
	vote := &gloas.IndexedAttestation{AttestingIndices: []uint64{1}, Data: &phase0.AttestationData{Source: &phase0.Checkpoint{}, Target: &phase0.Checkpoint{}}}
	block := bid.SignBlock(n.eth, a)
	block.Message.Body.AttesterSlashings = []*gloas.AttesterSlashing{{Attestation1: vote, Attestation2: vote}}
	block.Sign(n.eth, ethtest.Validator(int(a.ProposerIndex)))
	n.Plan.Gossip(block)
	n.awaitEnvelope(t, bid, n.eth.SlotStart(a.Slot).Add(n.eth.PayloadDue(a.Slot)))
}

func TestANodeThatLacksARuleOfTheQuorumsIsGivenNoPayload(t *testing.T) {
	const rule = "SOME_LATER_RULE_EPOCH"
	n := startRegistered(t)
	for _, relay := range []int{usWest, euWest, euNorth, tokyo} {
		n.Feed(relay).SetRules(eth.Rules{rule: 0})
	}
	for _, relay := range []int{usWest, euWest, euNorth, tokyo} {
		n.awaitStatus(t, relay, func(s status.Status) bool { return s.BeaconNodes[0].Rules.From(rule) == 0 })
	}
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Rules.From(rule) == 0 })
	n.nextAuction() // a round in which it hears them all
	slot := n.nextAuction()
	n.bid(t, usEast, slot.Final(), 100*gwei)
	sleepUntil(slot.Start)
	n.propose(t, usEast, slot.Final(), n.header(t, usEast, slot.Final()))
	for _, p := range n.Recorder.History().Publications {
		require.NotEqual(t, "us-east", p.Region)
	}
}
