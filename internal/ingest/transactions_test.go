package ingest_test

import (
	"bytes"
	"testing"
	"time"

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

func TestTransactionsSentAheadAreLeftOutOfTheirOwnBuildersBidsAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, saved := saving()
		relay, slot, body := serve(t, backend, ingest.Limits{}), nextSlot(), ethtest.NewBody(eth.Electra, 1, 400_000, 0)
		var transactions [][]byte
		for _, piece := range body.Transactions {
			transactions = append(transactions, piece.Data)
		}
		client, size := relay.dial(t, 0), payload.Payload(body.Transactions).Size()
		require.NoError(t, client.SendTransactions(slot, transactions))
		require.Eventually(t, func() bool { return backend.aheadBytes.Load() == int64(size) }, time.Minute, time.Millisecond)

		bid := submission(0, 100, body)
		bid.Trace.Slot = slot
		client.sent.Store(0)
		_, err := client.SubmitBid(t.Context(), lazy(bid))
		require.NoError(t, err)
		require.Equal(t, bid.Payload, (<-saved).pieces)
		require.Less(t, int(client.sent.Load()), size/10)

		bid.Trace.Builder = ethtest.Builder(1).Public()
		rival := relay.offerRaw(t, 1, bid)
		var upload bytes.Buffer
		require.NoError(t, stream.WriteUploadInRuns(&upload, bid.Payload, func(auction.Hash) bool { return true }))
		rival.send(t, stream.Record{Kind: stream.KindChunk, ID: 1, Body: upload.Bytes()})
		missing, err := stream.ParseMissing(rival.expect(t, stream.KindMissing))
		require.NoError(t, err)
		require.Len(t, missing, len(bid.Payload))
	})
}

func TestTransactionsAheadHaveLimits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, _ := saving()
		relay, slot := serve(t, backend, ingest.Limits{}), nextSlot()
		login := func(builder int) rawStream {
			raw := relay.openRaw(t)
			raw.send(t, raw.challenge.Sign(ethtest.Builder(builder)).Record())
			raw.requireAnswer(t, stream.Welcome)
			return raw
		}
		offer := func(raw rawStream, slot auction.Slot, offered, sent int, want auction.Code) {
			t.Helper()
			record := stream.TransactionsOffer{Slot: slot, Bytes: offered}.Record()
			record.ID = 1
			if raw.send(t, record); sent > 0 {
				raw.expect(t, stream.KindAsk)
				raw.upload(t, payload.Payload{payload.NewPiece(make([]byte, sent))}, false)
			}
			raw.requireAnswer(t, want)
		}
		first := login(0)
		offer(first, slot-2, 1000, 0, auction.PastSlot)
		offer(first, slot, stream.MaxAheadBytes+1, 0, auction.TooLarge)
		offer(first, slot, stream.MaxAheadBytes, stream.MaxAheadBytes+1, auction.BadPayload)
		for range 8<<20/stream.MaxAheadBytes - 1 {
			offer(first, slot, stream.MaxAheadBytes, 1, stream.Taken)
		}
		offer(first, slot, 1000, 0, auction.Overloaded)
		offer(first, slot, 0, 0, auction.Overloaded)
		offer(login(1), slot, 1000, 1000, stream.Taken)

		backend.unlisted.Store(true)
		offer(login(2), slot, 1000, 0, auction.BuilderNotAllowed)
		require.ErrorIs(t, relay.dial(t, 2).SendTransactions(slot, nil), builder.ErrNoTransactions)
	})
}
