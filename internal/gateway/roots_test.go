package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/validation"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAnUnreadBidIsToldItsRootAtARelayAndThroughAGateway(t *testing.T) {
	t.Parallel()
	r, root := startRelay(t, networkIn(eth.Electra)), auction.Hash{9}
	r.refuseWith(auction.UnneededOn(root))
	for _, to := range []*webtest.Server{r.direct, startGateway(t, gateway.Config{}, r).Server} {
		require.JSONEq(t, `{"code": 202, "message": "payload attributes not (yet) known", "reason": "not_needed", "beaten_on": "`+root.String()+`",
			"note": "not read, and outbid only if it is built on `+root.String()+`"}`,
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

// The burst is more than a relay reads at once. Each bid that it leaves unread is sent again, as the manual says.
func TestNoBidOfABurstOverTCPIsOutbidOnAnotherRoot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, other := startRelay(t, networkIn(eth.Electra)), auction.Hash{9}
		r.firm.Store(true)
		roots := validation.NewRoots(&validation.Pipeline{Network: r.network, Announced: func(auction.Key) []*eth.Attributes { return nil }})
		r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			time.Sleep(50 * time.Millisecond)
			settled := make(chan error, 1)
			beaten := &ingest.Offer{Trace: offer.Trace, Fetch: offer.Fetch, Answer: func(err error) { settled <- err }}
			roots.Settle(ctx, validation.Job{Offer: beaten, Arrived: time.Now()}, auction.UnneededOn(other), func() { settled <- nil })
			return <-settled
		})
		tcp, bid := startGateway(t, gateway.Config{}, r).dialTCP(t, 0), smallBid(r.network).SSZ()
		bursts := 0
		for unread := 50; unread > 0; time.Sleep(time.Second) {
			bursts++
			require.LessOrEqual(t, bursts, 5)
			var sent []func(context.Context) (tcpbids.Answer, error)
			for range unread {
				sent = append(sent, tcp.Send(0, bid))
			}
			for _, await := range sent {
				if answer := answerTo(t, await); answer.Refusal().Code == auction.UnknownParent {
					unread--
				} else {
					require.Equal(t, "not read, and outbid only if it is built on "+other.String()+" [not_needed]", answer.Text)
					require.Equal(t, auction.UnneededOn(other), answer.Refusal())
				}
			}
		}
		require.Greater(t, bursts, 1)
	})
}
