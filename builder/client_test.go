package builder_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Package api tests the client against the real handlers. These tests need a
// relay that does exactly what they say.

// dialScripted connects over TLS to a relay that welcomes anyone, and then
// passes each record to script.
func dialScripted(t *testing.T, script func(*stream.Conn, stream.Record) error) *builder.Client {
	t.Helper()
	return dialOn(t, "", script)
}

func dialOn(t *testing.T, terms string, script func(*stream.Conn, stream.Record) error) *builder.Client {
	t.Helper()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
		if !assert.NoError(t, err) {
			return
		}
		ctx, conn := t.Context(), stream.NewConn(socket)
		assert.NoError(t, conn.Write(ctx, stream.Challenge{}.Record()))
		_, err = conn.Expect(ctx, stream.KindHello)
		assert.NoError(t, err)
		assert.NoError(t, conn.Queue(stream.Answer{Code: stream.Welcome, Detail: terms}.Record(0)))
		_ = conn.Serve(ctx, func(record stream.Record) error { return script(conn, record) }, func() {})
	}))
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	dialer := builder.Dialer{TLSConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}}
	client, err := dialer.Dial(t.Context(), server.URL, ethtest.Builder(0))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func bidOf(pieces ...builder.Piece) builder.Bid {
	return builder.Bid{Pieces: func() ([]builder.Piece, error) { return pieces, nil }}
}

func TestBidOvertakesAnUpload(t *testing.T) {
	const chunks = 1000 // Far more than the sockets can buffer.
	uploading, resume := make(chan struct{}), make(chan struct{})
	received := 0
	client := dialScripted(t, func(conn *stream.Conn, record stream.Record) error {
		switch {
		case record.Kind == stream.KindChunk:
			if received++; received == 1 {
				close(uploading)
				<-resume
			}
			return nil
		case record.ID == 1:
			return conn.Queue(stream.Record{Kind: stream.KindAsk, ID: 1})
		default:
			assert.Less(t, received, chunks)
			return conn.Queue(stream.Answer{Code: builder.Outbid}.Record(record.ID))
		}
	})
	large := bidOf(builder.Piece{Data: make([]byte, chunks*stream.ChunkBytes)})
	require.NoError(t, client.Send(large, func(builder.Answer, error) {}))
	<-uploading
	answers := make(chan builder.Answer, 1)
	require.NoError(t, client.Send(bidOf(), func(answer builder.Answer, _ error) { answers <- answer }))
	close(resume)
	require.Equal(t, builder.Outbid, (<-answers).Code)
}

func TestAskingForAPieceThatDoesNotExistFailsTheBid(t *testing.T) {
	client := dialScripted(t, func(conn *stream.Conn, record stream.Record) error {
		if record.Kind == stream.KindAbort {
			return conn.Queue(stream.Answer{Code: "bad_payload"}.Record(record.ID))
		}
		return conn.Queue(stream.MissingRecord(record.ID, []int{5}))
	})
	_, err := client.SubmitBid(t.Context(), bidOf())
	require.ErrorContains(t, err, "asked for piece 5")
}

func TestLostConnectionFailsWaitingBids(t *testing.T) {
	client := dialScripted(t, func(*stream.Conn, stream.Record) error { return assert.AnError })
	_, err := client.SubmitBid(t.Context(), bidOf())
	require.ErrorContains(t, err, assert.AnError.Error())
	<-client.Done()
	require.Equal(t, err, client.Err())
}

func TestSubmitStopsWaitingWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := dialScripted(t, func(*stream.Conn, stream.Record) error {
		cancel()
		return nil
	})
	_, err := client.SubmitBid(ctx, bidOf())
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, client.Err())
}

func TestDialExplainsAWrongURL(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, err := builder.Dial(t.Context(), server.URL, ethtest.Builder(0))
	require.ErrorContains(t, err, "404 Not Found")
	_, err = builder.Dial(t.Context(), "relay.invalid", ethtest.Builder(0))
	require.ErrorContains(t, err, "https://")
}

func TestTraceOfReadsASubmission(t *testing.T) {
	network := ethtest.Network(eth.Fulu, time.Unix(0, 0), 12*time.Second)
	attributes := ethtest.Attributes(network, 7, builder.Hash{1}, 0)
	bid := ethtest.NewBid(network, attributes, ethtest.Builder(0), builder.Value{1}).Submit(ethtest.NewBody(eth.Fulu, 1, 4000, 1))
	trace, err := builder.TraceOf(bid.SSZ())
	require.NoError(t, err)
	require.Equal(t, bid.Trace.Slot, trace.Slot())
	require.Equal(t, bid.Trace.BlockHash, trace.BlockHash())
	pieces, err := builder.Cut("fulu", bid.SSZ())
	require.NoError(t, err)
	require.EqualValues(t, bid.Payload, pieces)
}

func TestAPessimisticBidGoesToNoRelayThatMightPledgeIt(t *testing.T) {
	for terms, want := range map[string]builder.Code{"": builder.Outbid, "replacing": builder.Unavailable, "replacing pessimistic": builder.Outbid} {
		client := dialOn(t, terms, func(conn *stream.Conn, record stream.Record) error {
			assert.Equal(t, terms != "", stream.SplitBid(record.Body).Pessimistic)
			return conn.Queue(stream.Answer{Code: builder.Outbid}.Record(record.ID))
		})
		answers := make(chan builder.Answer, 1)
		require.NoError(t, client.Send(builder.Bid{Pessimistic: true}, func(answer builder.Answer, _ error) { answers <- answer }))
		require.Equal(t, want, (<-answers).Code, terms)
	}
}

func TestABidThatNeedsMoreThanTheTermsIsNotSent(t *testing.T) {
	client := dialScripted(t, func(conn *stream.Conn, record stream.Record) error {
		return conn.Queue(stream.Answer{Code: builder.Saved}.Record(record.ID))
	})
	for want, bid := range map[builder.Code]builder.Bid{"cancellations_disabled": {Sequence: 1}, builder.Unavailable: {ParentRoot: builder.Hash{1}, RootSigned: true}} {
		answer, err := client.SubmitBid(t.Context(), bid)
		require.NoError(t, err)
		assert.Equal(t, want, answer.Code)
	}
}
