package e2e

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func TestARunCrossesFromFuluToHezeUnderFaults(t *testing.T) {
	h, _ := play(t, "--scenario", "heze-fork", "--slots", "7")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 4, 5, 6, 7})
	var forms []string
	for _, ask := range h.Asks {
		if ask.Outcome == history.OK {
			forms = append(forms, ask.Form)
		}
	}
	require.Subset(t, forms, []string{"delegated", "delayed", "stream", "delegated+stream"})
	require.True(t, slices.ContainsFunc(h.Signings, func(s *history.Signing) bool { return s.Relay == "" }), "no proposer took a gossiped bid")
}

func TestAStakedHezeBlockIsSoldThroughASimulatorWithFiveLists(t *testing.T) {
	n := startNetwork(t, "chain.fork=heze", "chain.slot_length=4s", "chain.head_after=1500ms", "chain.stake_eth=0.00001")
	parent := n.nextAuction().Final()
	registering := n.newBid(parent, 200*gwei)
	registering.FeeRecipient, registering.Requests = ethtest.CoopWallet, ethtest.Requests(eth.Heze)
	n.payWallet(t, usEast, parent, 50*gwei).require(t, http.StatusOK)
	refused := n.call(t, usEast, bidsPath, sszType, registering.Submit(n.body(parent.Attributes.Slot, 0)).SSZ())
	refused.requireRefusal(t, auction.Unavailable)
	require.Contains(t, string(refused.body), "cannot read post-quantum key registrations")
	n.payWallet(t, usEast, parent, 100*gwei).require(t, http.StatusOK)

	sleepUntil(n.Plan.Slot(parent.Attributes.Slot).Start)
	bid := n.payloadBid(t, tokyo, parent.Attributes)
	require.EqualValues(t, 100, bid.Message.Value)
	n.insist(t, euWest, beaconBlocks, sszType, bid.SignBlock(n.eth, parent.Attributes).SSZ()).require(t, http.StatusAccepted)
	require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, longPatience, 10*time.Millisecond)
}

// Each relay's terms give the dates that it goes by.
func (n *network) awaitHezeAt(t *testing.T, first auction.Slot, scheduled bool) {
	t.Helper()
	for _, relay := range n.Relays() {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			client, err := builder.Dial(t.Context(), relay.URL, firstBuilder)
			require.NoError(c, err)
			defer client.Close()
			at, listed := client.Terms().Forks[eth.Heze.String()]
			assert.Equal(c, scheduled, listed && at == first)
		}, longPatience, 200*time.Millisecond)
	}
}

func TestSlotsAreSoldThoughForksAreCalledOffAndMoved(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", "chain.slots_per_epoch=2", "chain.heze_epoch=4")
	sell := func(number auction.Slot) {
		slot := n.Plan.Slot(number)
		parent := slot.Final()
		sleepUntil(parent.Announced.Add(settleTime))
		n.bid(t, usEast, parent, 100*gwei)
		sleepUntil(slot.Start)
		bid := n.payloadBid(t, tokyo, parent.Attributes)
		n.insist(t, euWest, beaconBlocks, sszType, bid.SignBlock(n.eth, parent.Attributes).SSZ()).require(t, http.StatusAccepted)
		require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, longPatience, 10*time.Millisecond)
	}
	sooner := &eth.Schedule{Forks: maps.Clone(n.eth.Forks), UnsupportedEpoch: 4}
	sooner.Forks[eth.Heze] = eth.Activation{Epoch: 3, Version: n.eth.Forks[eth.Heze].Version}
	n.Plan.Foretell(sooner)
	n.awaitHezeAt(t, 6, true)

	calledOff := &eth.Schedule{Forks: maps.Clone(n.eth.Forks)}
	delete(calledOff.Forks, eth.Heze)
	n.Plan.Foretell(calledOff)
	n.awaitHezeAt(t, 6, false)
	sell(6)

	n.Plan.Foretell(nil)
	n.awaitHezeAt(t, 8, true)
	n.laterFork = eth.Heze.String()
	sell(10)
}
