package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAnUnreadBidIsToldItsRootAtARelayAndThroughAGateway(t *testing.T) {
	t.Parallel()
	r, root := startRelay(t, networkIn(eth.Electra)), auction.Hash{9}
	r.refuseWith(auction.UnneededOn(root))
	for _, to := range []*webtest.Server{r.direct, startGateway(t, gateway.Config{}, r).Server} {
		require.JSONEq(t, `{"code": 202, "message": "accepted bid below floor, skipped validation", "reason": "not_needed", "beaten_on": "`+root.String()+`"}`,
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

func TestAnEarlierRelaysOutbidOfAnUnreadBidIsNotFinal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.refuseWith(&auction.Refusal{Code: auction.Outbid, Detail: auction.UnneededOn(auction.Hash{9}).Detail})
		f, bid := startGateway(t, gateway.Config{}, r), smallBid(r.network)
		require.Contains(t, string(f.bid(t, bid).Body), auction.NotNeeded)
		require.Equal(t, auction.NotNeeded, answerTo(t, f.dialTCP(t, 0).Send(0, bid.SSZ())).Refusal().Code)
	})
}
