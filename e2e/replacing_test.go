package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestABuilderLowersItsBidThroughAnotherGateway(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	near, far := n.gatewayTo(t, 1, usEast), n.gatewayTo(t, 1, tokyo)
	shown := near.watchTop(t)
	parent := n.nextAuction().Final()
	high, low := n.submission(parent, 300), n.submission(parent, 200)
	send := func(m *builderMachine, sequence int, bid ethtest.Submission) answer {
		return n.inAnAuction(t, func(*chain.Parent) answer { return asRbuilder(t, m.url(), sequence, "", bid) })
	}

	send(near, 1, high).requireRefusal(t, auction.Stored)
	floor := n.bid(t, usWest, parent, 100)
	time.Sleep(settleTime)
	served := n.header(t, euWest, parent)
	require.Equal(t, high.Trace.BlockHash, served.BlockHash())

	loweredAt := time.Now()
	send(far, 2, low).requireRefusal(t, auction.Stored)
	time.Sleep(settleTime)
	goneAt := time.Now()
	require.Equal(t, low.Trace.BlockHash, n.header(t, euWest, parent).BlockHash())
	require.Eventually(t, func() bool { return shown(low) }, patience, 10*time.Millisecond)
	send(near, 1, high).requireRefusal(t, auction.StaleSequence)

	send(near, 3, n.submission(parent, 1)).requireRefusal(t, auction.Outbid)
	time.Sleep(settleTime)
	require.Equal(t, floor, n.header(t, tokyo, parent).BlockHash())
	n.propose(t, usWest, parent, served)

	var replaced map[string]int64
	require.Eventually(t, func() bool {
		var rows []struct {
			Block      string `json:"block_hash"`
			ReplacedMs int64  `json:"replaced_ms,string"`
		}
		_ = json.Unmarshal(n.call(t, euWest, fmt.Sprint(receivedPath, "?slot=", parent.Attributes.Slot), "", nil).body, &rows) // or it is asked again
		replaced = map[string]int64{}
		for _, row := range rows {
			replaced[row.Block] = row.ReplacedMs
		}
		return replaced[high.Trace.BlockHash.String()] != 0
	}, longPatience, 250*time.Millisecond)
	require.WithinRange(t, time.UnixMilli(replaced[high.Trace.BlockHash.String()]), loweredAt, goneAt)
	require.WithinRange(t, time.UnixMilli(replaced[low.Trace.BlockHash.String()]), goneAt, time.Now())
	require.Contains(t, replaced, floor.String())
	require.Zero(t, replaced[floor.String()])
}

func TestAReplayLowersNothingAndABlockedBuildersBidMakesWay(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	gateway, forgetful := n.gatewayTo(t, 1, usEast), n.gatewayTo(t, 1, tokyo)
	parent := n.nextAuction().Final()
	low, high, rival := n.submission(parent, 200), n.submission(parent, 300), n.newBid(parent, 250)
	rival.Builder = ethtest.Builder(1)
	send := func(url string, sequence int, bid ethtest.Submission) answer {
		return n.inAnAuction(t, func(*chain.Parent) answer { return asRbuilder(t, url, sequence, "", bid) })
	}

	send(gateway.url(), 2, high).requireRefusal(t, auction.Stored)
	n.insist(t, usWest, bidsPath, sszType, rival.Submit(n.body(parent.Attributes.Slot, 0)).SSZ()).require(t, http.StatusOK)
	time.Sleep(settleTime)
	require.Equal(t, auction.Wei(300), n.header(t, tokyo, parent).Value())
	send(forgetful.url(), 1, low).requireRefusal(t, auction.StaleSequence)
	send(n.Relays()[usEast].URL, 3, low).requireRefusal(t, auction.NoCancellations)
	time.Sleep(settleTime)
	require.Equal(t, auction.Wei(300), n.header(t, euWest, parent).Value())

	tops, _, err := websocket.Dial(t.Context(), gateway.url()+"/relay/v1/builder/top_bid", nil) //nolint:bodyclose // The socket owns it.
	require.NoError(t, err)
	n.builders(t, usEast, "block %s", firstBuilder.Public())
	require.Eventually(t, func() bool {
		header, err := ethtest.ParseHeader(n.call(t, euWest, headerPath(parent), sszType, nil).body, true)
		return err == nil && header.Value() == auction.Wei(250)
	}, longPatience, 50*time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), longPatience)
	defer cancel()
	for err == nil {
		_, _, err = tops.Read(ctx)
	}
	require.NoError(t, ctx.Err(), "the blocked builder's gateway hears no top bids, and must not seem to")
}

func TestARefusedLowerBidEndsTheHigher(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=12s", "chain.stake_eth=0.00001")
	gateway := n.gatewayTo(t, 1, usEast)
	parent := n.nextAuction().Final()
	send := func(sequence int, wei uint64) answer {
		bid := n.newBid(parent, wei)
		bid.FeeRecipient = ethtest.CoopWallet
		submission := bid.Submit(n.body(parent.Attributes.Slot, 0))
		return n.inAnAuction(t, func(*chain.Parent) answer { return asRbuilder(t, gateway.url(), sequence, "", submission) })
	}
	awaitWinner := func(gwei uint64) {
		for deadline := time.Now().Add(patience); uint64(n.payloadBid(t, tokyo, parent.Attributes).Message.Value) != gwei; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the bid of %d gwei does not win", gwei)
		}
	}
	n.payWallet(t, usWest, parent, 50*gwei).require(t, http.StatusOK)
	send(1, 100*gwei).requireRefusal(t, auction.Stored)
	time.Sleep(settleTime)
	awaitWinner(100)
	send(2, 1).requireRefusal(t, stake.Refused)
	awaitWinner(50)

	send(3, 200*gwei).requireRefusal(t, auction.Stored)
	n.builders(t, usEast, "remove %s", firstBuilder.Public())
	time.Sleep(settleTime) // the gateway logs in again, on its new terms
	awaitWinner(200)
	send(4, 60*gwei).requireRefusal(t, auction.NoCancellations)
	awaitWinner(50)
}
