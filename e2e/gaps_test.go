package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestAGloasAuctionOutlastsARestartOfEveryRelayUnlessItsPayloadIsLeftOut(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{"kept": `[]`, "left out": `[{kind="withheld_payload",slot=2,at="-6s"}]`} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=12s", "chain.events="+events)
			slot := n.Plan.Slot(2)
			full := slot.Parents[0]
			sleepUntil(full.Announced.Add(200 * time.Millisecond))
			winner := n.bid(t, usEast, full, 100*gwei)
			n.restartAll(t, func(string) { sleepUntil(slot.Final().Announced.Add(100 * time.Millisecond)) })

			sleepUntil(slot.Start.Add(-time.Second))
			for relay := range n.Relays() {
				n.awaitReady(t, relay)
				if slot.Final() == full {
					require.Equal(t, winner, n.payloadBid(t, relay, full.Attributes).BlockHash())
				} else {
					answer := n.call(t, relay, payloadBidPath(full.Attributes), sszType, ethtest.Encode(n.auth(full.Attributes, ethtest.URL), true))
					require.NotEqual(t, http.StatusOK, answer.status)
				}
			}
		})
	}
}

// Only the block says which of a slot's two parent hashes is its payload, and so that the first has not been left out.
func TestARelayWhoseNodeDeniesItsBlocksBorrowsTheirHeaders(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", `chain.events=[{kind="late_payload",slot=2,at="-2s"}]`)
	sleepUntil(n.Plan.Slot(1).Final().Announced.Add(200 * time.Millisecond))
	n.Feed(tokyo).DenyBlocks()
	require.NoError(t, n.breakNow(t, scenario.Kill, "tokyo-1")())

	late := n.Plan.Slot(2)
	empty := late.Parents[0]
	sleepUntil(empty.Announced.Add(200 * time.Millisecond))
	winner := n.bid(t, usEast, empty, 100*gwei)
	sleepUntil(late.Final().Announced.Add(settleTime))
	n.awaitReady(t, tokyo)
	require.Equal(t, winner, n.payloadBid(t, tokyo, empty.Attributes).BlockHash())
}
