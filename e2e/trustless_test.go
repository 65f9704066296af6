package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// checkPaymentAsReth is a simulator that passes a block only if it ends by paying the trace's fee recipient.
func checkPaymentAsReth(w http.ResponseWriter, r *http.Request) {
	var call struct {
		Params [1]struct {
			Message struct {
				Recipient common.Address `json:"proposer_fee_recipient"`
			}
			Block struct{ Transactions []hexutil.Bytes } `json:"execution_payload"`
		}
	}
	_ = json.NewDecoder(r.Body).Decode(&call)
	answer, last := `"error":{"code":-32602,"message":"could not verify proposer payment"}`, new(types.Transaction)
	if all := call.Params[0].Block.Transactions; len(all) > 0 && last.UnmarshalBinary(all[len(all)-1]) == nil && *last.To() == call.Params[0].Message.Recipient {
		answer = `"result":null`
	}
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,%s}`, answer)
}

func TestATrustlessBidInTheCommonLayoutIsSoldFromTheStakeAndRecordedAsSent(t *testing.T) {
	simulator := httptest.NewServer(http.HandlerFunc(checkPaymentAsReth))
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, simulator.URL, "chain.fork=gloas", "chain.slot_length=6s", "chain.head_after=1500ms", "chain.stake_eth=0.00001")
	var sent ethtest.Submission
	send := func(bidType string, pays eth.Address) answer {
		return n.inAnAuction(t, func(on *chain.Parent) answer {
			bid := n.newBid(on, 100*gwei)
			bid.Common, bid.Wallet = true, pays
			sent = bid.Submit(n.body(on.Attributes.Slot, 0))
			return ask(t, n.Relays()[usEast].URL+bidsPath, webtest.Headers{"Content-Type": sszType, "X-Bid-Type": bidType}, bytes.NewReader(sent.SSZ()))
		})
	}
	n.nextAuction()
	mistyped := send("trusted", ethtest.CoopWallet)
	mistyped.requireRefusal(t, onchain.NotCounted)
	require.Contains(t, string(mistyped.body), "X-Bid-Type: trustless-full")
	send("trustless-full", eth.Address{}).requireRefusal(t, eth.WrongBidType)
	send("trustless-full", ethtest.CoopWallet).require(t, http.StatusOK)

	slot, caps := n.Plan.Slot(sent.Trace.Slot), eth.BidCaps{}
	require.NoError(t, json.Unmarshal(n.insist(t, usEast, fmt.Sprint(ingest.BidCapsPath, "?slot=", slot.Number), jsonType, nil).body, &caps))
	a := slot.Final().Attributes
	time.Sleep(settleTime)
	sleepUntil(slot.Start)
	served := n.payloadBid(t, tokyo, a)
	require.Equal(t, eth.StakeCap{Index: uint64(served.Message.BuilderIndex), Key: n.Plan.BuilderKey().String(), Available: 1000}, caps.Relay)
	require.Equal(t, slot.Number-1, caps.StateSlot)
	require.EqualValues(t, []uint64{100, 0}, []uint64{uint64(served.Message.Value), uint64(served.Message.ExecutionPayment)})
	n.insist(t, euWest, beaconBlocks, sszType, served.SignBlock(n.eth, a).SSZ()).require(t, http.StatusAccepted)

	require.EventuallyWithT(t, func(c *assert.CollectT) {
		saved, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[tokyo].URL, ethtest.Builder(0), a.Slot, sent.Trace.BlockHash)
		require.NoError(c, err)
		assert.True(c, bytes.Equal(sent.SSZ(), saved))
		for _, list := range []string{"builder_blocks_received", "proposer_payload_delivered"} {
			rows := n.call(t, usWest, fmt.Sprint("/relay/v1/data/bidtraces/", list, "?slot=", a.Slot), jsonType, nil).body
			assert.Regexp(c, `(?i)"proposer_fee_recipient":"`+ethtest.FeeRecipient(int(a.ProposerIndex)).String()+`".*"value":"100000000000"`, string(rows))
		}
		sales := n.call(t, usWest, fmt.Sprint("/relay/v1/data/slot_sales?slot=", a.Slot), jsonType, nil).body
		assert.Regexp(c, `(?i)"paid_from":"stake","block_payee":"`+ethtest.CoopWallet.String(), string(sales))
	}, longPatience, 100*time.Millisecond)
}
