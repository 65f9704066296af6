package gateway_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
)

func TestAFullGatewayStillUploadsTheBidsThatItHolds(t *testing.T) {
	for _, flags := range []tcpbids.Flags{0, tcpbids.DehydratedV1} {
		bubble.Test(t, func(t *testing.T) {
			r, f := startFirm(t, gateway.Config{BodyMemory: 256 << 10})
			full, uploaded := make(chan struct{}), make(chan error, 64)
			r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
				<-full
				_, err := fetch(ctx, offer)
				uploaded <- err
				<-ctx.Done() // so that it keeps its room
				return outbid
			})
			sender, tcp := new(hydrationtest.Sender), f.dialTCP(t, 0)
			var last func(context.Context) (tcpbids.Answer, error)
			for wei := range uint64(17) {
				bid := commonBid(r.network, 0, 1+wei)
				body := bid.SSZ()
				if flags != 0 {
					body = sender.SSZ(eth.Gloas, hydration.V1, bid.Payload)
				}
				last = tcp.Send(flags, body)
			}
			require.Equal(t, auction.Overloaded, answerTo(t, last).Refusal().Code)
			close(full)
			for range 8 {
				require.NoError(t, receive(t, uploaded))
			}
		})
	}
}
