package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// No client answers the envelope with 400. The proposer sends its block only to the chain.
func TestAnInvalidGloasPayloadWinsOneSlotAndGetsNoRow(t *testing.T) {
	t.Parallel()
	for name, client := range map[string]string{"a mix of clients": `""`, "every node answers 200": "prysm"} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", "chain.head_after=200ms", "chain.client="+client)
			offerInvalid := func(slot *chain.Slot) *eth.Attributes {
				bid := n.newBid(slot.Final(), 100*gwei)
				bid.ExtraData = chain.InvalidExtraData
				n.insist(t, usEast, bidsPath, sszType, bid.Submit(n.body(slot.Number, 0)).SSZ()).require(t, http.StatusOK)
				return slot.Final().Attributes
			}
			first := offerInvalid(n.nextAuction())
			sleepUntil(n.eth.SlotStart(first.Slot))
			n.Plan.Gossip(n.payloadBid(t, usWest, first).SignBlock(n.eth, first))
			sleepUntil(n.Plan.Slot(first.Slot + 1).Final().Announced)
			next := offerInvalid(n.Plan.Slot(first.Slot + 1))

			sleepUntil(n.eth.SlotStart(next.Slot).Add(-n.eth.SlotDuration / 6))
			n.insist(t, tokyo, payloadBidPath(next), sszType, ethtest.Encode(n.auth(next, ethtest.URL), true)).requireRefusal(t, auction.BuilderNotAllowed)
			for relay := range n.Relays() {
				n.awaitStatus(t, relay, func(s status.Status) bool { return s.Builders.Suspended == 1 })
			}
			n.insist(t, tokyo, bidsPath, sszType, n.submission(n.nextAuction().Final(), gwei).SSZ()).requireRefusal(t, auction.BuilderNotAllowed)
			n.requireSays(t, euWest, fmt.Sprint("slot ", first.Slot), true, "is MISSED: .*none has imported it")
			require.Empty(t, n.valuesAt(t, "/relay/v1/data/bidtraces/proposer_payload_delivered", usEast, tokyo))
		})
	}
}
