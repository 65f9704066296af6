package e2e

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestARelayWhoseNodeIsDownListsItsPeersProposers(t *testing.T) {
	const path, epoch = "/relay/v1/builder/validators", 2
	n := startRegistered(t, "chain.slot_length=2s", "chain.slots_per_epoch=2")
	n.Feed(tokyo).DenyDuties()
	unheard := n.nextAuction().Number + 2*epoch
	sleepUntil(n.eth.SlotStart(unheard))
	answer := n.insist(t, tokyo, path, "application/json", nil)
	answer.require(t, http.StatusOK)
	var rows []struct {
		Slot auction.Slot `json:"slot,string"`
	}
	require.NoError(t, json.Unmarshal(answer.body, &rows))
	require.NotEmpty(t, rows)
	require.GreaterOrEqual(t, rows[len(rows)-1].Slot, unheard)

	for region := range n.Scenario.Network.Regions {
		n.Feed(region).DenyDuties()
	}
	sleepUntil(n.eth.SlotStart(n.nextAuction().Number + 2*epoch))
	n.call(t, tokyo, path, "application/json", nil).requireRefusal(t, auction.Unavailable)
}
