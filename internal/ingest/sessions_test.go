package ingest_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestASilentUploadGivesWayOnlyToAsGoodABidOfItsBuilder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestABodyThatStallsGivesWayToItsSendersBetterBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestARefusedBidHidesNoOtherFromAStalledUpload(t *testing.T) {
	refused := auction.Refuse(auction.UnknownParent, "not heard of")
	start := func(t *testing.T) (*relay, chan struct{}) {
		t.Helper()
		offered := make(chan struct{}, 3)
		turn, answer := make(chan struct{}, 1), fetching().bid
		return serve(t, &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
			switch offer.Trace.Value {
			case auction.Wei(60):
				return refused
			case auction.Wei(50):
				offered <- struct{}{}
				turn <- struct{}{}
			default:
				turn <- struct{}{}
				offered <- struct{}{}
			}
			defer func() { <-turn }()
			return answer(ctx, offer)
		}}, ingest.Limits{}), offered
	}
	bubble.Run(t, "whole bodies", func(t *testing.T) {
		relay, offered := start(t)
		body, best := submission(0, 2, largeBody()).SSZ(), smallBid(0, 50).SSZ()
		stalled, waiting := relay.Dial(t, 1), relay.Dial(t, 1)
		stalled.Begin(t, blocksPath, webtest.SendSSZ, len(body))
		stalled.Send(t, body[:len(body)/2])
		<-offered
		began := time.Now()
		waiting.Begin(t, blocksPath, webtest.SendSSZ, len(best))
		waiting.Send(t, best)
		<-offered
		relay.Post(t, blocksPath, webtest.SendSSZ, smallBid(0, 60).SSZ()).RequireRefusal(t, http.StatusBadRequest, refused.Code)
		require.Equal(t, http.StatusOK, waiting.Reply(t).Status)
		require.Less(t, time.Since(began), web.BodyTimeout/2)
	})
	bubble.Run(t, "streams", func(t *testing.T) {
		relay, offered := start(t)
		relay.offerRaw(t, 0, smallBid(0, 2))
		<-offered
		began, client, saved := time.Now(), relay.dial(t, 0), make(chan builder.Answer, 1)
		go func() {
			answer, _ := client.Submit(t.Context(), smallBid(0, 50).SSZ())
			saved <- answer
		}()
		<-offered
		answer, err := client.Submit(t.Context(), smallBid(0, 60).SSZ())
		require.NoError(t, err)
		require.Equal(t, refused.Code, answer.Code)
		require.Equal(t, builder.Saved, (<-saved).Code)
		require.Less(t, time.Since(began), web.BodyTimeout/2)
	})
}

func TestAnUploadOutlastsItsSlotsAllowance(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		relay, body := serve(t, fetching(), ingest.Limits{}), smallBid(0, 100).SSZ()
		require.Equal(t, http.StatusOK, relay.Post(t, blocksPath, webtest.SendSSZ, body).Status)
		time.Sleep(2*network.SlotDuration - time.Millisecond)
		client := relay.Dial(t, 1)
		client.Begin(t, blocksPath, webtest.SendSSZ, len(body))
		client.Send(t, body[:len(body)/2])
		time.Sleep(2 * time.Millisecond)
		client.Send(t, body[len(body)/2:])
		require.Empty(t, string(client.Reply(t).Body))
	})
}
