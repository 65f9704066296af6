package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func (f *front) replace(t *testing.T, network *eth.Network, sequence uint64) webtest.Reply {
	t.Helper()
	headers := withHeader(webtest.SendSSZ, wholebody.SequenceHeader, strconv.FormatUint(sequence, 10))
	return f.Post(t, wholebody.Path+"?cancellations=1", headers, commonBid(network, 0, 1).SSZ())
}

func TestASequenceReachesTheRelayAsOnAStream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		last, f := r.noteSequence(), startGateway(t, gateway.Config{}, r)
		f.replace(t, r.network, 7)
		require.EqualValues(t, 7, last.Load())
		answerTo(t, f.dialTCP(t, 0).SendNumbered(9, 0, commonBid(r.network, 0, 1).SSZ()))
		require.EqualValues(t, 9, last.Load())
	})
}

func TestACountFromZeroKeepsItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		last, f := r.noteSequence(), startGateway(t, gateway.Config{}, r)
		for _, step := range [][2]uint64{{0, 1}, {1, 2}, {0, 1}, {3, 3}, {1, 2}, {4, 4}} {
			f.replace(t, r.network, step[0])
			require.Equal(t, step[1], last.Load())
		}
		f.replace(t, r.network, 2).RequireRefusal(t, http.StatusBadRequest, auction.StaleSequence)
	})
}

func TestACountFromZeroKeepsItsOrderAcrossGateways(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		last := r.noteSequence()
		startGateway(t, gateway.Config{}, r).replace(t, r.network, 0).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		earlier := last.Load()
		startGateway(t, gateway.Config{}, r).replace(t, r.network, 1).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		var err error
		if later := last.Load(); later <= earlier {
			err = fmt.Errorf("sequences 0 and 1 reached the relay as %d and %d", earlier, later)
		}
		knownbug.Expect(t, "L1", err)
	})
}

func TestAReplacementElsewhereDoesNotMeanThatAStoredBidCannotWin(t *testing.T) {
	for _, code := range []auction.Code{auction.StaleSequence, auction.Replaced} {
		bubble.Run(t, string(code), func(t *testing.T) {
			network := networkIn(eth.Gloas)
			first, second, dead := startRelay(t, network), startRelay(t, network), make(chan struct{})
			f := startGateway(t, gateway.Config{PrivateBlobs: true}, first, second)
			first.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
				defer close(dead)
				defer first.link.kill()
				return first.save(ctx, offer)
			})
			second.judgeWith(func(context.Context, *ingest.Offer) error {
				<-dead
				return auction.Refuse(code, "a later bid is here")
			})
			f.replace(t, network, 5).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		})
	}
}

func TestAReplacementWaitsOutAShortReset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.refuseWith(outbid)
		f := startGateway(t, gateway.Config{}, r)
		tcp, bid := f.dialTCP(t, 0), commonBid(r.network, 0, 1).SSZ()
		answerTo(t, tcp.SendNumbered(1, 0, bid))
		r.unsure.Store(1)
		r.link.dropConnections()
		require.Eventually(t, func() bool { return f.problems() != "" }, soon, poll)
		require.Equal(t, auction.Outbid, answerTo(t, tcp.SendNumbered(2, 0, bid)).Refusal().Code)
		f.replace(t, r.network, 3).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
	})
}

func TestAReplacementWaitsForNoLookUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.refuseWith(outbid)
		r.mux.Route(http.MethodGet, "/eth/v1/builder/status", func(_ http.ResponseWriter, request *http.Request) error {
			<-request.Context().Done()
			return auction.NoMajority
		})
		f := startGateway(t, gateway.Config{}, r)
		sent := time.Now()
		f.replace(t, r.network, 1).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		require.Less(t, time.Since(sent), 100*time.Millisecond)
	})
}
