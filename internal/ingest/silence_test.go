package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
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
