package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func cutOffRelay(t *testing.T, network *eth.Network) *relay {
	t.Helper()
	r := startRelay(t, network)
	r.tops.CutOff.Store(true)
	r.refuseWith(auction.NoMajority)
	r.mux.Route(http.MethodGet, "/eth/v1/builder/status", func(http.ResponseWriter, *http.Request) error { return r.Ready() })
	return r
}

func TestARelayThatIsCutOffDoesNotDecideConsentToFirmBids(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const path = wholebody.Path + "?cancellations=1"
		network := networkIn(eth.Electra)
		bid := smallBid(network).SSZ()
		for _, consents := range []bool{true, false} {
			stale, current := cutOffRelay(t, network), startRelay(t, network)
			stale.firm.Store(!consents)
			current.firm.Store(consents)
			sequence := current.noteSequence()
			f := startGateway(t, gateway.Config{}, stale, current)
			require.Eventually(t, func() bool { return f.Post(t, path, sendNumbered, bid).Status == http.StatusAccepted }, soon, 10*poll)
			require.Equal(t, consents, sequence.Load() == 0)
		}

		stale := cutOffRelay(t, network)
		startGateway(t, gateway.Config{}, stale).Post(t, path, webtest.SendSSZ, bid).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		stale.direct.Post(t, path, webtest.SendSSZ, bid).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
	})
}

func TestARelayThatIsCutOffRefusesNoKeyFileForGood(t *testing.T) {
	t.Parallel()
	r, login := cutOffRelay(t, networkIn(eth.Electra)), authorized()
	r.unlisted.Store(true)
	_, err := builder.Dialer{Authorization: login.Authorization}.Dial(t.Context(), r.direct.URL, login.Key)
	var refused *builder.RefusedError
	require.ErrorAs(t, err, &refused)
	require.Equal(t, auction.Unavailable, refused.Code)
}
