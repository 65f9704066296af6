package api_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	sszType    = "application/octet-stream"
	jsonType   = "application/json"
	blocksPath = "/relay/v1/builder/blocks"
)

var (
	network    = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes = ethtest.Attributes(network, 7, ethtest.Hash("parent", 1), 0)
	outbid     = auction.Refuse(auction.Outbid, "a better bid is stored")
)

// fakeBackend has a function for each call that a test cares about.
type fakeBackend struct {
	notReady      error
	refusal       error // of every bid
	blocked       auction.PublicKey
	duties        []api.Duty
	registrations map[auction.PublicKey]eth.Registration

	bid      func(context.Context, api.Offer) error
	savedBid func(auction.Slot, auction.Hash, auction.PublicKey) (payload.Payload, error)
	header   func(auction.Key, auction.PublicKey, time.Time) (*eth.SignedBuilderBid, error)
	unblind  func(context.Context, *eth.BlindedBlock, bool) (payload.Payload, error)
	register func([]eth.Registration) error

	publishTop func(*auction.Bid)
}

func (*fakeBackend) Network() *eth.Network                      { return network }
func (*fakeBackend) PublicKey() auction.PublicKey               { return ethtest.Relay().Public() }
func (b *fakeBackend) Ready() error                             { return b.notReady }
func (b *fakeBackend) AllowsBuilder(key auction.PublicKey) bool { return key != b.blocked }
func (b *fakeBackend) Duties() []api.Duty                       { return b.duties }

func (b *fakeBackend) Bid(ctx context.Context, offers ...*api.Offer) {
	for _, offer := range offers {
		if b.refusal != nil {
			offer.Answer(b.refusal)
		} else {
			go func() { offer.Answer(b.bid(ctx, *offer)) }()
		}
	}
}

func (b *fakeBackend) SavedBid(_ context.Context, slot auction.Slot, hash auction.Hash, builder auction.PublicKey) (payload.Payload, error) {
	return b.savedBid(slot, hash, builder)
}

func (b *fakeBackend) WatchTop(changed func(*auction.Bid)) func() {
	b.publishTop = changed
	return func() {}
}

func (b *fakeBackend) Header(_ context.Context, key auction.Key, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
	return b.header(key, proposer, asOf)
}

func (b *fakeBackend) Unblind(ctx context.Context, block *eth.BlindedBlock, reveal bool, _ time.Duration, _ api.Throttle) (payload.Payload, error) {
	return b.unblind(ctx, block, reveal)
}

func (b *fakeBackend) Register(_ context.Context, batch []eth.Registration) error {
	return b.register(batch)
}

func (b *fakeBackend) Registration(key auction.PublicKey) (eth.Registration, bool) {
	registration, ok := b.registrations[key]
	return registration, ok
}

// taken is a bid that a fake backend has fetched.
type taken struct {
	trace  eth.SignedTrace
	source string
	pieces payload.Payload
}

func take(ctx context.Context, offer api.Offer) (bid taken, err error) {
	bid = taken{trace: offer.Trace, source: offer.Source}
	if offer.LateSignature != nil {
		if bid.trace.Signature, err = offer.LateSignature(ctx); err != nil {
			return bid, err
		}
	}
	bid.pieces, err = offer.Fetch(ctx)
	return bid, err
}

// saving returns a backend that fetches and saves every bid.
func saving() (*fakeBackend, <-chan taken) {
	saved := make(chan taken, 16)
	return &fakeBackend{bid: func(ctx context.Context, offer api.Offer) error {
		bid, err := take(ctx, offer)
		if err == nil {
			saved <- bid
		}
		return err
	}}, saved
}

// fetching returns a backend that fetches every bid and keeps none.
func fetching() *fakeBackend {
	return &fakeBackend{bid: func(ctx context.Context, offer api.Offer) error {
		_, err := take(ctx, offer)
		return err
	}}
}

// unmetered lets a benchmark or a fuzzer upload for one slot without end.
var unmetered = api.Limits{BytesPerSlot: math.MaxInt64}

// refusing returns a backend that refuses every bid unread.
func refusing(err error) *fakeBackend { return &fakeBackend{refusal: err} }

// relay is an API on a loopback port.
type relay struct {
	*httptest.Server
	api         *api.API
	connections atomic.Int64
}

func serve(t testing.TB, backend *fakeBackend, limits api.Limits) *relay {
	t.Helper()
	return serveWith(t, backend, limits, (*httptest.Server).Start)
}

func serveWith(t testing.TB, backend *fakeBackend, limits api.Limits, start func(*httptest.Server)) *relay {
	t.Helper()
	handler := api.New(backend, api.Options{Logger: slog.New(slog.DiscardHandler), Limits: limits})
	r := &relay{Server: httptest.NewUnstartedServer(nil), api: handler}
	r.Listener = api.LimitConnections(r.Listener, api.DefaultMaxConnections)
	r.Config = api.NewServer(handler)
	r.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			r.connections.Add(1)
		}
	}
	start(r.Server)
	t.Cleanup(r.Close)
	t.Cleanup(handler.Close)
	return r
}

type headers map[string]string

var (
	sendSSZ     = headers{"Content-Type": sszType}
	sendJSON    = headers{"Content-Type": jsonType}
	sendGzipSSZ = headers{"Content-Type": sszType, "Content-Encoding": "gzip"}
)

type reply struct {
	status int
	header http.Header
	body   []byte
}

func (r *relay) get(t testing.TB, path string, sent headers) reply {
	t.Helper()
	return r.call(t, http.MethodGet, path, sent, nil)
}

func (r *relay) post(t testing.TB, path string, sent headers, body []byte) reply {
	t.Helper()
	return r.call(t, http.MethodPost, path, sent, body)
}

func (r *relay) call(t testing.TB, method, path string, sent headers, body []byte) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, r.URL+path, bytes.NewReader(body))
	require.NoError(t, err)
	for name, value := range sent {
		request.Header.Set(name, value)
	}
	response, err := r.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return replyIn(t, response)
}

func replyIn(t testing.TB, response *http.Response) reply {
	t.Helper()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return reply{response.StatusCode, response.Header, body}
}

// requireRefusal checks the form of an error reply, and returns its message.
func (r reply) requireRefusal(t testing.TB, status int, reason auction.Code) string {
	t.Helper()
	var refusal struct {
		Code    int
		Message string
		Reason  auction.Code
	}
	require.Equal(t, status, r.status, "%s", r.body)
	require.Equal(t, jsonType, r.header.Get("Content-Type"))
	require.NoError(t, json.Unmarshal(r.body, &refusal))
	require.Equal(t, status, refusal.Code)
	require.Equal(t, reason, refusal.Reason, refusal.Message)
	require.NotEmpty(t, refusal.Message)
	return refusal.Message
}

func submission(builder int, value uint64, body ethtest.Body) ethtest.Submission {
	return ethtest.NewBid(network, attributes, ethtest.Builder(builder), auction.Wei(value)).Submit(body)
}

func smallBid(builder int, value uint64) ethtest.Submission {
	return submission(builder, value, ethtest.NewBody(eth.Electra, 1, 8<<10, 0))
}

// largeBody is well past what net/http would discard by itself.
func largeBody() ethtest.Body { return ethtest.NewBody(eth.Electra, 2, 400<<10, 1) }

var validator = sync.OnceValue(func() *eth.Validator { return eth.NewValidator(network) })

func validated(t testing.TB, s ethtest.Submission) *auction.Bid {
	t.Helper()
	bid, err := validator().Validate(s.Trace, s.Payload, attributes, ethtest.Registration(network, 0, network.GenesisTime))
	require.NoError(t, err)
	return bid
}

func gzipped(t testing.TB, data []byte) []byte {
	t.Helper()
	var packed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return packed.Bytes()
}
