package ingest_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

const topBidPath = "/relay/v1/builder/top_bid"

func TestATopBidIsSentOnlyWhileItsAuctionIsServed(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{})
	abandoned, live := validated(t, smallBid(0, 900)), validated(t, smallBid(1, 100))
	live.Key.Attributes = ethtest.Hash("rival", 1)
	backend.publishTop(abandoned)
	backend.publishTop(live)
	backend.Gone.Store(abandoned.Key, true)

	socket := relay.openSocket(t, topBidPath)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	next := func() auction.Value {
		_, frame, err := socket.Read(ctx)
		require.NoError(t, err)
		top, err := stream.ParseTopBid(frame)
		require.NoError(t, err)
		return top.Value
	}
	require.Equal(t, live.Rank.Value, next())
	backend.Gone.Clear()
	require.Equal(t, abandoned.Rank.Value, next(), "a second reorg has brought it back")
}

func TestV2OfTopBidsCountsNanoseconds(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{})
	backend.publishTop(validated(t, smallBid(0, 900)))
	frameAt := func(path string) []byte {
		_, frame, err := relay.openSocket(t, path).Read(t.Context())
		require.NoError(t, err)
		return frame
	}
	want := frameAt(topBidPath)
	require.Equal(t, want, frameAt("/ws/v1/top_bid"))
	binary.LittleEndian.PutUint64(want, binary.LittleEndian.Uint64(want)*1e6)
	require.Equal(t, want, frameAt("/ws/v2/top_bid"))
	require.Equal(t, want, frameAt("/relay/v2/builder/top_bid"))
}

func TestARelayThatCannotServeEndsOnlyTheSubscriptionsThatCanMove(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	dial := func(moves bool) (*builder.Client, error) {
		return builder.Dialer{OnTopBid: func(builder.TopBid) {}, EndOnNewTerms: moves}.Dial(ctx, relay.URL, ethtest.Builder(0))
	}
	socket := relay.openSocket(t, topBidPath)
	moving, err := dial(true)
	require.NoError(t, err)
	staying, err := dial(false)
	require.NoError(t, err)
	defer staying.Close()

	backend.CutOff.Store(true)
	_, _, err = socket.Read(ctx)
	require.Error(t, err)
	select {
	case <-moving.Done():
	case <-ctx.Done():
	}
	require.NoError(t, ctx.Err(), "a subscription went on")
	require.NoError(t, staying.Ping(ctx))
	_, err = dial(true)
	require.ErrorContains(t, err, auction.NoMajority.Detail)
}

func TestAnAuctionsTopBidNeverFalls(t *testing.T) {
	backend := &fakeBackend{}
	relay := serve(t, backend, ingest.Limits{})
	backend.publishTop(validated(t, smallBid(0, 17)))
	backend.publishTop(validated(t, smallBid(1, 16))) // as when network time steps back
	_, frame, err := relay.openSocket(t, topBidPath).Read(t.Context())
	require.NoError(t, err)
	top, err := stream.ParseTopBid(frame)
	require.NoError(t, err)
	require.Equal(t, auction.Wei(17), top.Value)
}
