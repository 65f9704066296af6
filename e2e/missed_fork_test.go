package e2e

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// startWithTokyoUnawareOfHeze also returns the schedule that its node keeps. Heze begins in slot 6.
func startWithTokyoUnawareOfHeze(t *testing.T) (*network, *eth.Schedule) {
	t.Helper()
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s", "chain.slots_per_epoch=2", "chain.heze_epoch=3")
	unaware := &eth.Schedule{Forks: maps.Clone(n.eth.Forks)}
	delete(unaware.Forks, eth.Heze)
	n.Plan.Foretell(unaware)
	n.awaitHezeAt(t, 6, false)
	n.Feed(tokyo).MissUpgrades()
	n.Plan.Foretell(nil)

	n.laterFork = eth.Heze.String()
	return n, unaware
}

func TestARelayThatMissedAForkSavesNoBidOfTheOldOne(t *testing.T) {
	n, unaware := startWithTokyoUnawareOfHeze(t)
	slot := n.Plan.Slot(7)
	parent := slot.Final()
	sleepUntil(parent.Announced.Add(settleTime))
	n.bid(t, usEast, parent, 100*gwei)
	gloas := &eth.Network{
		GenesisTime: n.eth.GenesisTime, SlotDuration: n.eth.SlotDuration, SlotsPerEpoch: n.eth.SlotsPerEpoch,
		GenesisVersion: n.eth.GenesisVersion, GenesisValidatorsRoot: n.eth.GenesisValidatorsRoot, Schedule: *unaware,
	}
	stray := ethtest.NewBid(gloas, parent.Attributes, ethtest.Builder(0), auction.Wei(200*gwei)).Submit(ethtest.NewBody(eth.Gloas, 7, 20_000, 0))
	status := make(chan int, 1)
	go func() { status <- n.submitUnlabelled(t, tokyo, stray) }()

	sleepUntil(slot.Start)
	n.payloadBid(t, usEast, parent.Attributes)
	require.NotEqual(t, http.StatusOK, <-status)
}

// submitUnlabelled names no fork, and returns zero if there is no answer.
func (n *network) submitUnlabelled(t *testing.T, relay int, s ethtest.Submission) int {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, n.Relays()[relay].URL+bidsPath, bytes.NewReader(s.SSZ()))
	request.Header.Set("Content-Type", sszType)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	t.Logf("the stray bid got %d %s", response.StatusCode, body)
	return response.StatusCode
}

func TestARelayThatMissedAForkSendsItsClientsElsewhere(t *testing.T) {
	n, _ := startWithTokyoUnawareOfHeze(t)
	parent := n.Plan.Slot(7).Final()
	sleepUntil(parent.Announced.Add(settleTime))
	n.call(t, tokyo, bidsPath, sszType, n.submission(parent, 100*gwei).SSZ()).requireRefusal(t, auction.Unavailable)
	n.call(t, tokyo, "/relay/v1/builder/validators", jsonType, nil).requireRefusal(t, auction.Unavailable)
	_, err := builder.Dial(t.Context(), n.Relays()[tokyo].URL, firstBuilder)
	require.ErrorContains(t, err, "schedule of forks")
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return !s.Ready && strings.Contains(s.Refusing, "schedule of forks") })
	n.bid(t, usEast, parent, 100*gwei)

	n.breakNow(t, scenario.Cut, "tokyo")
	time.Sleep(n.eth.SlotDuration)
	n.call(t, tokyo, bidsPath, sszType, n.submission(n.nextAuction().Final(), 100*gwei).SSZ()).requireRefusal(t, auction.Unavailable)
}
