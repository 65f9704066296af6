package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
)

// problemsWhileStoring sends a replaceable bid every 60 ms to a relay that takes some time to store each.
func problemsWhileStoring(t *testing.T, takes time.Duration) (problems string) {
	t.Helper()
	r := startRelay(t, networkIn(eth.Gloas))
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
	bubble.Test(t, func(t *testing.T) { require.Empty(t, problemsWhileStoring(t, 150*time.Millisecond)) })
}

func TestARelayThatKeepsBeatenBidsWaitingHasNotStalled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var err error
		if problems := problemsWhileStoring(t, time.Second); problems != "" {
			err = errors.New(problems)
		}
		knownbug.Expect(t, "L4", err)
	})
}

func TestAStoredBidGetsNoMessageThatRbuilderTakesForAnError(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.refuseWith(nil)
		var err error
		if body := startGateway(t, gateway.Config{}, r).replace(t, r.network, 1).Body; strings.Contains(string(body), `"message"`) {
			err = fmt.Errorf("the answer is %s", body)
		}
		knownbug.Expect(t, "L11", err)
	})
}
