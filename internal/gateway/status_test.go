package gateway_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
)

func TestAnIdleGatewayKnowsThatItsRelayDoesNotWork(t *testing.T) {
	for _, fault := range []string{"none", "cut off", "frozen"} {
		t.Run(fault, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := startRelay(t, networkIn(eth.Electra))
				r.mux.Route(http.MethodGet, "/eth/v1/builder/status", func(http.ResponseWriter, *http.Request) error {
					if fault == "cut off" {
						return auction.NoMajority
					}
					return nil
				})
				f := startGateway(t, gateway.Config{}, r)
				if fault == "frozen" {
					r.link.freeze(t)
				}
				var status gateway.Status
				require.NoError(t, json.Unmarshal(f.Get(t, "/status", nil).Body, &status))
				require.Equal(t, fault == "none", status.Ready, "%+v", status)
				require.Regexp(t, map[bool]string{true: `link_up\{.*\} 1`, false: `link_up\{.*\} 0`}[fault == "none"], string(f.Get(t, "/metrics", nil).Body))
			})
		})
	}
}
