package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	deliveredPath = "/relay/v1/data/bidtraces/proposer_payload_delivered"
	receivedPath  = "/relay/v1/data/bidtraces/builder_blocks_received"
)

func TestDataAPIAnswersAlikeEverywhere(t *testing.T) {
	n := startRegistered(t)
	slot := n.nextAuction()
	parent := slot.Final()
	loser := n.bid(t, usWest, parent, 100)
	winner := n.bid(t, euNorth, parent, 200)
	bySlot := fmt.Sprint(receivedPath, "?slot=", slot.Number)
	require.Equal(t, []string{"200", "100"}, n.valuesAt(t, bySlot, usEast), "while the auction is open")

	time.Sleep(settleTime)
	n.propose(t, tokyo, parent, n.header(t, tokyo, parent))
	restore := n.breakNow(t, scenario.Wipe, "tokyo-1")
	sleepUntil(slot.Start.Add(n.eth.SlotDuration / 2))
	requireRecord := func(relays ...int) {
		t.Helper()
		for path, want := range map[string][]string{
			deliveredPath: {"200"},
			bySlot:        {"200", "100"},
			fmt.Sprint(deliveredPath, "?order_by=value&block_hash=", winner):            {"200"},
			fmt.Sprint(deliveredPath, "?cursor=", slot.Number-1):                        nil,
			fmt.Sprint(receivedPath, "?block_hash=", loser):                             {"100"},
			fmt.Sprint(receivedPath, "?limit=1&builder_pubkey=", firstBuilder.Public()): {"200"},
		} {
			require.Equal(t, want, n.valuesAt(t, path, relays...), path)
		}
	}
	require.Equal(t, []string{"200"}, n.valuesAt(t, deliveredPath, usEast, euNorth), "with the delivering relay gone")
	require.NoError(t, restore())
	n.awaitReady(t, tokyo)
	requireRecord(usEast, usWest, euWest, euNorth, tokyo)
	require.NotContains(t, string(n.insist(t, usEast, bySlot, jsonType, nil).body), "value_inferred")

	n.breakNow(t, scenario.Cut, "tokyo", "us-west")
	n.call(t, tokyo, bySlot, jsonType, nil).requireRefusal(t, auction.Unavailable)
	require.Equal(t, []string{"200", "100"}, n.valuesAt(t, bySlot, usEast, euNorth))
}

func TestTheRecordOfABlockIsItsValidBidAndOutlivesEveryRelaysMemory(t *testing.T) {
	var failing atomic.Bool
	simulator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPing := r.ContentLength < 1000; isPing || !failing.Load() {
			chain.Simulator{}.ServeHTTP(w, r)
			return
		}
		time.Sleep(settleTime) // in which the bid is staged
		fmt.Fprint(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"could not verify proposer payment"}}`)
	}))
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, simulator.URL, "chain.slot_length=6s")
	n.registerAll(t)
	n.breakNow(t, scenario.Kill, "tokyo-1") // so that it may have served anything
	parent := n.nextAuction().Final()
	s := n.submission(parent, 1e16)
	n.insist(t, usEast, bidsPath, sszType, s.SSZ()).require(t, http.StatusOK)

	frame, err := eth.ParseFrame(s.Fork, s.Payload[0].Data)
	require.NoError(t, err)
	frame.Trace = n.newBid(parent, 9e17).Trace(frame.Execution)
	raised, err := frame.SSZ()
	require.NoError(t, err)
	s.Payload[0] = payload.NewPiece(raised)
	failing.Store(true)
	n.insist(t, usEast, bidsPath, sszType, s.SSZ()).requireRefusal(t, auction.SimulationFailed)

	n.propose(t, euWest, parent, n.header(t, euWest, parent))
	require.Eventually(t, func() bool { return n.valuesAt(t, deliveredPath, usWest) != nil }, patience+time.Second, 100*time.Millisecond)
	require.Equal(t, []string{"10000000000000000"}, n.valuesAt(t, deliveredPath, usWest))

	sleepUntil(n.eth.SlotStart(parent.Attributes.Slot).Add(n.eth.SlotDuration / 2))
	start := n.breakNow(t, scenario.Kill, "us-east-1", "us-west-1", "eu-west-1", "eu-north-1")
	for _, relay := range n.Relays() { // or the slot's record would outlast the restart
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, relay.Name, "data", "slots")))
	}
	require.NoError(t, start())
	n.awaitReady(t, usWest)
	story, _ := n.ask(t, usWest, fmt.Sprint("slot ", parent.Attributes.Slot))
	require.Contains(t, story, "the ledger has the signed block as published")
}

var firstBuilder = ethtest.Builder(0)

// valuesAt requires that the relays give the same bytes, and returns the rows' values.
func (n *network) valuesAt(t *testing.T, path string, relays ...int) (values []string) {
	t.Helper()
	first := n.insist(t, relays[0], path, jsonType, nil)
	first.require(t, http.StatusOK)
	for _, relay := range relays[1:] {
		require.Equal(t, string(first.body), string(n.insist(t, relay, path, jsonType, nil).body), path)
	}
	require.NotContains(t, string(first.body), "signature")
	var rows []struct{ Value string }
	require.NoError(t, json.Unmarshal(first.body, &rows))
	require.NotNil(t, rows, "an empty answer is [], not null")
	for _, row := range rows {
		values = append(values, row.Value)
	}
	return values
}

func TestARegistrationChangesOnlyWithALaterTimestamp(t *testing.T) {
	n, signed := startNetwork(t), time.Now()
	first := ethtest.Registration(n.eth, 0, signed)
	n.insist(t, usEast, registerPath, sszType, first.SSZ()).require(t, http.StatusOK)
	changed := first
	clear(changed.FeeRecipient[:])
	n.insist(t, tokyo, registerPath, sszType, changed.Signed(n.eth, ethtest.Validator(0)).SSZ()).requireRefusal(t, auction.Malformed)

	changed.Timestamp++
	n.insist(t, tokyo, registerPath, sszType, changed.Signed(n.eth, ethtest.Validator(0)).SSZ()).require(t, http.StatusOK)
	held := n.call(t, tokyo, "/relay/v1/data/validator_registration?pubkey="+first.Validator.String(), jsonType, nil)
	require.Contains(t, string(held.body), changed.FeeRecipient.String())
}
