package gateway_test

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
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

func TestACountFromZeroKeepsItsOrderAcrossGateways(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		last, first := r.noteSequence(), startGateway(t, gateway.Config{}, r)
		first.replace(t, r.network, 0).RequireRefusal(t, http.StatusBadRequest, auction.NoCancellations)
		require.Equal(t, auction.NoCancellations, answerTo(t, first.dialTCP(t, 0).SendNumbered(0, 0, commonBid(r.network, 0, 1).SSZ())).Refusal().Code)
		require.Zero(t, r.offers.Load())
		for i, f := range []*front{first, first, startGateway(t, gateway.Config{}, r)} {
			f.replace(t, r.network, uint64(i+1)).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
			require.EqualValues(t, i+1, last.Load())
		}
	})
}

func TestASequenceAloneAsksForReplacement(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		last, f, bid := r.noteSequence(), startGateway(t, gateway.Config{}, r), commonBid(r.network, 0, 1).SSZ()
		for query, want := range map[string]uint64{"": 1, "?cancellations=0": 0} {
			f.Post(t, wholebody.Path+query, sendNumbered, bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
			require.Equal(t, want, last.Load(), query)
		}
		r.direct.Post(t, wholebody.Path, sendNumbered, bid).RequireRefusal(t, http.StatusBadRequest, auction.NoCancellations)
	})
}

func TestAForgedReplacementNeverReachesTheAuction(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f := startGateway(t, gateway.Config{}, r)
		client, err := builder.Dialer{DialContext: bubble.Dial}.Dial(t.Context(), r.direct.URL, ethtest.Builder(0))
		require.NoError(t, err)
		defer client.Close()
		send := func(bid ethtest.Submission, want auction.Code) {
			require.Contains(t, string(f.Post(t, wholebody.Path, sendNumbered, bid.SSZ()).Body), want)
			require.Contains(t, string(f.Post(t, wholebody.Path, withHeader(webtest.SendJSON, wholebody.SequenceHeader, "2"), bid.JSON()).Body), want)
			unsigned := bid.Trace
			unsigned.Signature = eth.Signature{}
			answer, err := client.SubmitBid(t.Context(), builder.Bid{Trace: unsigned.Encoded().Trace, Sequence: 3, Pieces: func() ([]builder.Piece, error) { return bid.Payload, nil }})
			require.NoError(t, err)
			require.Equal(t, want, answer.Code)
		}
		elsewhere := networkIn(eth.Electra)
		elsewhere.GenesisVersion[0]++
		send(smallBid(elsewhere), auction.BadSignature)
		require.Zero(t, r.offers.Load())
		send(smallBid(r.network), auction.Stored)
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

func TestNoBidIsMadeFirmOnConsentThatHasJustBeenWithdrawn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.firm.Store(true)
		f := startGateway(t, gateway.Config{}, r)
		r.firm.Store(false)
		f.replace(t, r.network, 1).RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable)
		require.Empty(t, r.saved)
		require.Contains(t, string(f.replace(t, r.network, 1).Body), auction.Stored)
	})
}

func TestNoBidGetsTheRefusalOfAnEarlierLogin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.revoked.Store(&trust.Revoked{Number: 1})
		f := launchGateway(t, gateway.Config{}, r)
		f.bid(t, smallBid(r.network)).RequireRefusal(t, http.StatusForbidden, auction.BuilderNotAllowed)
		r.revoked.Store(nil)
		f.requireSaved(t, smallBid(r.network), r)
	})
}

func TestABidThatARelayRefusesForAHeaderHasAVerdict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		for header, code := range map[string]auction.Code{wholebody.BidTypeHeader: eth.WrongBidType, wholebody.HydrateHeader: auction.Malformed} {
			r.direct.Post(t, wholebody.Path, withHeader(webtest.SendSSZ, header, "native"), commonBid(r.network, 0, 1).SSZ()).RequireRefusal(t, http.StatusBadRequest, code)
		}
		require.EqualValues(t, 2, r.turnedAway.Load())
	})
}

// sendBurst sends replacements at once, numbered in order, and returns their answers.
func sendBurst(t *testing.T, r *relay, bids ...builder.Bid) []auction.Code {
	t.Helper()
	client, err := builder.Dialer{DialContext: bubble.Dial}.Dial(t.Context(), r.direct.URL, ethtest.Builder(0))
	require.NoError(t, err)
	defer client.Close()
	var answered sync.WaitGroup
	codes := make([]auction.Code, len(bids))
	for i, bid := range bids {
		answered.Add(1)
		bid.Sequence = uint64(i + 1)
		require.NoError(t, client.Send(bid, func(answer builder.Answer, _ error) {
			codes[i] = answer.Code
			answered.Done()
		}))
		time.Sleep(time.Millisecond)
	}
	answered.Wait()
	return codes
}

func TestAForgedReplacementIsHeldBackThoughTheNextIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, elsewhere := startRelay(t, networkIn(eth.Electra)), networkIn(eth.Electra)
		elsewhere.GenesisVersion[0]++
		r.refuseWith(auction.Refuse(auction.WrongProposer, "another's"))
		signed, forged := builder.Bid{Trace: smallBid(r.network).Trace.Encoded().Trace}, builder.Bid{Trace: smallBid(elsewhere).Trace.Encoded().Trace}
		require.Equal(t, []auction.Code{auction.BadSignature, auction.BadSignature, auction.WrongProposer}, sendBurst(t, r, forged, forged, signed))
		require.EqualValues(t, 1, r.offers.Load())
		require.EqualValues(t, 2, r.turnedAway.Load(), "each has a verdict")
	})
}

func TestARefusedReplacementHidesNoLowering(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.judgeWith(func(_ context.Context, offer *ingest.Offer) error {
			if offer.Trace.Value == auction.Wei(999) {
				return auction.Refuse(auction.BuilderNotAllowed, "over the cap")
			}
			return outbid
		})
		var bids []builder.Bid
		for _, wei := range []uint64{300, 301, 10, 999} {
			bids = append(bids, builder.Bid{Trace: newBid(r.network, wei, ethtest.NewBody(eth.Electra, 1, 2000, 0)).Trace.Encoded().Trace})
		}
		require.Equal(t, []auction.Code{auction.Outbid, auction.Outbid, auction.Outbid, auction.BuilderNotAllowed}, sendBurst(t, r, bids...))
		raise, low, refused := bids[1], bids[2], bids[3]
		require.Equal(t, []auction.Code{auction.Outbid, auction.StaleSequence, auction.Outbid, auction.Outbid, auction.Outbid, auction.BuilderNotAllowed, auction.BuilderNotAllowed},
			sendBurst(t, r, bids[0], low, raise, raise, raise, raise, refused, refused)[1:], "the lowest and the latest few have a turn")
		bids[2].Trace = newBid(r.network, 2000, ethtest.NewBody(eth.Electra, 1, 2000, 0)).Trace.Encoded().Trace
		require.Equal(t, auction.StaleSequence, sendBurst(t, r, bids[1:]...)[1], "the refused bid lowers it")
	})
}

func TestOnlyTheLatestUnsignedReplacementIsFetched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		bid := smallBid(r.network)
		bid.Trace.Signature = eth.Signature{}
		unsigned := builder.Bid{Trace: bid.Trace.Encoded().Trace, Pieces: func() ([]builder.Piece, error) {
			time.Sleep(50 * time.Millisecond)
			return bid.Payload, nil
		}}
		require.Equal(t, []auction.Code{auction.Stored, auction.Replaced, auction.Replaced, auction.Stored}, sendBurst(t, r, unsigned, unsigned, unsigned, unsigned))
	})
}
