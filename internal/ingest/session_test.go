package ingest_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// meteredClient counts the bytes that it sends.
type meteredClient struct {
	*builder.Client
	sent atomic.Int64
}

type meteredConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (r *relay) dial(t testing.TB, builderIndex int) *meteredClient {
	t.Helper()
	client := new(meteredClient)
	dialer := builder.Dialer{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := bubble.Dial(ctx, network, address)
		return meteredConn{conn, &client.sent}, err
	}}
	var err error
	client.Client, err = dialer.Dial(t.Context(), r.URL, ethtest.Builder(builderIndex))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// requireAnswer submits a bid, and returns how many bytes that took.
func (c *meteredClient) requireAnswer(t *testing.T, want auction.Code, bid ethtest.Submission) int {
	t.Helper()
	c.sent.Store(0)
	answer, err := c.Submit(t.Context(), bid.SSZ())
	require.NoError(t, err)
	require.Equal(t, want, answer.Code, answer.Detail)
	return int(c.sent.Load())
}

func lazy(bid ethtest.Submission) builder.Bid {
	return builder.Bid{
		Trace:  builder.SignedTrace(bid.Trace.Append(nil)),
		Pieces: func() ([]builder.Piece, error) { return bid.Payload, nil },
	}
}

// rawStream speaks the wire format directly, to say what the client never would.
type rawStream struct {
	*stream.Conn
	challenge stream.Challenge
}

func (r *relay) openSocket(t *testing.T, path string) *websocket.Conn {
	t.Helper()
	socket, _, err := websocket.Dial(t.Context(), r.URL+path, &websocket.DialOptions{HTTPClient: r.Client()}) //nolint:bodyclose // The library closes it.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func (r *relay) openRaw(t *testing.T) rawStream {
	t.Helper()
	raw := rawStream{Conn: stream.NewConn(r.openSocket(t, stream.Path))}
	var err error
	raw.challenge, err = stream.ParseChallenge(raw.expect(t, stream.KindChallenge))
	require.NoError(t, err)
	return raw
}

// offerRaw authenticates as a bid's builder, offers it as bid 1, and waits to be asked.
func (r *relay) offerRaw(t *testing.T, builderIndex int, bid ethtest.Submission) rawStream {
	t.Helper()
	raw := r.openRaw(t)
	raw.send(t, raw.challenge.Sign(ethtest.Builder(builderIndex)).Record())
	raw.requireAnswer(t, stream.Welcome)
	raw.send(t, stream.Record{Kind: stream.KindBid, ID: 1, Body: bid.Trace.Append(nil)})
	require.Equal(t, "electra", string(raw.expect(t, stream.KindAsk)))
	return raw
}

func (s rawStream) send(t *testing.T, record stream.Record) {
	t.Helper()
	require.NoError(t, s.Write(t.Context(), record))
}

func (s rawStream) upload(t *testing.T, pieces payload.Payload, skip bool) {
	t.Helper()
	var upload bytes.Buffer
	require.NoError(t, stream.WriteUpload(&upload, pieces, func(auction.Hash) bool { return skip }))
	s.send(t, stream.Record{Kind: stream.KindChunk, ID: 1, Body: upload.Bytes()})
}

func (s rawStream) expect(t *testing.T, kind stream.Kind) []byte {
	t.Helper()
	body, err := s.Expect(t.Context(), kind)
	require.NoError(t, err)
	return body
}

func (s rawStream) requireAnswer(t *testing.T, want auction.Code) {
	t.Helper()
	answer, err := stream.ParseAnswer(s.expect(t, stream.KindAnswer))
	require.NoError(t, err)
	require.Equal(t, want, answer.Code, answer.Detail)
}

func TestStreamSendsOnlyNewPieces(t *testing.T) {
	backend, saved := saving()
	client := serve(t, backend, ingest.Limits{}).dial(t, 0)
	body := largeBody()
	first := submission(0, 100, body)
	require.Greater(t, client.requireAnswer(t, builder.Saved, first), first.Payload.Size())
	require.Equal(t, taken{first.Trace, first.Payload, "127.0.0.1", true}, <-saved)

	body.Transactions[3] = ethtest.Transaction(99, 1000)
	second := submission(0, 101, body)
	require.Less(t, client.requireAnswer(t, builder.Saved, second), second.Payload.Size()/20)
	require.Equal(t, second.Payload, (<-saved).pieces)
}

func TestStreamResendsWhatTheRelayDropped(t *testing.T) {
	backend, saved := saving()
	client := serve(t, backend, ingest.Limits{}).dial(t, 0)
	for value := range uint64(3) {
		backend.UsePieces(func(table *courier.Table) { table.Age(); table.Age() })
		bid := submission(0, 100+value, largeBody())
		require.Greater(t, client.requireAnswer(t, builder.Saved, bid), bid.Payload.Size()-200<<10)
		require.Equal(t, bid.Payload, (<-saved).pieces)
	}
}

func TestBeatenStreamBidSendsOnlyItsTrace(t *testing.T) {
	client := serve(t, refusing(outbid), ingest.Limits{}).dial(t, 0)
	require.Less(t, client.requireAnswer(t, builder.Outbid, smallBid(0, 100)), 400)
}

func TestBuilderMaySkipOnlyItsOwnPieces(t *testing.T) {
	backend, saved := saving()
	relay := serve(t, backend, ingest.Limits{})
	private := smallBid(0, 100)
	relay.dial(t, 0).requireAnswer(t, builder.Saved, private)
	<-saved

	rival := relay.offerRaw(t, 1, smallBid(1, 101))
	rival.upload(t, private.Payload, true)
	missing, err := stream.ParseMissing(rival.expect(t, stream.KindMissing))
	require.NoError(t, err)
	require.Len(t, missing, len(private.Payload))
	rival.upload(t, private.Payload, true)
	rival.requireAnswer(t, auction.BadPayload)

	owner := relay.offerRaw(t, 0, private)
	owner.upload(t, private.Payload, true)
	owner.requireAnswer(t, stream.Saved)
	require.Equal(t, private.Payload, (<-saved).pieces)
}

func TestResentPieceMustMatchItsName(t *testing.T) {
	backend, _ := saving()
	raw := serve(t, backend, ingest.Limits{}).offerRaw(t, 0, smallBid(0, 100))
	raw.upload(t, payload.Payload{payload.NewPiece([]byte("promised"))}, true)
	raw.expect(t, stream.KindMissing)
	raw.upload(t, payload.Payload{payload.NewPiece([]byte("delivered"))}, false)
	raw.requireAnswer(t, auction.BadPayload)
}

func TestSkippingCannotBuildAnOversizedPayload(t *testing.T) {
	backend, saved := saving()
	relay := serve(t, backend, ingest.Limits{})
	bid := submission(0, 100, largeBody())
	relay.dial(t, 0).requireAnswer(t, builder.Saved, bid)
	<-saved
	raw := relay.offerRaw(t, 0, bid)
	raw.upload(t, slices.Repeat(bid.Payload[len(bid.Payload)-1:], 200), true)
	raw.requireAnswer(t, auction.TooLarge)
}

func TestHelloIsGoodForOneChallengeAtOneRelay(t *testing.T) {
	relay, key := serve(t, &fakeBackend{}, ingest.Limits{}), ethtest.Builder(0)
	earlier, replayed := relay.openRaw(t), relay.openRaw(t)
	replayed.send(t, earlier.challenge.Sign(key).Record())
	replayed.requireAnswer(t, auction.BadSignature)

	elsewhere := stream.Challenge{Relay: ethtest.Builder(9).Public(), Nonce: earlier.challenge.Nonce}
	earlier.send(t, elsewhere.Sign(key).Record())
	earlier.requireAnswer(t, auction.BadSignature)

	unknown := relay.openRaw(t)
	unknown.send(t, stream.Record{Kind: stream.KindBid, ID: 1, Body: smallBid(0, 100).Trace.Append(nil)})
	unknown.requireAnswer(t, auction.Malformed)
}

func TestDialChecksBothKeys(t *testing.T) {
	relay := serve(t, &fakeBackend{blocked: ethtest.Builder(1).Public()}, ingest.Limits{})
	pinned := func(key *eth.SecretKey) string {
		return strings.Replace(relay.URL, "//", "//"+key.Public().String()+"@", 1)
	}
	client, err := builder.Dial(t.Context(), pinned(ethtest.Relay()), ethtest.Builder(0))
	require.NoError(t, err)
	require.NoError(t, client.Close())

	_, err = builder.Dial(t.Context(), pinned(ethtest.Builder(9)), ethtest.Builder(0))
	require.ErrorContains(t, err, "the relay's key is "+ethtest.Relay().Public().String())

	_, err = builder.Dial(t.Context(), relay.URL, ethtest.Builder(1))
	var refused *builder.RefusedError
	require.ErrorAs(t, err, &refused)
	require.Equal(t, auction.BuilderNotAllowed, refused.Code)
}

func TestStreamTakesOnlyItsOwnBuildersBids(t *testing.T) {
	serve(t, &fakeBackend{}, ingest.Limits{}).dial(t, 0).requireAnswer(t, auction.BuilderNotAllowed, smallBid(1, 100))
}

func TestStalledUploadDelaysNoOtherBid(t *testing.T) {
	grant, endGrant := context.WithCancel(t.Context())
	defer endGrant()
	stalled := smallBid(0, 100)
	raw := serve(t, &fakeBackend{bid: func(_ context.Context, offer ingest.Offer) error {
		if offer.Trace != stalled.Trace {
			return outbid
		}
		_, err := offer.Fetch(grant, nil)
		return err
	}}, ingest.Limits{}).offerRaw(t, 0, stalled)
	raw.send(t, stream.Record{Kind: stream.KindChunk, ID: 1, Body: []byte{9, 0, 0, 0, 200}})
	raw.send(t, stream.Record{Kind: stream.KindBid, ID: 2, Body: smallBid(0, 99).Trace.Append(nil)})
	raw.requireAnswer(t, auction.Outbid)
	endGrant()
	raw.requireAnswer(t, auction.UploadTimedOut)
}

func TestFailureToProduceAPayloadReachesTheCaller(t *testing.T) {
	backend, _ := saving()
	client := serve(t, backend, ingest.Limits{}).dial(t, 0)
	gone := errors.New("the block is gone")
	bid := lazy(smallBid(0, 100))
	bid.Pieces = func() ([]builder.Piece, error) { return nil, gone }
	_, err := client.SubmitBid(t.Context(), bid)
	require.ErrorIs(t, err, gone)
	client.requireAnswer(t, builder.Saved, smallBid(0, 101))
}

func TestBidsInFlightAreLimitedPerBuilder(t *testing.T) {
	parked := smallBid(0, 100)
	relay := serve(t, &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		if offer.Trace == parked.Trace {
			<-ctx.Done()
		}
		return outbid
	}}, ingest.Limits{BidsInFlightPerSender: 1})
	client, ended := relay.dial(t, 0), make(chan error, 1)
	require.NoError(t, client.Send(lazy(parked), func(_ builder.Answer, err error) { ended <- err }))
	client.requireAnswer(t, builder.Overloaded, smallBid(0, 99))
	other := relay.dial(t, 1)
	other.requireAnswer(t, builder.Outbid, smallBid(1, 98))
	other.requireAnswer(t, builder.Outbid, smallBid(1, 97))

	require.NoError(t, client.Close())
	require.ErrorIs(t, <-ended, builder.ErrClosed)
	<-client.Done()
	require.ErrorIs(t, client.Send(lazy(parked), nil), builder.ErrClosed)

	relay.api.Close()
	<-other.Done()
	require.Error(t, other.Err())
}

func TestEveryBidOfALongMessageReachesTheBackend(t *testing.T) {
	const bids = 200
	offered := make(chan struct{}, bids)
	socket := serve(t, &fakeBackend{bid: func(context.Context, ingest.Offer) error {
		offered <- struct{}{}
		return outbid
	}}, ingest.Limits{}).openSocket(t, stream.Path)
	raw := rawStream{Conn: stream.NewConn(socket)}
	challenge, err := stream.ParseChallenge(raw.expect(t, stream.KindChallenge))
	require.NoError(t, err)
	raw.send(t, challenge.Sign(ethtest.Builder(0)).Record())
	raw.requireAnswer(t, stream.Welcome)

	var message []byte
	trace := smallBid(0, 100).Trace.Append(nil)
	for id := range uint64(bids) {
		message = stream.Record{Kind: stream.KindBid, ID: id + 1, Body: trace}.Append(message)
	}
	// A bid that is read and then dropped would count against its builder for ever.
	message = append(message, "cut short"...)
	require.NoError(t, socket.Write(t.Context(), websocket.MessageBinary, message))
	require.ErrorContains(t, raw.Serve(t.Context(), func(stream.Record) error { return nil }, func() {}), "message ends")
	for range bids {
		<-offered
	}
}

func TestReplayedBidsCannotSpendAStreamsAllowance(t *testing.T) {
	backend, _ := saving()
	relay, bid := serve(t, backend, ingest.Limits{BytesPerSlot: 12 << 10}), smallBid(0, 100)
	require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendSSZ, bid.SSZ()).Status)
	relay.Post(t, blocksPath, webtest.SendSSZ, bid.SSZ()).RequireRefusal(t, 429, auction.Overloaded)

	client := relay.dial(t, 0)
	client.requireAnswer(t, builder.Saved, bid)
	client.requireAnswer(t, builder.Overloaded, submission(0, 101, ethtest.NewBody(eth.Electra, 2, 8<<10, 0)))
	bid.Trace.Slot++
	answer, err := client.SubmitBid(t.Context(), lazy(bid))
	require.NoError(t, err)
	require.Equal(t, builder.Saved, answer.Code)
}

func TestTopBidReachesBothKindsOfWatcher(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{})
	bids := []ethtest.Submission{smallBid(0, 100), smallBid(1, 101), smallBid(2, 102)}
	backend.publishTop(validated(t, bids[0]))
	backend.publishTop(validated(t, bids[1]))

	socket, pushed := relay.openSocket(t, "/relay/v1/builder/top_bid"), make(chan builder.TopBid, len(bids))
	client, err := builder.Dialer{OnTopBid: func(top builder.TopBid) { pushed <- top }}.Dial(t.Context(), relay.URL, ethtest.Builder(0))
	require.NoError(t, err)
	defer client.Close()
	requireTop := func(want eth.SignedTrace) {
		_, frame, err := socket.Read(t.Context())
		require.NoError(t, err)
		top, err := stream.ParseTopBid(frame)
		require.NoError(t, err)
		require.Equal(t, stream.TopBid{
			Time: top.Time, Slot: want.Slot, BlockNumber: attributes.ParentNumber + 1, BlockHash: want.BlockHash,
			Parent: want.Parent, Builder: want.Builder, FeeRecipient: [20]byte(want.Builder[:]), Value: want.Value,
		}, top)
		top.Attributes = attributes.Opening().Key.Attributes
		require.Equal(t, top, <-pushed)
	}
	requireTop(bids[1].Trace)
	backend.publishTop(validated(t, bids[2]))
	requireTop(bids[2].Trace)
}

func TestStrangersCannotSpendListedBuildersShare(t *testing.T) {
	parked := &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		if offer.Trace.Builder != ethtest.Builder(9).Public() {
			<-ctx.Done()
		}
		return outbid
	}}
	parked.unlisted.Store(true)
	relay := serve(t, parked, ingest.Limits{BidsInFlightPerSender: 1})
	first := relay.dial(t, 0)
	require.NoError(t, first.Send(lazy(smallBid(0, 100)), func(builder.Answer, error) {}))
	first.requireAnswer(t, builder.Overloaded, smallBid(0, 101))
	relay.dial(t, 1).requireAnswer(t, builder.Overloaded, smallBid(1, 100))

	parked.unlisted.Store(false)
	relay.dial(t, 9).requireAnswer(t, builder.Outbid, smallBid(9, 100))
}

func TestANewSubscriberTakesTheOldestOnesPlace(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{Subscribers: 1})
	backend.publishTop(validated(t, smallBid(0, 100)))
	subscribe := func() *websocket.Conn {
		socket := relay.openSocket(t, "/relay/v1/builder/top_bid")
		_, _, err := socket.Read(t.Context())
		require.NoError(t, err)
		return socket
	}
	oldest := subscribe()
	subscribe()
	_, _, err := oldest.Read(t.Context())
	require.Error(t, err)
}
