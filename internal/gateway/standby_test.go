package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAllButTheBestPlacedRelayStandBy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := networkIn(eth.Electra)
		var (
			relays   []*relay
			standbys []chan bool
		)
		for _, lead := range []int{140, 110, 0, 160} { // the third is of an earlier release
			r, standby := startRelay(t, network), make(chan bool, 1)
			r.api.SetLead(time.Duration(lead) * time.Millisecond)
			r.judgeWith(func(_ context.Context, offer *ingest.Offer) error { standby <- offer.Standby; return outbid })
			relays, standbys = append(relays, r), append(standbys, standby)
		}
		f := startGateway(t, gateway.Config{SendTo: 4}, relays...)
		bid := func(want ...bool) {
			t.Helper()
			f.Post(t, wholebody.Path, webtest.SendSSZ, smallBid(network).SSZ())
			for i := range want {
				require.Equal(t, want[i], receive(t, standbys[i]), "relay %d", i)
			}
			time.Sleep(time.Second)
		}
		bid(false, false, false, false)
		bid(true, false, false, true)

		relays[1].link.kill()
		time.Sleep(time.Second)
		standbys = []chan bool{standbys[0], standbys[2], standbys[3]}
		bid(false, false, true)
	})
}
