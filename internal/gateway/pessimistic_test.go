package gateway_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestEveryWayInSaysWhetherABidIsPessimistic(t *testing.T) {
	r, f := startFirm(t, gateway.Config{})
	offers := make(chan *ingest.Offer, 1)
	r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error { offers <- offer; return r.save(ctx, offer) })
	bid, sender, tcp := commonBid(r.network, 0, 100), new(hydrationtest.Sender), f.dialTCP(t, 0)
	for wish, flags := range map[bool]tcpbids.Flags{false: 0, true: 1 << 3} {
		headers := withHeader(webtest.SendSSZ, "x-pessimistic", fmt.Sprint(wish))
		for way, send := range map[string]func(){
			"relay":   func() { r.direct.Post(t, wholebody.Path, headers, bid.SSZ()) },
			"gateway": func() { f.Post(t, wholebody.Path, headers, bid.SSZ()) },
			"dehydrated": func() {
				f.Post(t, wholebody.Path, withHeader(headers, "x-hydrate", "true"), sender.SSZ(bid.Fork, hydration.V1, bid.Payload))
			},
			"TCP": func() { answerTo(t, tcp.Send(flags, bid.SSZ())) },
		} {
			send()
			receive(t, r.saved)
			require.Equal(t, wish, receive(t, offers).Pessimistic, way)
		}
	}
}
