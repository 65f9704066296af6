package gateway_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// problemsWhileStoring sends a replaceable bid every 60 ms to a relay that takes some time to store each.
func problemsWhileStoring(t *testing.T, takes time.Duration, status error) (problems string) {
	t.Helper()
	r := startRelay(t, networkIn(eth.Gloas))
	r.mux.Route(http.MethodGet, "/eth/v1/builder/status", func(http.ResponseWriter, *http.Request) error { return status })
	r.judgeWith(func(context.Context, *ingest.Offer) error {
		time.Sleep(takes)
		return nil
	})
	f := startGateway(t, gateway.Config{PrivateBlobs: true}, r)
	tcp, bid := f.dialTCP(t, 0), commonBid(r.network, 0, 1).SSZ()
	for sequence := uint32(1); sequence <= 20 && problems == ""; sequence++ {
		tcp.SendNumbered(sequence, 0, bid)
		time.Sleep(60 * time.Millisecond)
		problems = f.problems()
	}
	time.Sleep(takes)
	require.Positive(t, r.offers.Load())
	return problems
}

func TestARelayThatStoresBidsHasNotStalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { require.Empty(t, problemsWhileStoring(t, 150*time.Millisecond, nil)) })
}

func TestARelayThatKeepsBeatenBidsWaitingHasNotStalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { require.Empty(t, problemsWhileStoring(t, time.Second, nil)) })
}

func TestARelayThatKeepsBidsWaitingOutOfServiceHasStalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		require.Contains(t, problemsWhileStoring(t, time.Second, auction.NoMajority), "late")
	})
}

// rbuilder takes a 202 for success if it has no message, and has these words. As a message they would be false.
func TestRbuilderTakesNoReplacementForAnError(t *testing.T) {
	const belowFloor = "accepted bid below floor, skipped validation"
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.refuseWith(nil)
		f := startGateway(t, gateway.Config{}, r)
		stored := f.replace(t, r.network, 1)
		require.Equal(t, http.StatusAccepted, stored.Status)
		require.NotContains(t, string(stored.Body), `"message"`)
		require.Contains(t, string(stored.Body), belowFloor)
		require.Contains(t, string(stored.Body), `"reason":"stored"`)
		for _, code := range []auction.Code{auction.Replaced, auction.NotNeeded} {
			r.refuseWith(auction.Refuse(code, "not stored"))
			reply := f.replace(t, r.network, 2)
			require.Equal(t, http.StatusAccepted, reply.Status)
			require.JSONEq(t, `{"code": 202, "reason": "`+string(code)+`",
				"note": "not stored. Only for rbuilder, which needs these words to count no error: `+belowFloor+`"}`, string(reply.Body))
		}
	})
}

func TestARelayIsNotBlamedForABodyThatCannotBeRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f := startGateway(t, gateway.Config{}, r)
		f.Post(t, wholebody.Path, webtest.SendSSZ, smallBid(r.network).SSZ()[:2000]).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
		require.Positive(t, r.offers.Load())
		require.Empty(t, f.problems())
	})
}
