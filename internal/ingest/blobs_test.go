package ingest_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// nextSlot stays open to blobs for at least one slot's length.
func nextSlot() auction.Slot { return network.SlotAt(time.Now()) + 1 }

func (c *meteredClient) offerBlob(t *testing.T, slot auction.Slot, blob builder.Piece) auction.Code {
	t.Helper()
	code := make(chan auction.Code, 1)
	if !assert.NoError(t, c.SendBlob(slot, blob, func(answer builder.Answer, _ error) { code <- answer.Code })) {
		return ""
	}
	return <-code
}

func junkBlob(number int) builder.Piece {
	data := make([]byte, eth.Electra.BlobPieceSize())
	data[0], data[1] = byte(number), byte(number>>8)
	return payload.NewPiece(data)
}

func TestABlobSentAheadCrossesTheLinkOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, saved := saving()
		backend.blobs = make(chan payload.Piece, 8)
		relay, slot, body := serve(t, backend, ingest.Limits{}), nextSlot(), ethtest.NewBody(eth.Electra, 1, 8<<10, 1)
		whole := body.Blobs[0].Piece.Data
		blob := builder.BlobPiece(whole[:48], whole[48:96], whole[96:])

		var offers sync.WaitGroup
		clients := make([]*meteredClient, 5)
		for i := range clients {
			clients[i] = relay.dial(t, i)
		}
		for _, client := range clients {
			offers.Go(func() { assert.Equal(t, builder.Taken, client.offerBlob(t, slot, blob)) })
		}
		offers.Wait()
		require.Equal(t, body.Blobs[0].Piece, <-backend.blobs)

		sent := 0
		for i, client := range clients {
			bid := submission(i, 100, body)
			bid.Trace.Slot = slot
			answer, err := client.SubmitBid(t.Context(), lazy(bid))
			require.NoError(t, err)
			require.Equal(t, builder.Saved, answer.Code)
			require.Equal(t, bid.Payload, (<-saved).pieces)
			sent += int(client.sent.Load())
		}
		require.Less(t, sent, 2*len(blob.Data))
		require.Empty(t, backend.blobs)
	})
}

func TestABlobSentOnlyInABidIsNotLent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, _ := saving()
		backend.blobs = make(chan payload.Piece, 1)
		relay, bid := serve(t, backend, ingest.Limits{}), submission(0, 100, largeBody())
		bid.Trace.Slot = nextSlot()
		_, err := relay.dial(t, 0).SubmitBid(t.Context(), lazy(bid))
		require.NoError(t, err)

		nameOnly := builder.Piece{Name: bid.Payload[len(bid.Payload)-1].Name, Data: []byte("a guess")}
		require.Equal(t, auction.BadPayload, relay.dial(t, 1).offerBlob(t, bid.Trace.Slot, nameOnly))
	})
}

func TestBlobsAheadHaveLimits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perBuilder = 64
		backend := &fakeBackend{blobs: make(chan payload.Piece, 2*perBuilder)}
		relay, slot := serve(t, backend, ingest.Limits{}), nextSlot()
		greedy, other := relay.dial(t, 0), relay.dial(t, 1)
		for i := range perBuilder {
			require.Equal(t, builder.Taken, greedy.offerBlob(t, slot, junkBlob(i)))
		}
		require.Equal(t, builder.Overloaded, greedy.offerBlob(t, slot, junkBlob(perBuilder)))
		require.Equal(t, builder.Taken, other.offerBlob(t, slot, junkBlob(perBuilder)))
		require.Equal(t, builder.Taken, greedy.offerBlob(t, slot, junkBlob(perBuilder)), "a blob that the relay holds costs nothing")

		require.Equal(t, builder.PastSlot, other.offerBlob(t, slot-2, junkBlob(0)))
		require.Equal(t, builder.UnknownParent, other.offerBlob(t, slot+5, junkBlob(0)))
		require.Equal(t, auction.BadPayload, other.offerBlob(t, slot, payload.NewPiece([]byte("too short"))))

		backend.unlisted.Store(true)
		require.Equal(t, auction.BuilderNotAllowed, other.offerBlob(t, slot, junkBlob(0)))
		require.ErrorIs(t, relay.dial(t, 2).SendBlob(slot, junkBlob(0), nil), builder.ErrNoBlobs)
	})
}

func TestAFirstUploadSkipsBlobsOfferedJustBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := fetching()
		backend.blobs = make(chan payload.Piece, 1)
		relay, slot, body := serve(t, backend, ingest.Limits{}), nextSlot(), ethtest.NewBody(eth.Electra, 1, 8<<10, 1)
		blob := body.Blobs[0].Piece
		require.Equal(t, builder.Taken, relay.dial(t, 0).offerBlob(t, slot, blob))
		for i := 1; i <= 20; i++ {
			client, bid := relay.dial(t, i), submission(i, 100, body)
			bid.Trace.Slot = slot
			require.NoError(t, client.SendBlob(slot, blob, func(builder.Answer, error) {}))
			answer, err := client.SubmitBid(t.Context(), lazy(bid))
			require.NoError(t, err)
			require.Equal(t, builder.Saved, answer.Code)
			require.Less(t, int(client.sent.Load()), len(blob.Data))
		}
	})
}

func TestAStrangerCanNeitherBorrowNorTestForABlobSentAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend := fetching()
		backend.blobs = make(chan payload.Piece, 1)
		relay, blob, bid := serve(t, backend, ingest.Limits{}), junkBlob(1), smallBid(1, 100)
		bid.Trace.Slot = nextSlot()
		require.Equal(t, builder.Taken, relay.dial(t, 0).offerBlob(t, bid.Trace.Slot, blob))

		backend.unlisted.Store(true)
		stranger := relay.offerRaw(t, 1, bid) // which fails if a shared record comes before the ask
		stranger.upload(t, payload.Payload{blob}, true)
		stranger.expect(t, stream.KindMissing)
	})
}

func TestARefusedOfferOfABlobKeepsNoMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perBuilder, offers = 64, 10_000
		relay, slot := serve(t, &fakeBackend{blobs: make(chan payload.Piece, perBuilder)}, ingest.Limits{}), nextSlot()
		greedy, more := relay.dial(t, 0), junkBlob(perBuilder)
		for i := range perBuilder {
			require.Equal(t, builder.Taken, greedy.offerBlob(t, slot, junkBlob(i)))
		}
		heap := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // pools last for two
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		before := heap()
		for range offers {
			require.Equal(t, builder.Overloaded, greedy.offerBlob(t, slot, more))
		}
		require.Less(t, heap()-before, 100*offers)
	})
}
