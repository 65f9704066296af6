package e2e

import (
	"bytes"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestASimulatorThatOverlooksAFlawCostsNoStake(t *testing.T) {
	n := layOut(t, quietScenario(t, "chain.fork=gloas", "chain.slot_length=6s", "chain.head_after=1s", "chain.stake_eth=0.00001"), "")
	var network atomic.Pointer[eth.Network]
	lax := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(call, []byte(hex.EncodeToString([]byte(chain.InvalidExtraData))), nil)))
		chain.Simulator{Network: network.Load}.ServeHTTP(w, r)
	}))
	t.Cleanup(lax.Close)
	settings := filepath.Join(n.Dir, "tokyo-1", "relay.toml")
	edited := regexp.MustCompile(`(?m)^simulator = .*`).ReplaceAll(readFile(t, settings), []byte(`simulator = "`+lax.URL+`"`))
	require.NoError(t, os.WriteFile(settings, edited, 0o600))
	n.start(t)
	network.Store(n.eth)

	parent := n.nextWithPreferences(t)
	a := parent.Attributes
	invalid := n.newBid(parent, 100*gwei)
	invalid.FeeRecipient, invalid.ExtraData = ethtest.CoopWallet, chain.InvalidExtraData
	n.payWallet(t, tokyo, parent, 50*gwei).require(t, http.StatusOK)
	refusal := n.call(t, tokyo, bidsPath, sszType, invalid.Submit(n.body(a.Slot, 0)).SSZ())
	refusal.requireRefusal(t, auction.Unavailable)
	require.Contains(t, string(refusal.body), "did not confirm the bid", "so its own region had passed it")
	for _, relay := range []int{tokyo, euWest} {
		require.EqualValues(t, 50, n.payloadBid(t, relay, a).Message.Value)
	}

	n.payWallet(t, tokyo, parent, 200*gwei).require(t, http.StatusOK)
	time.Sleep(settleTime)
	require.EqualValues(t, 200, n.payloadBid(t, euWest, a).Message.Value)
}
