package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// requireUploaded sends any pieces as a bid's, and returns how many bytes that took.
func (c *meteredClient) requireUploaded(t *testing.T, saved <-chan taken, pieces payload.Payload) int {
	t.Helper()
	bid := smallBid(0, 100)
	bid.Payload = pieces
	c.sent.Store(0)
	answer, err := c.SubmitBid(t.Context(), lazy(bid))
	require.NoError(t, err)
	require.Equal(t, builder.Saved, answer.Code, answer.Detail)
	got, err := (<-saved).pieces.Expand()
	require.NoError(t, err)
	require.Equal(t, pieces, got)
	return int(c.sent.Load())
}

func TestAListedBuilderSendsDeltasAndResendsTheSourcesThatTheRelayDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, saved := saving()
		client, pool := serve(t, backend, ingest.Limits{}).dial(t, 0), storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 300}
		for range 10 {
			client.requireUploaded(t, saved, pool.Plain(7).Payload)
		}
		p := pool.Plain(7).Payload
		require.Less(t, client.requireUploaded(t, saved, p), p.Size()*2/5)
		backend.UsePieces(func(table *courier.Table) { table.Age(); table.Age() })
		client.requireUploaded(t, saved, pool.Plain(7).Payload)
	})
}

func TestAnUnlistedBuilderSendsNoDeltas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, saved := saving()
		backend.unlisted.Store(true)
		relay, pool := serve(t, backend, ingest.Limits{}), storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 100}
		client := relay.dial(t, 0)
		for range 4 {
			client.requireUploaded(t, saved, pool.Plain(7).Payload)
		}
		_, coded := pool.Delta(7)
		raw := relay.offerRaw(t, 0, smallBid(0, 100))
		raw.upload(t, coded.Payload, false)
		raw.requireAnswer(t, auction.BadPayload)
	})
}

func TestAFloodOfNewTransactionsArrivesInBundlesButNotWhenSentAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		backend, saved := saving()
		client, source := serve(t, backend, ingest.Limits{}).dial(t, 0), storetest.NewBuilder(1)
		for range 5 {
			client.requireUploaded(t, saved, source.Block(7, source.Pieces(300, 100)).Payload)
		}
		bid := smallBid(0, 100)
		bid.Payload = source.Block(7, source.Pieces(300, 100)).Payload
		_, err := client.SubmitBid(t.Context(), lazy(bid))
		require.NoError(t, err)
		require.Less(t, len((<-saved).pieces), 10)

		var ahead [][]byte
		for _, piece := range source.Pieces(3000, 100) {
			ahead = append(ahead, piece.Data)
		}
		require.NoError(t, client.SendTransactions(nextSlot(), ahead))
		require.Eventually(t, func() bool { return backend.aheadBytes.Load() >= 3000*100 }, time.Minute, time.Millisecond)
		require.EqualValues(t, 3000*100, backend.aheadBytes.Load())
	})
}
