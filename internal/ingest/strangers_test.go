package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

func TestLoginsCannotDisplaceAStreamWhoseBidWasSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, _ := saving()
		backend.unlisted.Store(true)
		relay := serve(t, backend, ingest.Limits{})
		working := relay.dial(t, 0)
		working.requireAnswer(t, builder.Saved, smallBid(0, 100))
		idle := relay.dial(t, 1)
		for range 256 {
			relay.dial(t, 1)
		}
		working.requireAnswer(t, builder.Saved, smallBid(0, 101))
		require.Eventually(t, func() bool { return idle.Err() != nil }, 10*time.Second, time.Millisecond)
	})
}

func TestAStrangersMessageTakesMemoryThoughNobodyAskedForIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := &fakeBackend{refusal: outbid}
		backend.unlisted.Store(true)
		raw := serve(t, backend, ingest.Limits{BodyMemory: 64 << 10}).openRaw(t)
		raw.send(t, raw.challenge.Sign(ethtest.Builder(0)).Record())
		raw.requireAnswer(t, stream.Welcome)
		unasked, bid := stream.Record{Kind: stream.KindChunk, ID: 9, Body: make([]byte, 20<<10)}, stream.Record{Kind: stream.KindBid, ID: 1, Body: new(smallBid(0, 100).Trace).Append(nil)}
		for range 5 {
			raw.send(t, unasked)
		}
		raw.send(t, bid)
		raw.requireAnswer(t, builder.Outbid)

		unasked.Body = make([]byte, 60<<10)
		_, _ = raw.Write(t.Context(), unasked), raw.Write(t.Context(), bid) // the relay may hang up first
		_, err := raw.Expect(t.Context(), stream.KindAnswer)
		require.Error(t, err)
	})
}

// The relay's table has the only copy of bids that are being replicated, so unchecked bytes must not push them out.
func TestAStrangerSkipsPiecesWithoutUsingTheRelaysTable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, _ := saving()
		backend.unlisted.Store(true)
		client := serve(t, backend, ingest.Limits{}).dial(t, 0)
		client.requireAnswer(t, builder.Saved, submission(0, 100, largeBody()))
		again := submission(0, 101, largeBody())
		require.Less(t, client.requireAnswer(t, builder.Saved, again), again.Payload.Size()/20)
		backend.UsePieces(func(table *courier.Table) { require.Zero(t, table.Bytes()) })
	})
}
