package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestEveryEncodingOfEveryForkArrivesWhole(t *testing.T) {
	for fork := range eth.Forks() {
		t.Run(fork.String(), func(t *testing.T) {
			t.Parallel()
			r := startRelay(t, networkIn(fork))
			f, bid := startGateway(t, gateway.Config{}, r), newBid(r.network, 1e9, ethtest.NewBody(fork, 1, 50_000, 1))
			for name, e := range webtest.EncodingsOf(t, bid.SSZ(), bid.JSON()) {
				reply := f.Post(t, wholebody.Path, e.Headers, e.Body)
				require.Equal(t, http.StatusOK, reply.Status, "%s: %s", name, reply.Body)
				require.Empty(t, reply.Body, "rbuilder takes no other body for success")
				require.Equal(t, bid.SSZ(), eth.JoinSSZ(fork, receive(t, r.saved)), name)
			}
			require.Equal(t, "4", f.metric(t, `bid_seconds_count{outcome="saved"}`))
		})
	}
}

func TestABeatenBidIsAnsweredFromItsFirstBytesAndKeepsItsConnection(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	r.refuseWith(outbid)
	bid := smallBid(r.network)
	for _, private := range []bool{false, true} {
		f := startGateway(t, gateway.Config{PrivateBlobs: private}, r)
		conn, before := f.Dial(t, 1), r.link.sent.Load()
		for name, e := range webtest.EncodingsOf(t, bid.SSZ(), bid.JSON()) {
			conn.Begin(t, wholebody.Path, e.Headers, len(e.Body))
			conn.Send(t, e.Body[:8<<10])
			reply := conn.Reply(t)
			require.Equal(t, "accepted bid below floor, skipped validation", reply.RequireRefusal(t, http.StatusAccepted, auction.Outbid), name)
			require.False(t, reply.Closing)
			conn.Send(t, e.Body[8<<10:])
		}
		require.Less(t, r.link.sent.Load()-before, int64(4<<10))
	}
}

func TestOnlyNewPiecesLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f, body := startGateway(t, gateway.Config{PrivateBlobs: true}, r), ethtest.NewBody(eth.Electra, 1, 200_000, 2)
		f.requireSaved(t, newBid(r.network, 100, body), r)
		before := r.link.sent.Load()
		f.requireSaved(t, newBid(r.network, 101, body), r)
		require.Less(t, r.link.sent.Load()-before, before/20)
		require.Empty(t, r.blobs)
	})
}

func TestABeatenBidsBlobsGoAheadOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.refuseWith(outbid)
		f, body := startGateway(t, gateway.Config{}, r), ethtest.NewBody(eth.Electra, 1, 2000, 2)
		f.bid(t, newBid(r.network, 100, body)).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		require.ElementsMatch(t, []payload.Piece{body.Blobs[0].Piece, body.Blobs[1].Piece}, []payload.Piece{receive(t, r.blobs), receive(t, r.blobs)})

		r.judgeWith(r.save)
		f.requireSaved(t, newBid(r.network, 101, body), r)
		require.Equal(t, "2", f.metric(t, fmt.Sprintf(`blobs_ahead_total{relay="http://%s"}`, r.link.Addr())))
	})
}

func TestAFirstBidSkipsTheBlobsThatItsRelayHasFromOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		other, err := builder.Dialer{DialContext: bubble.Dial}.Dial(t.Context(), r.direct.URL, ethtest.Builder(1))
		require.NoError(t, err)
		defer other.Close()
		body := ethtest.NewBody(eth.Electra, 1, 2000, 1)
		require.NoError(t, other.SendBlob(slot, body.Blobs[0].Piece, func(builder.Answer, error) {}))
		receive(t, r.blobs)

		for _, private := range []bool{false, true} {
			login := gateway.Login{Key: ethtest.Builder(0)}
			if private {
				login.Key = ethtest.Builder(2)
			}
			f := startGateway(t, gateway.Config{PrivateBlobs: private, Logins: []gateway.Login{login}}, r)
			bid, before := ethtest.NewBid(r.network, ethtest.Attributes(r.network, slot, auction.Hash{}, 0), login.Key, auction.Wei(1)), r.link.sent.Load()
			f.requireSaved(t, bid.Submit(body), r)
			require.Less(t, r.link.sent.Load()-before, int64(len(body.Blobs[0].Piece.Data)))
		}
	})
}

func TestAWantedBidsBlobsCrossOnceAndAreSharedOnlyAfterItsAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			err := r.save(ctx, offer)
			assert.Empty(t, r.blobs)
			return err
		})
		f, body := startGateway(t, gateway.Config{}, r), ethtest.NewBody(eth.Electra, 1, 2000, 3)
		f.requireSaved(t, newBid(r.network, 100, body), r)
		for range body.Blobs {
			receive(t, r.blobs)
		}
		require.Less(t, r.link.sent.Load(), int64(4*eth.Electra.BlobPieceSize()))
	})
}

func TestRefusalsAreTheRelaysOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f, bid := startGateway(t, gateway.Config{}, r), smallBid(r.network)
		ssz, json := bid.SSZ(), bid.JSON()
		same := func(name string, headers webtest.Headers, body []byte) {
			t.Helper()
			want, got := r.direct.Post(t, wholebody.Path, headers, body), f.Post(t, wholebody.Path, headers, body)
			require.NotEqual(t, http.StatusOK, want.Status, name)
			require.Equal(t, want.Status, got.Status, name)
			require.JSONEq(t, string(want.Body), string(got.Body), name)
		}
		forged := slices.Clone(ssz)
		forged[204]++
		same("empty", webtest.SendSSZ, nil)
		same("cut short", webtest.SendSSZ, ssz[:len(ssz)/2])
		same("JSON cut short", webtest.SendJSON, json[:len(json)/2])
		same("not JSON", webtest.SendJSON, ssz)
		same("not gzip", webtest.SendGzipSSZ, ssz)
		same("forged", webtest.SendSSZ, forged)
		same("too large", webtest.SendSSZ, make([]byte, payload.MaxBytes+1))
		same("a bomb", webtest.SendGzipSSZ, webtest.Gzipped(t, slices.Concat(ssz, bytes.Repeat([]byte{0}, payload.MaxBytes))))
		same("unknown type", webtest.Headers{"Content-Type": "text/plain"}, ssz)
		same("wrong fork", webtest.Headers{"Content-Type": webtest.SSZType, "Eth-Consensus-Version": "fulu"}, ssz)
		for _, code := range []auction.Code{auction.PastSlot, auction.UnknownParent, auction.SimulationFailed, auction.Overloaded, auction.Unavailable} {
			r.refuseWith(auction.Refuse(code, "the simulation failed to start"))
			same(string(code), webtest.SendSSZ, ssz)
		}

		r.judgeWith(r.save)
		f.requireSaved(t, bid, r)
		require.Equal(t, http.StatusForbidden, f.Post(t, wholebody.Path, webtest.Headers{"Origin": "https://page.example"}, json[:4096]).Status)
		other := ethtest.NewBid(r.network, ethtest.Attributes(r.network, slot, auction.Hash{}, 0), ethtest.Builder(1), auction.Wei(1))
		f.bid(t, other.Submit(ethtest.NewBody(eth.Electra, 1, 2000, 0))).RequireRefusal(t, http.StatusForbidden, auction.BuilderNotAllowed)
	})
}

func TestConsentToFirmBidsComesFromTheKeyFileTheHeaderOrTheListing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		sequence, bid := r.noteSequence(), smallBid(r.network).SSZ()
		isFirm := func(f *front, token string) bool {
			headers := webtest.Headers{"Content-Type": webtest.SSZType, "X-Api-Token": token}
			return f.Post(t, wholebody.Path+"?cancellations=1", headers, bid).Status == http.StatusAccepted && sequence.Load() == 0
		}
		consenting := authorized()
		consenting.FirmBids = true
		require.True(t, isFirm(startGateway(t, gateway.Config{Logins: []gateway.Login{consenting}}, r), ""))

		f := startGateway(t, gateway.Config{}, r)
		require.False(t, isFirm(f, ""))
		require.True(t, isFirm(f, "firm-bids"))
		r.firm.Store(true)
		require.Eventually(t, func() bool { return isFirm(f, "") }, soon, 10*poll)
	})
}

func TestAForkThatIsScheduledLaterIsFollowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		f, fulu := startGateway(t, gateway.Config{}, r), networkIn(eth.Fulu)
		r.network.Revise(fulu.Current())
		bid := newBid(fulu, 100, ethtest.NewBody(eth.Fulu, 1, 2000, 1))
		require.Eventually(t, func() bool { return f.bid(t, bid).Status == http.StatusOK }, soon, 10*poll)
	})
}

func TestASenderThatStallsHoldsUpNoOtherBidForLong(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	f, bid := startGateway(t, gateway.Config{}, r), smallBid(r.network)
	conn := f.Dial(t, 1)
	conn.Begin(t, wholebody.Path, webtest.SendSSZ, len(bid.SSZ()))
	conn.Send(t, bid.SSZ()[:8<<10])
	reply := conn.Reply(t)
	reply.RequireRefusal(t, http.StatusRequestTimeout, auction.UploadTimedOut)
	require.True(t, reply.Closing)
	f.requireSaved(t, bid, r)
}

func TestBodiesThatAwaitTheirAnswersAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, release := startRelay(t, networkIn(eth.Electra)), make(chan struct{})
		fetched := make(chan error)
		r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
			_, err := fetch(ctx, offer)
			fetched <- err
			<-release
			return err
		})
		f := startGateway(t, gateway.Config{PrivateBlobs: true, BodyMemory: 1 << 20}, r)
		bid, replies := smallBid(r.network), make(chan webtest.Reply, 6)
		for range cap(replies) {
			go func() { replies <- f.bid(t, bid) }()
			_ = receive(t, fetched)
		}
		evicted := receive(t, replies)
		evicted.RequireRefusal(t, http.StatusServiceUnavailable, auction.Unavailable) // the relay has it, and will save it
		require.Contains(t, string(evicted.Body), "bytes of bids in the gateway")
		close(release)
		saved := 0
		for range cap(replies) - 1 {
			if receive(t, replies).Status == http.StatusOK {
				saved++
			}
		}
		require.InDelta(t, 4.5, saved, 0.5)
	})
}
