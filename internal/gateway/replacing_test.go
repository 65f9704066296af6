package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

var sendNumbered = withHeader(webtest.SendSSZ, wholebody.SequenceHeader, "1")

// noteSequence has a relay refuse each bid with its sequence.
func (r *relay) noteSequence() (last *atomic.Uint64) {
	last = new(atomic.Uint64)
	r.judgeWith(func(_ context.Context, offer *ingest.Offer) error {
		last.Store(offer.Sequence)
		return outbid
	})
	return last
}

func TestBidsKeepTheirOrderAcrossGateways(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	last, first, second := r.noteSequence(), startGateway(t, gateway.Config{}, r), startGateway(t, gateway.Config{}, r)
	body := ethtest.NewBody(eth.Electra, 1, 2000, 0)
	low, high := newBid(r.network, 1, body).SSZ(), newBid(r.network, 2, body).SSZ()
	const path = wholebody.Path + "?cancellations=1"
	numbered := func(header string) webtest.Headers {
		return webtest.Headers{"Content-Type": webtest.SSZType, "x-sequence": header}
	}
	sequence := func(f *front, header string, bid []byte) uint64 {
		f.Post(t, path, numbered(header), bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		return last.Load()
	}
	require.EqualValues(t, 1, sequence(first, "1", low))
	require.EqualValues(t, uint64(1_800_000_000_000_000_000), sequence(second, "1800000000000000000", high))
	for _, bad := range []string{"-1", "soon", "18446744073709551615"} {
		first.Post(t, path, numbered(bad), low).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
	}
}

func TestAReplayWithNoSequenceIsNoNewerAtAnotherGateway(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	last, first, second := r.noteSequence(), startGateway(t, gateway.Config{}, r), startGateway(t, gateway.Config{}, r)
	const path = wholebody.Path + "?cancellations=1"
	bid := smallBid(r.network).SSZ()
	first.Post(t, path, sendNumbered, bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
	sent := last.Load()
	for _, f := range []*front{first, second} {
		f.Post(t, path, webtest.SendSSZ, bid).RequireRefusal(t, http.StatusBadRequest, auction.NoCancellations)
	}
	require.Equal(t, sent, last.Load())
}

func TestAReplayedFrameIsNoNewerAtAnotherGateway(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Gloas))
	last, first, second := r.noteSequence(), startGateway(t, gateway.Config{}, r), startGateway(t, gateway.Config{}, r)
	sequence := func(f *front, number uint32, wei uint64) uint64 {
		answer := answerTo(t, f.dialTCP(t, 0).SendNumbered(number, 0, commonBid(r.network, 0, wei).SSZ()))
		require.Equal(t, auction.Outbid, answer.Refusal().Code)
		return last.Load()
	}
	earlier := sequence(first, 7, 2)
	require.Greater(t, sequence(first, 8, 9), earlier)
	require.Equal(t, earlier, sequence(second, 7, 2))
}

func TestALowerBidThatTheGatewayRefusesStillReachesTheRelay(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Gloas))
	var last atomic.Uint64
	r.judgeWith(func(_ context.Context, offer *ingest.Offer) error {
		if offer.Void {
			last.Store(offer.Sequence)
		}
		return auction.Refuse(auction.BadPayload, "no block")
	})
	f := startGateway(t, gateway.Config{}, r)
	tcp, sender := f.dialTCP(t, 0), new(hydrationtest.Sender)
	numbered := func(sequence uint32) webtest.Headers {
		return withHeader(webtest.SendSSZ, wholebody.SequenceHeader, fmt.Sprint(sequence))
	}
	var sequence uint32
	for name, sendFlawed := range map[string]func(uint32, ethtest.Submission){
		"a type that is not offered": func(sequence uint32, bid ethtest.Submission) {
			f.Post(t, wholebody.Path, withHeader(numbered(sequence), wholebody.BidTypeHeader, "native"), bid.SSZ()).RequireRefusal(t, http.StatusBadRequest, eth.WrongBidType)
		},
		"the same over TCP": func(sequence uint32, bid ethtest.Submission) {
			require.Equal(t, eth.WrongBidType, answerTo(t, tcp.SendNumbered(sequence, tcpbids.TrustlessPartial, bid.SSZ())).Refusal().Code)
		},
		"items that the gateway lacks": func(sequence uint32, bid ethtest.Submission) {
			sender.SSZ(eth.Gloas, hydration.V1, bid.Payload)
			body := sender.SSZ(eth.Gloas, hydration.V1, bid.Payload)
			require.Equal(t, http.StatusBadRequest, f.Post(t, wholebody.Path, withHeader(numbered(sequence), wholebody.HydrateHeader, "true"), body).Status)
		},
	} {
		sequence++
		sendFlawed(sequence, commonBid(r.network, 0, 10))
		require.EqualValues(t, sequence, last.Load(), name)
	}
	r.refuseWith(auction.NoMajority)
	f.Post(t, wholebody.Path, withHeader(numbered(9), wholebody.BidTypeHeader, "native"), commonBid(r.network, 0, 1).SSZ()).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
}

func TestALowerBidThatTheGatewayRefusesGoesToAnUpgradedRelay(t *testing.T) {
	for upgraded := range 3 { // the last is neither
		bubble.Test(t, func(t *testing.T) {
			network := networkIn(eth.Gloas)
			relays := []*relay{startRelay(t, network), startRelay(t, network)}
			for i, r := range relays {
				r.link.hidesVoid.Store(i != upgraded)
				r.refuseWith(auction.Refuse(auction.BadPayload, "no block"))
			}
			f := startGateway(t, gateway.Config{}, relays...)
			sendFlawed := func() {
				f.Post(t, wholebody.Path, withHeader(sendNumbered, wholebody.BidTypeHeader, "native"), commonBid(network, 0, 10).SSZ()).RequireRefusal(t, http.StatusBadRequest, eth.WrongBidType)
			}
			sendFlawed()
			for i, r := range relays {
				require.Equal(t, i == upgraded, r.offers.Load() > 0)
			}
			if upgraded < len(relays) { // one that is silent counts as gone
				relays[upgraded].link.freeze(t)
				sendFlawed()
			}
		})
	}
}
