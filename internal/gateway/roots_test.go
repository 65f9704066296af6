package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestABidIsOutbidOnlyOnARootThatItsRelayKnows(t *testing.T) {
	t.Parallel()
	network := networkIn(eth.Electra)
	attributes := ethtest.Attributes(network, slot, ethtest.Hash("parent", 1), 0)
	for root, want := range map[auction.Hash]auction.Code{attributes.ParentRoot: auction.Outbid, {9}: auction.UnknownParent} {
		r := startRelay(t, network)
		r.api.Opened(attributes.Opening().Key, root)
		r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			_, _ = fetch(ctx, offer) // so that the gateway is sure to have the body by now
			return outbid
		})
		require.Contains(t, string(startGateway(t, gateway.Config{}, r).bid(t, smallBid(network)).Body), want)
	}
}

func TestOutbidNamesItsRootAtARelayAndThroughAGateway(t *testing.T) {
	t.Parallel()
	r, root := startRelay(t, networkIn(eth.Electra)), auction.Hash{9}
	r.refuseWith(auction.OutbidOn(root))
	for _, to := range []*webtest.Server{r.direct, startGateway(t, gateway.Config{}, r).Server} {
		require.JSONEq(t, `{"code": 202, "message": "accepted bid below floor, skipped validation", "reason": "outbid", "beaten_on": "`+root.String()+`"}`,
			string(to.Post(t, wholebody.Path, webtest.SendSSZ, smallBid(r.network).SSZ()).Body))
	}
}

func TestTopBidsFallForANewAuctionOnTheSameParentHash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{})
		requireTop := f.watchTop(t)
		first.setTop(t, 100)
		requireTop(100)
		second.rival = auction.Hash{1}
		second.setTop(t, 5)
		requireTop(5)
		first.setTop(t, 200)
		second.setTop(t, 7)
		requireTop(7)
	})
}

func TestNoBidOfABurstOverTCPIsOutbidOnAnotherRoot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		bid := smallBid(r.network)
		r.api.Opened(bid.Trace.Key(), auction.Hash{9})
		r.judgeWith(func(context.Context, *ingest.Offer) error {
			time.Sleep(50 * time.Millisecond)
			return outbid
		})
		tcp := startGateway(t, gateway.Config{}, r).dialTCP(t, 0)
		var sent []func(context.Context) (tcpbids.Answer, error)
		for range 50 {
			sent = append(sent, tcp.Send(0, bid.SSZ()))
		}
		for _, await := range sent {
			require.Equal(t, auction.UnknownParent, answerTo(t, await).Refusal().Code)
		}
	})
}
