package e2e

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

func TestRestartsDoNotHandAnAuctionToAWrongBeaconNode(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	parent := n.nextAuction().Final()
	wrong := &chain.Parent{Attributes: new(*parent.Attributes)}
	wrong.Attributes.PrevRandao[0]++
	n.Feed(tokyo).Misannounce(wrong.Attributes, false)
	time.Sleep(settleTime)
	n.insist(t, tokyo, bidsPath, sszType, n.submission(wrong, 9).SSZ()).requireRefusal(t, auction.WrongAttributes)
	winner := n.bid(t, usEast, parent, 5)

	for _, relays := range [][]int{{usEast, euWest}, {usWest, euNorth}} {
		require.NoError(t, n.breakNow(t, scenario.Kill, n.Roster.Relays[relays[0]].Name, n.Roster.Relays[relays[1]].Name)())
		n.awaitReady(t, relays[0])
		n.awaitReady(t, relays[1])
		n.requireEveryRelayServes(t, parent, winner)
	}
}

func TestAReorgTakesTheAuctionOnAWrongRootWithIt(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=4s", `chain.events=[{kind="reorg",slot=2,at="-500ms"}]`)
	slot := n.Plan.Slot(2)
	parent, wrong := slot.Parents[0], twinOf(slot.Parents[0])
	sleepUntil(parent.Announced.Add(200 * time.Millisecond))
	n.Feed(tokyo).AnnounceTwin(wrong.Attributes.ParentRoot, false)
	time.Sleep(settleTime)
	n.insist(t, tokyo, bidsPath, sszType, n.submission(wrong, 9).SSZ()).requireRefusal(t, auction.WrongAttributes)

	sleepUntil(slot.Start)
	for relay := range n.Relays() {
		n.insist(t, relay, headerPath(parent), sszType, nil).requireRefusal(t, auction.AbandonedParent)
	}
}

func TestTwoFastClocksAndAFastBeaconNodeCostNoAuction(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=4s")
	sleepUntil(n.eth.SlotStart(1))
	far := *n.nextAuction().Final().Attributes
	far.Slot += auction.Slot(time.Hour / n.eth.SlotDuration)
	far.ParentRoot[0]++
	heal, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.ClockOffset, Relays: []string{"us-west-1", "tokyo-1"}, By: tomlfile.Duration{Duration: time.Hour}})
	require.NoError(t, err)
	time.Sleep(settleTime)
	correct := n.Feed(tokyo).Misannounce(&far, true)
	time.Sleep(time.Second)
	require.NoError(t, heal())
	correct()

	parent := n.nextAuction().Final()
	n.requireEveryRelayServes(t, parent, n.bid(t, usEast, parent, 5))
}

func TestAWithheldPayloadEndsItsAuctionAndALateOneEndsNone(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s",
		`chain.events=[{kind="withheld_payload",slot=2,at="-3s"},{kind="late_payload",slot=3,at="-2s"}]`)
	withheld, late := n.Plan.Slot(2), n.Plan.Slot(3)

	full := withheld.Parents[0]
	sleepUntil(full.Announced.Add(200 * time.Millisecond))
	n.bid(t, usEast, full, 100*gwei)
	start := n.breakNow(t, scenario.Kill, "us-east-1", "eu-west-1", "tokyo-1")
	sleepUntil(withheld.Final().Announced.Add(100 * time.Millisecond))
	require.NoError(t, start())
	for _, relay := range []int{usEast, euWest, tokyo} {
		n.awaitReady(t, relay)
		answer := n.insist(t, relay, payloadBidPath(full.Attributes), sszType, ethtest.Encode(n.auth(full.Attributes, ethtest.URL), true))
		assert.NotEqual(t, http.StatusOK, answer.status, "relay %d was down as the payload was found withheld", relay)
	}

	empty := late.Parents[0]
	sleepUntil(empty.Announced.Add(200 * time.Millisecond))
	winner := n.bid(t, usEast, empty, 100*gwei)
	sleepUntil(late.Final().Announced.Add(settleTime))
	assert.Equal(t, winner, n.payloadBid(t, euNorth, empty.Attributes).BlockHash())
}

func TestPreferencesOnADroppedBranchDoNotCount(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=4s")
	slot := n.Plan.Slot(n.nextAuction().Number + 1)
	dropped := eth.Address(bytes.Repeat([]byte{0xff}, len(eth.Address{})))
	n.Feed(tokyo).SendPreferences(ethtest.PreferencesOn(n.eth, slot.Number, int(slot.Final().Attributes.ProposerIndex), auction.Hash{1}, dropped))

	n.nextAuction()
	stale := n.newBid(slot.Final(), 200*gwei)
	stale.FeeRecipient = dropped
	n.insist(t, usEast, bidsPath, sszType, stale.Submit(n.body(slot.Number, 0)).SSZ()).requireRefusal(t, auction.WrongFeeRecipient)
	n.bid(t, usEast, slot.Final(), 100*gwei)
}

func TestABidOnAnotherBranchsPreferencesIsNotServedOnceTheChainsOwnAreHeard(t *testing.T) {
	requireStandInRefused(t, func(bid *ethtest.Bid) { bid.FeeRecipient = eth.Address{0xff} })
}

func TestABidWithAnotherBranchsGasLimitIsNotServedOnceTheChainsOwnIsHeard(t *testing.T) {
	requireStandInRefused(t, func(bid *ethtest.Bid) { bid.GasLimit++ })
}

// awaitStandIn returns an edited bid once its auction is open, and another branch's preferences, which ask for just that, stand in.
func (n *network) awaitStandIn(edit func(*ethtest.Bid)) (_ *chain.Slot, _ ethtest.Submission, sendOwn func()) {
	slot := n.Plan.Slot(n.nextAuction().Number + 4)
	a, standIn := slot.Final().Attributes, n.newBid(slot.Final(), 200*gwei)
	edit(&standIn)
	dropped := ethtest.PreferencesOn(n.eth, slot.Number, int(a.ProposerIndex), auction.Hash{1}, standIn.FeeRecipient).Message
	dropped.TargetGasLimit = standIn.GasLimit
	for region := range n.Scenario.Network.Regions {
		sendOwn = n.Feed(region).HoldPreferences(slot.Number)
		n.Feed(region).SendPreferences(ethtest.SignPreferences(n.eth, dropped))
	}

	sleepUntil(slot.Final().Announced.Add(200 * time.Millisecond))
	return slot, standIn.Submit(n.body(slot.Number, 0)), sendOwn
}

func TestAReplaceableBidOnAnotherBranchsPreferencesIsWithdrawn(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	gateway := n.gatewayTo(t, 1, usEast)
	for range 4 { // a busy machine may miss an auction
		slot, standIn, sendOwn := n.awaitStandIn(func(bid *ethtest.Bid) { bid.FeeRecipient = eth.Address{0xff} })
		a, stored := slot.Final().Attributes, bytes.Contains(asRbuilder(t, gateway.url(), 1, "", standIn).body, []byte(`"stored"`))
		for sendOwn(); stored && time.Now().Before(slot.Start); {
			time.Sleep(settleTime)
			if n.call(t, tokyo, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true)).status == http.StatusNoContent {
				return
			}
		}
	}
	require.FailNow(t, "no such bid was stored and then withdrawn")
}

func requireStandInRefused(t *testing.T, edit func(*ethtest.Bid)) {
	t.Helper()
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	slot, standIn, sendOwn := n.awaitStandIn(edit)
	a := slot.Final().Attributes
	n.insist(t, usEast, bidsPath, sszType, standIn.SSZ()).require(t, http.StatusOK)
	sendOwn()
	for relay := range n.Relays() {
		var got answer
		for !bytes.Contains(got.body, []byte("the proposer prefers")) {
			require.True(t, time.Now().Before(slot.Start.Add(n.eth.SlotDuration)), "relay %d never found fault with the bid", relay)
			time.Sleep(20 * time.Millisecond)
			got = n.call(t, relay, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true))
		}
		got.requireRefusal(t, auction.Unavailable)
	}
}

func TestPreferencesAreHeardAgainAfterEveryStreamHasGoneSilent(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=2s")
	for relay := range n.Relays() {
		n.awaitReady(t, relay)
	}
	for region := range n.Scenario.Network.Regions {
		n.Feed(region).Mute()
	}
	sleepUntil(n.eth.SlotStart(n.eth.SlotAt(time.Now()) + 4)) // past the last slot whose preferences had been sent

	// Those sent during the silence are lost, so the first few slots may be refused.
	n.offerInTime(t, tokyo, n.plainBid).require(t, http.StatusOK)
}
