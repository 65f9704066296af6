package ingest_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestEveryEncodingGivesTheSameBid(t *testing.T) {
	bid := submission(0, 100, largeBody())
	encodings := webtest.EncodingsOf(t, bid.SSZ(), bid.JSON())
	var members map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(bid.JSON(), &members))
	sorted, err := json.Marshal(members)
	require.NoError(t, err)
	encodings["json with the message behind the payload"] = webtest.Encoding{Body: sorted}

	backend, saved := saving()
	relay := serve(t, backend, ingest.Limits{})
	for name, e := range encodings {
		t.Run(name, func(t *testing.T) {
			got := relay.Post(t, blocksPath+"?cancellations=0", e.Headers, e.Body)
			require.Equal(t, http.StatusOK, got.Status, "%s", got.Body)
			require.Empty(t, got.Body)
			require.Equal(t, taken{bid.Trace, bid.Payload, "127.0.0.1", false}, <-saved)
		})
	}
}

func TestBeatenBidIsAnsweredFromItsFirstBytes(t *testing.T) {
	const firstBytes = 4 << 10
	bid := submission(0, 100, largeBody())
	relay := serve(t, refusing(outbid), ingest.Limits{})
	for name, e := range webtest.EncodingsOf(t, bid.SSZ(), bid.JSON()) {
		client := relay.Dial(t, 1)
		client.Begin(t, blocksPath, e.Headers, len(e.Body))
		client.Send(t, e.Body[:firstBytes])
		reply := client.Reply(t)
		reply.RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		require.True(t, reply.Closing, "%s: the next bid must not queue behind this one", name)
	}
}

func TestAClientThatSendsAllBeforeReadingGetsItsAnswer(t *testing.T) {
	body := typicalBid().SSZ()
	relay := serve(t, refusing(outbid), ingest.Limits{})
	gone := relay.Dial(t, 2)
	gone.Begin(t, blocksPath, webtest.SendSSZ, len(body))
	go func() { _, _ = gone.Write(body) }()
	gone.Reply(t)

	// Python's urllib sends this header, with which net/http would hang up at once.
	client := relay.Dial(t, 1)
	require.NoError(t, client.Conn.(*net.TCPConn).SetWriteBuffer(32<<10))
	client.Begin(t, blocksPath, webtest.Headers{"Content-Type": webtest.SSZType, "Connection": "close"}, len(body))
	client.Send(t, body)
	client.Reply(t).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
}

func TestClientsThatHaveLeftDoNotCostAnotherItsAnswer(t *testing.T) {
	body := typicalBid().SSZ()
	relay := serve(t, refusing(outbid), ingest.Limits{})
	// Read in turn, what these leave in their kernels would take longer than a refused body may wait.
	for range 300 {
		gone := relay.Dial(t, 1)
		require.NoError(t, gone.Conn.(*net.TCPConn).SetWriteBuffer(200<<10))
		gone.Begin(t, blocksPath, webtest.SendSSZ, len(body))
		gone.Send(t, body[:150<<10])
		gone.Reply(t)
		require.NoError(t, gone.Close())
	}

	client := relay.Dial(t, 1)
	require.NoError(t, client.Conn.(*net.TCPConn).SetWriteBuffer(32<<10))
	client.Begin(t, blocksPath, webtest.SendSSZ, len(body))
	client.Send(t, body)
	client.Reply(t).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
}

func TestDiscardingASmallBodySparesTheNextRequest(t *testing.T) {
	beaten, winner := submission(0, 99, ethtest.NewBody(eth.Electra, 1, 50<<10, 0)), submission(0, 100, largeBody())
	saved := make(chan payload.Payload, 1)
	backend := &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		if offer.Trace == beaten.Trace {
			return outbid
		}
		pieces, err := offer.Fetch(ctx, nil)
		saved <- pieces
		return err
	}}
	for name, relay := range map[string]*relay{
		"plain": serve(t, backend, ingest.Limits{}),
		"TLS":   serveWith(t, backend, ingest.Limits{}, webtest.ServeTLS),
	} {
		client := relay.Dial(t, 1)
		for _, bid := range []ethtest.Submission{beaten, beaten, winner} {
			client.Begin(t, blocksPath, webtest.SendSSZ, len(bid.SSZ()))
			client.Send(t, bid.SSZ())
		}
		for _, status := range []int{202, 202, 200} {
			require.Equal(t, status, client.Reply(t).Status, name)
		}
		require.Equal(t, winner.Payload, <-saved, name)
	}
}

func TestABuilderThatAsksForCancellationsMustConsentToFirmBids(t *testing.T) {
	const path = blocksPath + "?cancellations=1"
	backend, saved := saving()
	backend.consenting = ethtest.Builder(1).Public()
	relay := serve(t, backend, ingest.Limits{})
	with := func(token string) webtest.Headers {
		return webtest.Headers{"Content-Type": webtest.SSZType, "X-Api-Token": token}
	}

	message := relay.Post(t, path, with("some-other-relays-token"), smallBid(0, 100).SSZ()).RequireRefusal(t, 400, "cancellations_disabled")
	require.Contains(t, message, `api_token_header = "firm-bids"`)
	require.Contains(t, message, "firm_bids in your roster entry")
	require.Empty(t, saved)

	require.Equal(t, http.StatusOK, relay.Post(t, path, with("firm-bids"), smallBid(0, 100).SSZ()).Status)
	require.Equal(t, http.StatusOK, relay.Post(t, path, webtest.SendSSZ, smallBid(1, 100).SSZ()).Status)
}

// bidOfSize returns a bid whose submission has exactly that many bytes in SSZ.
func bidOfSize(size int) ethtest.Submission {
	bid := smallBid(0, 100)
	const offsetSize = 4
	bid.Payload = append(bid.Payload, payload.NewPiece(make([]byte, size-len(bid.SSZ())-offsetSize)))
	return bid
}

func TestTheSizeLimitIsTheSameInEveryEncoding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		largest, over := bidOfSize(payload.MaxBytes), bidOfSize(payload.MaxBytes+1)
		require.Len(t, over.SSZ(), payload.MaxBytes+1)
		backend := holding(largest)
		backend.bid = fetching().bid
		relay := serve(t, backend, ingest.Limits{})
		client := relay.dial(t, 0)

		relay.Post(t, blocksPath, webtest.SendJSON, over.JSON()).RequireRefusal(t, 413, auction.TooLarge)
		relay.Post(t, blocksPath, webtest.SendGzipSSZ, webtest.Gzipped(t, over.SSZ())).RequireRefusal(t, 413, auction.TooLarge)
		answer, err := client.SubmitBid(t.Context(), lazy(over))
		require.NoError(t, err)
		require.Equal(t, auction.TooLarge, answer.Code)

		require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendJSON, largest.JSON()).Status)
		require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendSSZ, largest.SSZ()).Status)
		client.requireAnswer(t, builder.Saved, largest)
		for _, stored := range []ethtest.Submission{largest, over} { // An earlier release may have saved the second.
			got, err := serve(t, holding(stored), ingest.Limits{}).dial(t, 0).SavedBid(t.Context(), stored.Trace.Slot, stored.Trace.BlockHash)
			require.NoError(t, err)
			require.True(t, bytes.Equal(stored.SSZ(), got))
		}
	})
}

func TestStalledBodiesKeepNoBidOut(t *testing.T) {
	const size = 2 << 20
	prefix := smallBid(1, 100).SSZ()[:eth.PrefixSize]
	for name, part := range map[string][]byte{"announced": prefix, "all but sent": bidOfSize(size + 1).SSZ()[:size]} {
		for _, addresses := range []int{1, 8} {
			t.Run(fmt.Sprint(name, " from ", addresses), func(t *testing.T) {
				relay := serve(t, fetching(), ingest.Limits{BodyMemory: 8 * size})
				relay.Stall(t, blocksPath, 16, addresses, size, part)
				got := relay.Post(t, blocksPath, webtest.SendSSZ, typicalBid().SSZ())
				require.Equal(t, http.StatusOK, got.Status, "%s", got.Body)
			})
		}
	}
}

func TestRefusalsReadAsBuildersExpect(t *testing.T) {
	const notKnown = "payload attributes not (yet) known"
	body := smallBid(0, 100).SSZ()
	for _, test := range []struct {
		code            auction.Code
		detail, message string
		status          int
	}{
		{auction.Outbid, "beaten", "accepted bid below floor, skipped validation", 202},
		{auction.UnknownParent, "not heard of", notKnown, 400},
		{auction.AbandonedParent, "submission for past slot", notKnown, 400},
		{auction.PastSlot, "slot 7 is over", "submission for past slot", 400},
		{auction.AuctionClosed, "bidding has closed", "bidding has closed", 400},
		{auction.SimulationFailed, "bad nonce", "simulation failed: bad nonce", 400},
		{auction.SimulationFailed, "simulation failed: bad nonce", "simulation failed: bad nonce", 400},
		{auction.Unavailable, "simulation failed: timeout", "simulation error: timeout", 503},
		{auction.Overloaded, "busy", "busy", 429},
		{auction.BadSignature, "invalid signature", "invalid signature", 400},
		{auction.BuilderNotAllowed, "not listed", "not listed", 403},
	} {
		t.Run(string(test.code), func(t *testing.T) {
			refusal := fmt.Errorf("wrapped: %w", &auction.Refusal{Code: test.code, Detail: test.detail})
			got := serve(t, refusing(refusal), ingest.Limits{}).Post(t, blocksPath, webtest.SendSSZ, body)
			require.Equal(t, test.message, got.RequireRefusal(t, test.status, test.code))
		})
	}
}

func TestInternalErrorsAreNotShown(t *testing.T) {
	relay := serve(t, refusing(errors.New("open /var/lib/secret")), ingest.Limits{})
	got := relay.Post(t, blocksPath, webtest.SendSSZ, smallBid(0, 100).SSZ())
	require.Equal(t, "internal error", got.RequireRefusal(t, 503, auction.Unavailable))
}

func TestBadSubmissions(t *testing.T) {
	bid := smallBid(0, 100)
	ssz, packed := bid.SSZ(), webtest.Gzipped(t, bid.SSZ())
	bomb := webtest.Gzipped(t, append(bid.SSZ(), make([]byte, payload.MaxBytes)...))
	backend, saved := saving()
	relay := serve(t, backend, ingest.Limits{})
	for name, test := range map[string]struct {
		query   string
		headers webtest.Headers
		body    []byte
		status  int
		reason  auction.Code
	}{
		"cancellations":       {"?cancellations=1", webtest.SendSSZ, ssz, 400, "cancellations_disabled"},
		"unknown type":        {"", webtest.Headers{"Content-Type": "text/plain"}, ssz, 415, "unsupported_media_type"},
		"unknown encoding":    {"", webtest.Headers{"Content-Type": webtest.SSZType, "Content-Encoding": "br"}, ssz, 415, "unsupported_media_type"},
		"another fork":        {"", webtest.Headers{"Content-Type": webtest.SSZType, "Eth-Consensus-Version": "fulu"}, ssz, 400, auction.UnknownFork},
		"empty":               {"", webtest.SendSSZ, nil, 400, auction.Malformed},
		"cut in the trace":    {"", webtest.SendSSZ, ssz[:200], 400, auction.Malformed},
		"cut in the payload":  {"", webtest.SendSSZ, ssz[:2000], 400, auction.Malformed},
		"cut json":            {"", webtest.SendJSON, bid.JSON()[:5000], 400, auction.Malformed},
		"ssz sent as json":    {"", webtest.SendJSON, ssz, 400, auction.Malformed},
		"not gzip":            {"", webtest.SendGzipSSZ, ssz, 400, auction.Malformed},
		"cut gzip":            {"", webtest.SendGzipSSZ, packed[:len(packed)-4], 400, auction.Malformed},
		"large once inflated": {"", webtest.SendGzipSSZ, bomb, 413, auction.TooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			relay.Post(t, blocksPath+test.query, test.headers, test.body).RequireRefusal(t, test.status, test.reason)
			require.Empty(t, saved)
		})
	}
}

func TestOversizedBidIsRefusedUnread(t *testing.T) {
	client := serve(t, &fakeBackend{}, ingest.Limits{}).Dial(t, 1)
	client.Begin(t, blocksPath, webtest.SendSSZ, payload.MaxBytes+1)
	client.Reply(t).RequireRefusal(t, 413, auction.TooLarge)
}

func TestStalledBodyEndsWithItsGrant(t *testing.T) {
	body := smallBid(0, 100).SSZ()
	backend := &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		grant, end := context.WithCancel(ctx)
		go end()
		_, err := offer.Fetch(grant, nil)
		return err
	}}
	client := serve(t, backend, ingest.Limits{}).Dial(t, 1)
	client.Begin(t, blocksPath, webtest.SendSSZ, len(body))
	client.Send(t, body[:1000])
	client.Reply(t).RequireRefusal(t, 408, auction.UploadTimedOut)
}

func TestBodyMemoryIsBoundedAndGivenBack(t *testing.T) {
	backend, saved := saving()
	relay := serve(t, backend, ingest.Limits{BodyMemory: 64 << 10})
	relay.Post(t, blocksPath, webtest.SendSSZ, submission(0, 100, largeBody()).SSZ()).RequireRefusal(t, 429, auction.Overloaded)
	small := smallBid(0, 100).SSZ()
	for range 10 {
		require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendSSZ, small).Status)
		<-saved
	}
}

func TestUnknownRoutesGetJSONErrors(t *testing.T) {
	relay := serve(t, &fakeBackend{}, ingest.Limits{})
	relay.Get(t, "/eth/v9/nothing", nil).RequireRefusal(t, 404, "no_such_endpoint")
	relay.Get(t, blocksPath, nil).RequireRefusal(t, 405, "wrong_method")
}

func TestPiecesAreHandedOverAsTheyArrive(t *testing.T) {
	bid := submission(0, 100, largeBody())
	arrived := make(chan payload.Piece, len(bid.Payload))
	relay := serve(t, &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		_, err := offer.Fetch(ctx, func(piece payload.Piece) { arrived <- piece })
		return err
	}}, ingest.Limits{})
	requireArrival := func(pieces ...payload.Piece) {
		for _, want := range pieces {
			require.Equal(t, want, <-arrived)
		}
	}
	for _, e := range []webtest.Encoding{{Headers: webtest.SendSSZ, Body: bid.SSZ()}, {Headers: webtest.SendGzipSSZ, Body: webtest.Gzipped(t, bid.SSZ())}} {
		client, half := relay.Dial(t, 1), len(e.Body)/2
		client.Begin(t, blocksPath, e.Headers, len(e.Body))
		client.Send(t, e.Body[:half])
		requireArrival(bid.Payload[1])
		client.Send(t, e.Body[half:])
		requireArrival(bid.Payload[2:]...)
		requireArrival(bid.Payload[0])
		require.Equal(t, http.StatusOK, client.Reply(t).Status)
	}

	client := relay.dial(t, 0)
	client.requireAnswer(t, builder.Saved, bid)
	requireArrival(bid.Payload...)
	client.requireAnswer(t, builder.Saved, bid)
	for _, want := range bid.Payload {
		skipped := <-arrived
		require.True(t, skipped.Data == nil && want.AnswersTo(skipped.Name), "a skipped piece arrives as its name")
	}
	require.Empty(t, arrived)
}
