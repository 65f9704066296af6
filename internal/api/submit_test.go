package api_test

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

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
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

func (c rawClient) begin(t testing.TB, sent headers, length int) {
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

func (c rawClient) reply(t testing.TB) reply {
	t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return replyIn(t, response)
}

type encoding struct {
	headers headers
	body    []byte
}

func encodingsOf(t testing.TB, ssz, json []byte) map[string]encoding {
	t.Helper()
	return map[string]encoding{
		"ssz":       {sendSSZ, ssz},
		"ssz gzip":  {sendGzipSSZ, gzipped(t, ssz)},
		"json":      {headers{"Content-Type": "application/json; charset=utf-8"}, json},
		"json gzip": {headers{"Content-Type": jsonType, "Content-Encoding": "gzip"}, gzipped(t, json)},
	}
}

func TestEveryEncodingGivesTheSameBid(t *testing.T) {
	bid := submission(0, 100, largeBody())
	encodings := encodingsOf(t, bid.SSZ(), bid.JSON())
	var members map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(bid.JSON(), &members))
	sorted, err := json.Marshal(members)
	require.NoError(t, err)
	encodings["json with the message behind the payload"] = encoding{nil, sorted}

	backend, saved := saving()
	relay := serve(t, backend, api.Limits{})
	for name, e := range encodings {
		t.Run(name, func(t *testing.T) {
			got := relay.post(t, blocksPath+"?cancellations=0", e.headers, e.body)
			require.Equal(t, http.StatusOK, got.status, "%s", got.body)
			require.Empty(t, got.body)
			require.Equal(t, taken{bid.Trace, "127.0.0.1 " + bid.Trace.Builder.String(), bid.Payload}, <-saved)
		})
	}
}

func TestBeatenBidIsAnsweredFromItsFirstBytes(t *testing.T) {
	const firstBytes = 70 << 10 // One deflate block, which is inflated whole.
	bid := submission(0, 100, largeBody())
	relay := serve(t, refusing(outbid), api.Limits{})
	client := dialRaw(t, relay)
	for _, e := range encodingsOf(t, bid.SSZ(), bid.JSON()) {
		client.begin(t, e.headers, len(e.body))
		client.send(t, e.body[:firstBytes])
		client.reply(t).requireRefusal(t, http.StatusAccepted, auction.Outbid)
		client.send(t, e.body[firstBytes:])
	}
	require.EqualValues(t, 1, relay.connections.Load())
}

func TestDiscardingSparesTheNextRequest(t *testing.T) {
	beaten, winner := submission(0, 99, largeBody()), submission(0, 100, largeBody())
	saved := make(chan payload.Payload, 1)
	backend := &fakeBackend{bid: func(ctx context.Context, offer api.Offer) error {
		if offer.Trace == beaten.Trace {
			return outbid
		}
		pieces, err := offer.Fetch(ctx)
		saved <- pieces
		return err
	}}
	for name, relay := range map[string]*relay{
		"plain": serve(t, backend, api.Limits{}),
		"TLS":   serveWith(t, backend, api.Limits{}, (*httptest.Server).StartTLS),
	} {
		for _, chunked := range []bool{false, true} {
			var wire bytes.Buffer
			for _, bid := range []ethtest.Submission{beaten, beaten, winner} {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, blocksPath, bytes.NewReader(bid.SSZ()))
				request.Header.Set("Content-Type", sszType)
				if chunked {
					request.TransferEncoding = []string{"chunked"}
				}
				require.NoError(t, request.Write(&wire))
			}
			client := dialRaw(t, relay)
			client.send(t, wire.Bytes())
			for _, status := range []int{202, 202, 200} {
				require.Equal(t, status, client.reply(t).status, name)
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
			got := serve(t, refusing(refusal), api.Limits{}).post(t, blocksPath, sendSSZ, body)
			require.Equal(t, test.message, got.requireRefusal(t, test.status, test.code))
		})
	}
}

func TestInternalErrorsAreNotShown(t *testing.T) {
	relay := serve(t, refusing(errors.New("open /var/lib/secret")), api.Limits{})
	got := relay.post(t, blocksPath, sendSSZ, smallBid(0, 100).SSZ())
	require.Equal(t, "internal error", got.requireRefusal(t, 503, auction.Unavailable))
}

func TestBadSubmissions(t *testing.T) {
	bid := smallBid(0, 100)
	ssz, packed := bid.SSZ(), gzipped(t, bid.SSZ())
	bomb := gzipped(t, append(bid.SSZ(), make([]byte, payload.MaxBytes)...))
	backend, saved := saving()
	relay := serve(t, backend, api.Limits{})
	for name, test := range map[string]struct {
		query   string
		headers headers
		body    []byte
		status  int
		reason  auction.Code
	}{
		"cancellations":       {"?cancellations=1", sendSSZ, ssz, 400, "cancellations_disabled"},
		"unknown type":        {"", headers{"Content-Type": "text/plain"}, ssz, 415, "unsupported_media_type"},
		"unknown encoding":    {"", headers{"Content-Type": sszType, "Content-Encoding": "br"}, ssz, 415, "unsupported_media_type"},
		"another fork":        {"", headers{"Content-Type": sszType, "Eth-Consensus-Version": "fulu"}, ssz, 400, auction.UnknownFork},
		"empty":               {"", sendSSZ, nil, 400, auction.Malformed},
		"cut in the trace":    {"", sendSSZ, ssz[:200], 400, auction.Malformed},
		"cut in the payload":  {"", sendSSZ, ssz[:2000], 400, auction.Malformed},
		"cut json":            {"", sendJSON, bid.JSON()[:5000], 400, auction.Malformed},
		"ssz sent as json":    {"", sendJSON, ssz, 400, auction.Malformed},
		"not gzip":            {"", sendGzipSSZ, ssz, 400, auction.Malformed},
		"cut gzip":            {"", sendGzipSSZ, packed[:len(packed)-4], 400, auction.Malformed},
		"large once inflated": {"", sendGzipSSZ, bomb, 413, auction.TooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			relay.post(t, blocksPath+test.query, test.headers, test.body).requireRefusal(t, test.status, test.reason)
			require.Empty(t, saved)
		})
	}
}

func TestOversizedBidIsRefusedUnread(t *testing.T) {
	client := dialRaw(t, serve(t, &fakeBackend{}, api.Limits{}))
	client.begin(t, sendSSZ, payload.MaxBytes+1)
	client.reply(t).requireRefusal(t, 413, auction.TooLarge)
}

func TestStalledBodyEndsWithItsTurn(t *testing.T) {
	body := smallBid(0, 100).SSZ()
	backend := &fakeBackend{bid: func(ctx context.Context, offer api.Offer) error {
		turn, end := context.WithCancel(ctx)
		go end()
		_, err := offer.Fetch(turn)
		return err
	}}
	client := dialRaw(t, serve(t, backend, api.Limits{}))
	client.begin(t, sendSSZ, len(body))
	client.send(t, body[:1000])
	client.reply(t).requireRefusal(t, 408, auction.UploadTimedOut)
}

func TestBodyMemoryIsBoundedAndGivenBack(t *testing.T) {
	backend, saved := saving()
	relay := serve(t, backend, api.Limits{BodyMemory: 64 << 10})
	relay.post(t, blocksPath, sendSSZ, submission(0, 100, largeBody()).SSZ()).requireRefusal(t, 429, auction.Overloaded)
	small := smallBid(0, 100).SSZ()
	for range 10 {
		require.Equal(t, http.StatusOK, relay.post(t, blocksPath, sendSSZ, small).status)
		<-saved
	}
}

func TestUnknownRoutesGetJSONErrors(t *testing.T) {
	relay := serve(t, &fakeBackend{}, api.Limits{})
	relay.get(t, "/eth/v9/nothing", nil).requireRefusal(t, 404, "no_such_endpoint")
	relay.get(t, blocksPath, nil).requireRefusal(t, 405, "wrong_method")
}
