package serve_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAHeaderIsHeldUntilOneMomentWithinTheCallersTime(t *testing.T) {
	const refused = -1
	// Times are milliseconds after the slot's start.
	for name, c := range map[string]struct {
		delay, timeout            string
		sent, arrives, asOf, held int
	}{
		"no delay":                 {"", "950", 0, 10, 0, 0},
		"a garbled delay":          {"-5", "950", 0, 10, 0, 0},
		"a near relay":             {"800", "950", 0, 10, 600, 590},
		"a far relay":              {"800", "950", 0, 90, 600, 510},
		"a relay reached too late": {"800", "950", 0, 650, 600, 0},
		"a proposer that is late":  {"800", "950", 700, 710, 700, 0},
		"a short timeout":          {"800", "500", 100, 110, 400, 290},
		"no time to spare":         {"800", "150", 0, 10, 0, 0},
		"no stated timeout":        {"2000", "", 0, 10, 750, 740},
		"a clock that is ahead":    {"2000", "950", 200, 10, 950, 940},
		"a clock too far ahead":    {"2000", "950", 900, 10, refused, 0},
		"that clock with no delay": {"", "950", 900, 10, 900, 840},
		"and with less time":       {"", "800", 900, 10, refused, 0},
		"and with no stated time":  {"", "", 1200, 10, 1200, 1140},
		"a clock just ahead":       {"2000", "950", 40, 0, 790, 790},
		"a relay that is behind":   {"2000", "950", 70, 0, 820, 820},
		"past the last call":       {"9000", "9000", 1000, 1010, 1800, 790},
		"a slot far ahead":         {"800", "999999", -60000, -60000, -57200, 2800},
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
				path := fmt.Sprintf("/eth/v1/builder/header/%d/%s/%s?headerDelay=%s", attributes.Slot, attributes.ParentHash, attributes.Proposer, c.delay)
				request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
				request.Header.Set("Date-Milliseconds", fmt.Sprint(at(c.sent).UnixMilli()))
				request.Header.Set("X-Timeout-Ms", c.timeout)
				mux.ServeHTTP(reply, request)
				if c.asOf == refused {
					require.Equal(t, http.StatusServiceUnavailable, reply.Code)
					require.Contains(t, reply.Body.String(), "check your clock")
				} else {
					require.Equal(t, http.StatusNoContent, reply.Code)
				}
				require.WithinDuration(t, at(c.arrives+c.held), time.Now(), 0)
			})
		})
	}
}
