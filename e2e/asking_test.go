package e2e

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// openBidStream asks as Commit-Boost does, for bids until the slot starts.
func (n *network) openBidStream(t *testing.T, relay int, a *eth.Attributes) (socket *websocket.Conn) {
	t.Helper()
	auth := ethtest.Encode(ethtest.DelegatedAuth(n.eth, a.Slot, int(a.ProposerIndex), ethtest.Host), true)
	address := n.Relays()[relay].URL + strings.Replace(payloadBidPath(a), "_bid/", "_bid_stream/", 1)
	require.Eventually(t, func() bool {
		now := time.Now().UnixMilli()
		socket, _, _ = websocket.Dial(t.Context(), address, &websocket.DialOptions{HTTPHeader: http.Header{ //nolint:bodyclose // It is the socket.
			"Date-Milliseconds": {fmt.Sprint(now)}, "X-Timeout-Ms": {fmt.Sprint(n.eth.SlotStart(a.Slot).UnixMilli() - now)},
			"X-Request-Auth": {base64.StdEncoding.EncodeToString(auth)},
		}})
		return socket != nil
	}, patience, 20*time.Millisecond)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func (n *network) nextStreamed(t *testing.T, socket *websocket.Conn, a *eth.Attributes) ethtest.PayloadBid {
	t.Helper()
	_, message, err := socket.Read(t.Context())
	require.NoError(t, err)
	bid, err := ethtest.ParsePayloadBid(message[2:], true)
	require.NoError(t, err)
	require.NoError(t, bid.Check(n.eth, a, n.Plan.BuilderKey()))
	return bid
}

func TestABeatenBidFromAStreamIsDeliveredWithoutItsRelay(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=8s", "chain.stake_eth=0.00001")
	parent := n.nextAuction().Final()
	a := parent.Attributes
	near, far := n.openBidStream(t, usEast, a), n.openBidStream(t, tokyo, a)
	var bids []ethtest.PayloadBid
	for _, value := range []uint64{100, 200} {
		n.payWallet(t, usEast, parent, value*gwei).require(t, http.StatusOK)
		for _, socket := range []*websocket.Conn{near, far} {
			bids = append(bids, n.nextStreamed(t, socket, a))
			require.EqualValues(t, value, bids[len(bids)-1].Message.Value)
		}
	}
	n.breakNow(t, scenario.Cut, "us-east-1")
	for socket, want := range map[*websocket.Conn]websocket.StatusCode{near: websocket.StatusTryAgainLater, far: websocket.StatusNormalClosure} {
		_, _, err := socket.Read(t.Context())
		require.Equal(t, want, websocket.CloseStatus(err), err)
	}
	sleepUntil(n.eth.SlotStart(a.Slot))
	n.insist(t, euWest, beaconBlocks, sszType, bids[0].SignBlock(n.eth, a).SSZ()).require(t, http.StatusAccepted)
	n.requirePublished(t, bids[0].BlockHash())
}

// A balance of just over 1 ETH allows the whole network one bid in each slot.
func TestAGossipedBidIsDeliveredWithoutItsRelay(t *testing.T) {
	n := startNetwork(t, "chain.fork=heze", "chain.slot_length=6s", "chain.stake_eth=0.00001")
	time.Sleep(n.eth.SlotDuration) // a relay that has just started takes no turn
	parent := n.nextAuction().Final()
	a := parent.Attributes
	n.payWallet(t, usEast, parent, 100*gwei).require(t, http.StatusOK)
	var bid ethtest.PayloadBid
	require.Eventually(t, func() (found bool) { bid, found = n.Plan.BestGossiped(a); return found }, n.eth.SlotDuration, 10*time.Millisecond)
	n.payWallet(t, usEast, parent, 200*gwei).require(t, http.StatusOK)
	n.breakNow(t, scenario.Kill, n.Recorder.History().Offers[0].From+"-1")

	sleepUntil(n.eth.SlotStart(a.Slot))
	n.Plan.Gossip(bid.SignBlock(n.eth, a))
	require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, patience, 10*time.Millisecond)
	require.False(t, slices.ContainsFunc(n.Recorder.History().Offers, func(o *history.Offer) bool { return o.Served.BlockHash != history.Hash(bid.BlockHash()) }))
}
