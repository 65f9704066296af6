package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	beaconBlocks = "/eth/v1/builder/beacon_blocks"
	gwei         = 1_000_000_000
)

func payloadBidPath(a *eth.Attributes) string {
	return fmt.Sprintf("/eth/v1/builder/execution_payload_bid/%d/%s/%s/%s", a.Slot, a.ParentHash, a.ParentRoot, a.Proposer)
}

func (n *network) auth(a *eth.Attributes, data string) *builderapi.SignedRequestAuth {
	return ethtest.RequestAuth(n.eth, a.Slot, int(a.ProposerIndex), data)
}

// payloadBid gets a bid, and checks it as the proposer's node would.
func (n *network) payloadBid(t testing.TB, relay int, a *eth.Attributes) ethtest.PayloadBid {
	t.Helper()
	answer := n.insist(t, relay, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true))
	answer.require(t, http.StatusOK)
	bid, err := ethtest.ParsePayloadBid(answer.body, true)
	require.NoError(t, err)
	require.NoError(t, bid.Check(n.eth, a, n.Plan.BuilderKey()))
	return bid
}

// winSlot has a bid of 100 gwei served for the next slot, and returns when that starts.
func (n *network) winSlot(t *testing.T, serving int) (*eth.Attributes, ethtest.PayloadBid) {
	t.Helper()
	slot := n.nextAuction()
	n.bid(t, usEast, slot.Final(), 100*gwei)
	sleepUntil(slot.Start)
	return slot.Final().Attributes, n.payloadBid(t, serving, slot.Final().Attributes)
}

// envelopes returns what beacon nodes have been sent for a bid.
func (n *network) envelopes(bid ethtest.PayloadBid) (accepted, rejected int) {
	for _, p := range n.Recorder.History().Publications {
		if p.BlockHash == history.Hash(bid.BlockHash()) && p.Rejected == "" {
			accepted++
		} else if p.BlockHash == history.Hash(bid.BlockHash()) {
			rejected++
		}
	}
	return accepted, rejected
}

func (n *network) requireNoEnvelope(t *testing.T, bid ethtest.PayloadBid) {
	t.Helper()
	accepted, rejected := n.envelopes(bid)
	require.Zero(t, accepted+rejected)
}

// 204 would say that the other root has no bid, which a relay that serves only one root cannot know.
func TestGloasRefusesAnotherBeaconRootThoughItHasNoBid(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	a := n.nextAuction().Final().Attributes
	otherRoot, auth := *a, ethtest.Encode(n.auth(a, ethtest.URL), true)
	otherRoot.ParentRoot[0]++
	time.Sleep(settleTime)
	n.insist(t, euWest, payloadBidPath(a), sszType, auth).require(t, http.StatusNoContent)
	n.insist(t, euWest, payloadBidPath(&otherRoot), sszType, auth).requireRefusal(t, auction.UnknownParent)
}

func TestGloasRequestsAreAuthenticatedAndCapsReachEveryRelay(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	parent := n.nextAuction().Final()
	a := parent.Attributes
	n.insist(t, usEast, bidsPath, jsonType, n.submission(parent, 100*gwei+5).JSON()).require(t, http.StatusOK)
	time.Sleep(settleTime)
	require.EqualValues(t, 100, n.payloadBid(t, tokyo, a).Message.ExecutionPayment)

	ask := func(path string, auth any) answer {
		return n.insist(t, euWest, path, jsonType, ethtest.Encode(auth, false))
	}
	stranger, otherRoot, otherSlot := *a, *a, *a
	stranger.ProposerIndex = (a.ProposerIndex + 1) % validators
	stranger.Proposer = ethtest.Validator(int(stranger.ProposerIndex)).Public()
	otherRoot.ParentRoot[0]++
	otherSlot.Slot++
	ask(payloadBidPath(a), n.auth(a, "relay.test")).require(t, http.StatusOK)
	ask(payloadBidPath(a), n.auth(a, "https://other.test")).requireRefusal(t, "wrong_request_auth")
	ask(payloadBidPath(a), n.auth(&otherSlot, ethtest.URL)).requireRefusal(t, "wrong_request_auth")
	ask(payloadBidPath(a), n.auth(&stranger, ethtest.URL)).require(t, http.StatusUnauthorized)
	ask(payloadBidPath(a), nil).requireRefusal(t, auction.Malformed)
	ask(payloadBidPath(&stranger), n.auth(&stranger, ethtest.URL)).requireRefusal(t, auction.WrongProposer)
	ask(payloadBidPath(&otherRoot), n.auth(a, ethtest.URL)).requireRefusal(t, auction.UnknownParent)
	n.call(t, euWest, headerPath(parent), sszType, nil).requireRefusal(t, auction.UnknownFork)

	setCap := func(as, signer *eth.Attributes) answer {
		return ask("/eth/v1/builder/builder_preferences/"+as.Proposer.String(), &builderapi.BuilderPreferencesRequest{
			Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 60}, Auth: n.auth(signer, ethtest.URL),
		})
	}
	parent = n.nextAuction().Final()
	a, stranger = parent.Attributes, *parent.Attributes
	stranger.ProposerIndex = (a.ProposerIndex + 1) % validators
	stranger.Proposer = ethtest.Validator(int(stranger.ProposerIndex)).Public()
	n.bid(t, usEast, parent, 100*gwei)
	setCap(a, &stranger).require(t, http.StatusUnauthorized)
	setCap(&stranger, &stranger).requireRefusal(t, auction.WrongProposer)
	setCap(a, a).require(t, http.StatusAccepted)
	n.call(t, tokyo, "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), sszType, ethtest.Encode(&builderapi.BuilderPreferencesRequest{
		Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 1<<64 - 1}, Auth: n.auth(a, ethtest.URL),
	}, true)).require(t, http.StatusAccepted) // a replay
	time.Sleep(settleTime)
	for relay := range n.Relays() {
		require.EqualValues(t, 60, n.payloadBid(t, relay, a).Message.ExecutionPayment)
	}
}

func TestARelayThatMissedAPaymentCapSignsNoBidOverIt(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=12s")
	parent := n.nextAuction().Final()
	heal := n.breakNow(t, scenario.Cut, "tokyo-1")
	a := parent.Attributes
	n.insist(t, euWest, "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), jsonType, ethtest.Encode(&builderapi.BuilderPreferencesRequest{
		Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 60}, Auth: n.auth(a, ethtest.URL),
	}, false)).require(t, http.StatusAccepted)
	n.bid(t, usEast, parent, 100*gwei)
	time.Sleep(1500 * time.Millisecond)
	require.NoError(t, heal())
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		if n.call(t, tokyo, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true)).status != http.StatusServiceUnavailable {
			break
		}
	}
	require.EqualValues(t, 60, n.payloadBid(t, tokyo, a).Message.ExecutionPayment)
}

func TestARelayThatMissedTheGossipLearnsPreferencesFromItsPeers(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas")
	n.nextAuction()
	restart := n.breakNow(t, scenario.Kill, "tokyo-1")
	missed := n.nextAuction().Number + 2 // its preferences have just been sent, and will not be again
	require.NoError(t, restart())
	n.awaitReady(t, tokyo)
	parent := n.Plan.Slot(missed).Final()
	sleepUntil(parent.Announced.Add(200 * time.Millisecond))
	n.bid(t, tokyo, parent, gwei)
}

func TestOnlyATimelyValidLoneBlockGetsItsEnvelope(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.head_after=2s")
	graffiti := func(a *eth.Attributes, bid ethtest.PayloadBid, text string) ethtest.BeaconBlock {
		block := bid.SignBlock(n.eth, a)
		copy(block.Message.Body.Graffiti[:], text)
		block.Sign(n.eth, ethtest.Validator(int(a.ProposerIndex)))
		return block
	}

	t.Run("late", func(t *testing.T) {
		a, bid := n.winSlot(t, usEast)
		// Attestations are not yet due, but the block cannot reach most attesters by then.
		sleepUntil(n.eth.SlotStart(a.Slot).Add(n.eth.SlotDuration/4 - 20*time.Millisecond))
		n.insist(t, euWest, beaconBlocks, sszType, bid.SignBlock(n.eth, a).SSZ()).requireRefusal(t, auction.TooLate)
		time.Sleep(settleTime)
		n.requireNoEnvelope(t, bid)
	})
	t.Run("invalid", func(t *testing.T) {
		a, bid := n.winSlot(t, usEast)
		forged := ethtest.PayloadBid{SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: bid.Message}}
		n.insist(t, euWest, beaconBlocks, sszType, forged.SignBlock(n.eth, a).SSZ()).requireRefusal(t, auction.UnknownBid)
		n.insist(t, euWest, beaconBlocks, jsonType, graffiti(a, bid, chain.InvalidGraffiti).JSON()).requireRefusal(t, auction.Equivocation)
		n.requireNoEnvelope(t, bid)

		a, bid = n.winSlot(t, usEast)
		n.insist(t, euWest, beaconBlocks, jsonType, graffiti(a, bid, chain.InvalidGraffiti).JSON()).requireRefusal(t, auction.BlockRejected)
		n.requireNoEnvelope(t, bid)
	})
	t.Run("equivocated", func(t *testing.T) {
		a, bid := n.winSlot(t, usEast)
		first, second := graffiti(a, bid, "first"), graffiti(a, bid, "second")
		n.Plan.GossipSlowly(second, n.Plan.Gossip(first)+10*time.Millisecond)
		time.Sleep(time.Second)
		accepted, _ := n.envelopes(bid)
		require.Zero(t, accepted)
	})
	t.Run("seen on the chain, with the serving and entry relay dead", func(t *testing.T) {
		a, bid := n.winSlot(t, usEast)
		n.breakNow(t, scenario.Kill, "us-east-1")
		time.Sleep(n.Plan.Gossip(bid.SignBlock(n.eth, a)))
		require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, time.Second, 10*time.Millisecond)
	})
}

func TestAnUnknownForkIsReportedAndThenMakesTheRelayUnready(t *testing.T) {
	const statusPath = "/eth/v1/builder/status"
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=4s", "chain.slots_per_epoch=2", "chain.unknown_fork_epoch=1")
	n.insist(t, usEast, statusPath, jsonType, nil).require(t, http.StatusOK)
	var s status.Status
	require.NoError(t, status.Fetch(t.Context(), strings.TrimPrefix(n.Relays()[usEast].AdminURL(), "http://"), "/status", &s))
	require.Equal(t, new(auction.Slot(2)), s.UnsupportedFrom)
	require.Contains(t, fmt.Sprint(s.Problems), "cannot serve the fork later that begins at slot 2")

	sleepUntil(n.eth.SlotStart(2).Add(50 * time.Millisecond))
	answer := n.call(t, usEast, statusPath, jsonType, nil)
	answer.require(t, http.StatusServiceUnavailable)
	require.Contains(t, string(answer.body), "unsupported fork")
}

func TestARunCrossesFromFuluToGloas(t *testing.T) {
	h, _ := play(t, "--scenario", "gloas-fork", "--slots", "7")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7})
}
