package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// The nodes announce slot 3 on the block before a late one, and then on the late one without its payload and with it.
func TestAGloasProposerThatReorgsALateBlockGetsItsBidAndEnvelope(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", "chain.stake_eth=10",
		`chain.events=[{kind="late_head",slot=3,at="-4s"},{kind="late_payload",slot=3,at="-2s"}]`)
	slot := n.Plan.Slot(3)
	before, empty, full := slot.Parents[0], slot.Parents[1], slot.Parents[2]
	require.Equal(t, before.Key(), empty.Key())

	sleepUntil(empty.Announced.Add(settleTime))
	n.payWallet(t, usEast, before, 100*gwei).require(t, http.StatusOK)
	sleepUntil(full.Announced.Add(200 * time.Millisecond))
	n.payWallet(t, usEast, full, 300*gwei).require(t, http.StatusOK)
	n.payWallet(t, tokyo, before, 200*gwei).require(t, http.StatusOK)

	sleepUntil(slot.Start)
	for relay := range n.Relays() {
		require.EqualValues(t, 200, n.payloadBid(t, relay, before.Attributes).Message.Value)
		require.EqualValues(t, 300, n.payloadBid(t, relay, full.Attributes).Message.Value)
	}
	auth := ethtest.Encode(n.auth(empty.Attributes, ethtest.URL), true)
	n.insist(t, euWest, payloadBidPath(empty.Attributes), sszType, auth).require(t, http.StatusNoContent)

	gossiped, found := n.Plan.BestGossiped(before.Attributes)
	require.True(t, found)
	n.Plan.Gossip(gossiped.SignBlock(n.eth, before.Attributes))
	require.Eventually(t, func() bool { accepted, _ := n.envelopes(gossiped); return accepted > 0 }, patience, 10*time.Millisecond)
}
