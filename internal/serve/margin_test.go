package serve_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAProposerNamesTheMarginThatADelayLeaves(t *testing.T) {
	for _, c := range []struct {
		query, data string
		asOf        int
	}{
		{"?headerDelay=450&headerMargin=25", "relay.test", 425},
		{"?headerDelay=450&headerMargin=0", "relay.test", 425},
		{"?headerDelay=450&headerMargin=300", "relay.test", 150},
		{"?headerDelay=450&headerMargin=soon", "relay.test", 250},
		{"?headerDelay=2000&headerMargin=40", "relay.test", 460},
		{"?headerMargin=25", "relay.test", 0},
		{"", "relay.test?headerMargin=60&headerDelay=450", 390},
		{"?headerMargin=30", "relay.test?headerDelay=450", 420},
	} {
		inSlot(t, 0, func(t *testing.T) {
			r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
				require.Equal(t, c.asOf, ms, c)
				return nil, nil
			})
			require.Equal(t, http.StatusNoContent, r.ask(t, c.query, "gloas", authFor(c.data)).Status, c)
			require.WithinDuration(t, intoSlot(c.asOf), time.Now(), 0, c)
		})
	}
	inSlot(t, 0, func(t *testing.T) {
		for _, data := range []string{"relay.test?headerMargin=soon", "relay.test?headerMargin=25&ofac=1", "relay.test?headerMargin=25;x", "relay.test?headerMargin=25&headerMargin=90"} {
			newGloasRelay(noBid).ask(t, "", "gloas", authFor(data)).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth")
		}
	})
}

func TestAProposerNamesTheMarginThatAStreamLeaves(t *testing.T) {
	one, two, three := gloasBid(t, 1), gloasBid(t, 2), gloasBid(t, 3)
	inSlot(t, -1000, func(t *testing.T) {
		r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
			switch {
			case ms > -25:
				return three, nil
			case ms == -25:
				return two, nil
			}
			return one, nil
		})
		request := handshake(gloasSlot, delegatedAuth(), -1000, 1000)
		options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: r}, HTTPHeader: request.Header}
		socket, _, err := websocket.Dial(t.Context(), ethtest.URL+request.URL.Path+"?headerMargin=25", options) //nolint:bodyclose // It is the socket.
		require.NoError(t, err)
		require.Equal(t, []string{"1 at -1000", "2 at -25", "close 1000 at -25"}, readAll(t, socket))
	})
}

func TestAClientThatDatesItsRequestAndThenConnectsHasALaterMoment(t *testing.T) {
	const nimbus = "Nimbus/v26.12.1-0608140-stateofus"
	for name, c := range map[string]struct {
		client, query, timeout string
		sent, arrives, asOf    int
	}{
		"a near relay":            {nimbus, "", "1500", 0, 20, 500},
		"a far relay":             {nimbus, "", "1500", 0, 630, 500},
		"a short timeout":         {nimbus, "", "600", 0, 20, 200},
		"a long timeout":          {nimbus, "", "9000", 0, 20, 500},
		"near the last call":      {nimbus, "", "1500", 1500, 1520, 1800},
		"at the last call":        {nimbus, "", "1500", 1900, 1920, 1900},
		"a longer delay":          {nimbus, "?headerDelay=900", "1500", 0, 20, 700},
		"a shorter delay":         {nimbus, "?headerDelay=600", "1500", 0, 20, 400},
		"another client":          {"Lighthouse/v9.0.0", "", "1500", 0, 20, 0},
		"a sidecar that keeps on": {"mev-boost/v1.11 " + nimbus, "", "950", 0, 20, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				at := func(ms int) time.Time {
					return network.SlotStart(attributes.Slot).Add(time.Duration(ms) * time.Millisecond)
				}
				time.Sleep(time.Until(at(c.arrives)))
				mux := webtest.NewMux()
				serve.New(mux, &fakeBackend{header: func(_ auction.Key, _ auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
					require.WithinDuration(t, at(c.asOf), asOf, 0)
					return nil, nil
				}})
				path := fmt.Sprintf("/eth/v1/builder/header/%d/%s/%s%s", attributes.Slot, attributes.ParentHash, attributes.Proposer, c.query)
				request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
				request.Header = http.Header{"Date-Milliseconds": {fmt.Sprint(at(c.sent).UnixMilli())}, "X-Timeout-Ms": {c.timeout}, "User-Agent": {c.client}}
				mux.ServeHTTP(reply, request)
				require.Equal(t, http.StatusNoContent, reply.Code)
				require.WithinDuration(t, at(max(c.arrives, c.asOf)), time.Now(), 0)
			})
		})
	}
}
