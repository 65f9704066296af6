package e2e

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestTheExamplesRunAsDocumented(t *testing.T) {
	dir := t.TempDir()
	run := func(env []string, program string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), env...), t.Output()
		output, err := cmd.Output()
		require.NoError(t, err)
		return string(bytes.TrimSpace(output))
	}
	run(nil, "go", "build", "-buildvcs=false", "-o", dir, "../examples/...")
	n := startNetwork(t, "chain.validators=64")
	block, relay := filepath.Join(dir, "block.ssz"), n.Relays()[usEast].URL

	key := run(nil, filepath.Join(dir, "testblock"), n.BeaconURL(usEast), relay, block)
	said := run([]string{"BUILDER_KEY=" + key}, filepath.Join(dir, "builder"), relay, block)
	assert.Contains(t, said, "block.ssz: saved")
	assert.Contains(t, said, "block.ssz: read back")
}

func TestRegistrationsEndOnTheNewestEverywhere(t *testing.T) {
	n := startNetwork(t)
	at := func(validator int, age time.Duration) eth.Registration {
		return ethtest.Registration(n.eth, validator, time.Now().Add(-age))
	}
	first, changed, back := at(0, 3*time.Minute), at(0, 2*time.Minute), at(0, time.Minute)
	changed.FeeRecipient[0]++
	changed = changed.Signed(n.eth, ethtest.Validator(0))
	n.insist(t, usEast, registerPath, sszType, first.SSZ()).require(t, http.StatusOK)
	n.insist(t, usEast, registerPath, sszType, back.SSZ()).require(t, http.StatusOK)
	n.insist(t, tokyo, registerPath, sszType, changed.SSZ()).require(t, http.StatusOK)

	forged, good := at(1, 0), at(2, 0)
	forged.GasLimit++
	n.insist(t, euWest, registerPath, sszType, good.Append(forged.SSZ())).requireRefusal(t, auction.BadSignature)

	lookUp := func(relay int, r eth.Registration) answer {
		return n.call(t, relay, "/relay/v1/data/validator_registration?pubkey="+r.Validator.String(), jsonType, nil)
	}
	for relay := range n.Relays() {
		for _, want := range []eth.Registration{back, good} {
			require.Eventually(t, func() bool {
				var got eth.Registration
				return json.Unmarshal(lookUp(relay, want).body, &got) == nil && got == want
			}, time.Minute, 50*time.Millisecond)
		}
		lookUp(relay, forged).requireRefusal(t, auction.Unregistered)
	}
}

func TestANewGasLimitBindsFromTheNextAuction(t *testing.T) {
	n := startRegistered(t)
	parent := n.nextAuction().Final()
	const raised = ethtest.GasLimit + 1000
	for i := range validators {
		registration := ethtest.Registration(n.eth, i, time.Now().Add(time.Second))
		registration.GasLimit = raised
		n.insist(t, usEast, registerPath, sszType, registration.Signed(n.eth, ethtest.Validator(i)).SSZ()).require(t, http.StatusOK)
	}
	n.bid(t, usEast, parent, 100)

	parent = n.nextAuction().Final()
	n.insist(t, usEast, bidsPath, sszType, n.submission(parent, 100).SSZ()).requireRefusal(t, auction.WrongAttributes)
	bid := n.newBid(parent, 100)
	bid.GasLimit = raised
	n.insist(t, usEast, bidsPath, sszType, bid.Submit(n.body(parent.Attributes.Slot, 0)).SSZ()).require(t, http.StatusOK)
}

func TestARestartedRelayJoinsTheOpenAuctionUntilItCloses(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=8s", "relay.close_at=0s")
	slot := n.nextAuction()
	parent := slot.Final()
	require.NoError(t, n.breakNow(t, scenario.Kill, "tokyo-1")())
	n.awaitReady(t, tokyo)
	winner := n.bid(t, tokyo, parent, 100)

	sleepUntil(slot.Start.Add(100 * time.Millisecond))
	n.insist(t, tokyo, bidsPath, sszType, n.submission(parent, 200).SSZ()).requireRefusal(t, auction.AuctionClosed)
	header := n.header(t, tokyo, parent)
	require.Equal(t, winner, header.BlockHash())
	n.propose(t, tokyo, parent, header)
}

// rbuilder stops bidding at every relay when one says that the slot is over.
func TestALoneRelayDoesNotEndTheSlotByItsOwnClock(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=8s")
	parent := n.nextAuction().Final()
	n.breakNow(t, scenario.Cut, "tokyo")
	ahead := scenario.Fault{Kind: scenario.ClockOffset, Relays: []string{"tokyo-1"}}
	ahead.By.Duration = time.Minute
	_, err := n.Break(t.Context(), ahead)
	require.NoError(t, err)

	const peersClocksForgotten = 2500 * time.Millisecond
	time.Sleep(peersClocksForgotten)
	n.call(t, tokyo, bidsPath, sszType, n.submission(parent, 100).SSZ()).requireRefusal(t, auction.Unavailable)
}

func TestNothingShowsAnUnreleasedPayload(t *testing.T) {
	n := startRegistered(t)
	parent := n.nextAuction().Final()
	tops, _, err := websocket.Dial(t.Context(), n.Relays()[tokyo].URL+"/relay/v1/builder/top_bid", nil) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	defer func() { _ = tops.CloseNow() }()
	winner := n.bid(t, usEast, parent, 100)
	_, frame, err := tops.Read(t.Context())
	require.NoError(t, err)
	require.Equal(t, winner[:], frame[24:56])

	shown := [][]byte{frame}
	for _, relay := range n.Relays() {
		for _, url := range []string{
			relay.URL + headerPath(parent),
			relay.URL + receivedPath + "?block_hash=" + winner.String(),
			fmt.Sprintf("%s/relay/v1/builder/saved_bid/%d/%s", relay.URL, parent.Attributes.Slot, winner),
			relay.AdminURL() + "/status", relay.AdminURL() + "/metrics", relay.AdminURL() + "/debug/pprof/heap?debug=1",
		} {
			response, err := http.Get(url)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			shown = append(shown, body)
		}
		log, err := os.ReadFile(filepath.Join(n.Dir, relay.Name, "relay.log"))
		require.NoError(t, err)
		shown = append(shown, log)
	}
	everything := slices.Concat(shown...)
	for _, transaction := range n.body(parent.Attributes.Slot, 0).Transactions {
		secret := transaction.Data[len(transaction.Data)-16:]
		assert.False(t, bytes.Contains(everything, secret) || bytes.Contains(everything, hex.AppendEncode(nil, secret)))
	}
}
