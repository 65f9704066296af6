package ingest_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestASilentUploadGivesWayOnlyToAsGoodABidOfItsBuilder(t *testing.T) {
	relay := serve(t, fetching(), ingest.Limits{})
	bid, rivals := smallBid(0, 100), smallBid(1, 200)
	slow, lower, rival := relay.offerRaw(t, 0, bid), relay.offerRaw(t, 0, smallBid(0, 99)), relay.offerRaw(t, 1, rivals)
	start := time.Now()
	lower.requireAnswer(t, auction.UploadTimedOut)
	require.Less(t, time.Since(start), web.BodyTimeout/2)

	slow.upload(t, bid.Payload, false)
	slow.requireAnswer(t, stream.Saved)
	rival.upload(t, rivals.Payload, false)
	rival.requireAnswer(t, stream.Saved)
}

func TestABodyThatStallsGivesWayToItsSendersBetterBid(t *testing.T) {
	uploads, answer := make(chan struct{}, 1), fetching().bid
	relay := serve(t, &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		uploads <- struct{}{}
		defer func() { <-uploads }()
		return answer(ctx, offer)
	}}, ingest.Limits{})
	body, stalled := submission(0, 100, largeBody()).SSZ(), relay.Dial(t, 1)
	stalled.Begin(t, blocksPath, webtest.SendSSZ, len(body))
	stalled.Send(t, body[:len(body)/2])
	require.Eventually(t, func() bool { return len(uploads) == 1 }, time.Minute, time.Millisecond)

	start := time.Now()
	require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendSSZ, smallBid(0, 101).SSZ()).Status)
	require.Less(t, time.Since(start), web.BodyTimeout/2)
	stalled.Reply(t).RequireRefusal(t, http.StatusRequestTimeout, auction.UploadTimedOut)
}
