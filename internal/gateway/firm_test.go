package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestBidsAreFirmFromTheTimeThatTheirBuilderNames(t *testing.T) {
	for name, c := range map[string]struct{ atGateway, listed time.Duration }{
		"at its gateway": {atGateway: time.Second}, "in its listing": {listed: time.Second}, "nowhere": {},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := startRelay(t, ethtest.Network(eth.Electra, time.Now().Add(-(slot-1)*12*time.Second), 12*time.Second))
				r.firmBefore.Store(int64(c.listed))
				last, f := r.noteSequence(), startGateway(t, gateway.Config{FirmBefore: c.atGateway}, r)
				isFirm := func(before time.Duration, sequence string) bool {
					time.Sleep(time.Until(r.network.SlotStart(slot).Add(-before)))
					headers := withHeader(webtest.SendSSZ, wholebody.SequenceHeader, sequence)
					f.Post(t, wholebody.Path+"?cancellations=1", headers, smallBid(r.network).SSZ()).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
					return last.Load() == 0
				}
				named := c.atGateway+c.listed > 0
				require.False(t, isFirm(1100*time.Millisecond, "5"))
				require.Equal(t, named, isFirm(time.Second, "6"))
				require.False(t, isFirm(900*time.Millisecond, "4"), "a bid that was replaced does not come back as a firm one")
				require.Equal(t, named, isFirm(-300*time.Millisecond, "7"))
			})
		})
	}
}

func TestNoBidIsFirmByATimeThatItsListingHasLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, ethtest.Network(eth.Electra, time.Now().Add(-slot*12*time.Second), 12*time.Second))
		r.firmBefore.Store(int64(time.Second))
		last, f := r.noteSequence(), startGateway(t, gateway.Config{}, r)
		r.firmBefore.Store(0)
		require.Eventually(t, func() bool {
			return f.Post(t, wholebody.Path+"?cancellations=1", sendNumbered, smallBid(r.network).SSZ()).Status == http.StatusAccepted
		}, soon, 10*poll)
		require.EqualValues(t, 1, r.offers.Load())
		require.EqualValues(t, 1, last.Load())
	})
}
