package ingest_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// rawClient sends requests in parts over one connection.
type rawClient struct {
	net.Conn
	replies *bufio.Reader
}

func dialRaw(t testing.TB, r *relay) rawClient {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", r.Listener.Addr().String())
	require.NoError(t, err)
	if r.TLS != nil {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The server is the test's own.
	}
	t.Cleanup(func() { _ = conn.Close() })
	return rawClient{conn, bufio.NewReader(conn)}
}

func (c rawClient) begin(t testing.TB, sent webtest.Headers, length int) {
	t.Helper()
	head := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n", blocksPath, length)
	for name, value := range sent {
		head = fmt.Appendf(head, "%s: %s\r\n", name, value)
	}
	c.send(t, append(head, "\r\n"...))
}

func (c rawClient) send(t testing.TB, data []byte) {
	t.Helper()
	_, err := c.Write(data)
	require.NoError(t, err)
}

func (c rawClient) reply(t testing.TB) webtest.Reply {
	t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return webtest.ReplyIn(t, response)
}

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
			require.Equal(t, taken{bid.Trace, "127.0.0.1 " + bid.Trace.Builder.String(), bid.Payload}, <-saved)
		})
	}
}

func TestBeatenBidIsAnsweredFromItsFirstBytes(t *testing.T) {
	const firstBytes = 70 << 10 // One deflate block, which is inflated whole.
	bid := submission(0, 100, largeBody())
	relay := serve(t, refusing(outbid), ingest.Limits{})
	client := dialRaw(t, relay)
	for _, e := range webtest.EncodingsOf(t, bid.SSZ(), bid.JSON()) {
		client.begin(t, e.Headers, len(e.Body))
		client.send(t, e.Body[:firstBytes])
		client.reply(t).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		client.send(t, e.Body[firstBytes:])
	}
	require.EqualValues(t, 1, relay.Connections.Load())
}

func TestDiscardingSparesTheNextRequest(t *testing.T) {
	beaten, winner := submission(0, 99, largeBody()), submission(0, 100, largeBody())
	saved := make(chan payload.Payload, 1)
	backend := &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		if offer.Trace == beaten.Trace {
			return outbid
		}
		pieces, err := offer.Fetch(ctx)
		saved <- pieces
		return err
	}}
	for name, relay := range map[string]*relay{
		"plain": serve(t, backend, ingest.Limits{}),
		"TLS":   serveWith(t, backend, ingest.Limits{}, (*httptest.Server).StartTLS),
	} {
		for _, chunked := range []bool{false, true} {
			var wire bytes.Buffer
			for _, bid := range []ethtest.Submission{beaten, beaten, winner} {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, blocksPath, bytes.NewReader(bid.SSZ()))
				request.Header.Set("Content-Type", webtest.SSZType)
				if chunked {
					request.TransferEncoding = []string{"chunked"}
				}
				require.NoError(t, request.Write(&wire))
			}
			client := dialRaw(t, relay)
			client.send(t, wire.Bytes())
			for _, status := range []int{202, 202, 200} {
				require.Equal(t, status, client.reply(t).Status, name)
			}
			require.Equal(t, winner.Payload, <-saved, name)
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
	client := dialRaw(t, serve(t, &fakeBackend{}, ingest.Limits{}))
	client.begin(t, webtest.SendSSZ, payload.MaxBytes+1)
	client.reply(t).RequireRefusal(t, 413, auction.TooLarge)
}

func TestStalledBodyEndsWithItsTurn(t *testing.T) {
	body := smallBid(0, 100).SSZ()
	backend := &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		turn, end := context.WithCancel(ctx)
		go end()
		_, err := offer.Fetch(turn)
		return err
	}}
	client := dialRaw(t, serve(t, backend, ingest.Limits{}))
	client.begin(t, webtest.SendSSZ, len(body))
	client.send(t, body[:1000])
	client.reply(t).RequireRefusal(t, 408, auction.UploadTimedOut)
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
