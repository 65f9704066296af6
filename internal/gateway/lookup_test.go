package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
)

func TestDutiesComeFromARelayThatAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const path = "/relay/v1/builder/validators"
		f, first, second := startPair(t, gateway.Config{})
		thaw := first.link.freeze(t)
		reply := f.Get(t, path, nil)
		require.Equal(t, http.StatusOK, reply.Status)
		require.Equal(t, second.direct.Get(t, path, nil).Body, reply.Body)

		thaw()
		first.link.kill()
		second.link.kill()
		f.Get(t, path, nil).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
	})
}

func TestARelaysRateLimitIsPassedOn(t *testing.T) {
	const path = "/relay/v1/data/limited"
	f, first, second := startPair(t, gateway.Config{})
	for _, r := range []*relay{first, second} {
		r.mux.Route(http.MethodGet, path, func(http.ResponseWriter, *http.Request) error { return auction.Refuse(auction.Overloaded, "too many") })
	}
	f.Get(t, path, nil).RequireRefusal(t, http.StatusTooManyRequests, auction.Overloaded)
}

func TestTheDataAPIsLongestPageIsPassedOn(t *testing.T) {
	const path, rows, rowBytes = "/relay/v1/data/long", 20_000, 800
	r := startRelay(t, networkIn(eth.Electra))
	r.mux.Route(http.MethodGet, path, func(w http.ResponseWriter, _ *http.Request) error {
		_, _ = w.Write(make([]byte, rows*rowBytes))
		return nil
	})
	reply := startGateway(t, gateway.Config{}, r).Get(t, path, nil)
	require.Equal(t, http.StatusOK, reply.Status)
	require.Equal(t, rows*rowBytes, len(reply.Body)) //nolint:testifylint // Len would print the body
}
