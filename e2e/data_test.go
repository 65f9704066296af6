package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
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

	n.breakNow(t, scenario.Cut, "tokyo", "us-west")
	n.call(t, tokyo, bySlot, jsonType, nil).requireRefusal(t, auction.Unavailable)
	require.Equal(t, []string{"200", "100"}, n.valuesAt(t, bySlot, usEast, euNorth))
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
