package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// holding returns a backend whose refusals say more than a stranger may know.
func holding(bid ethtest.Submission) *fakeBackend {
	return &fakeBackend{savedBid: func(slot auction.Slot, hash auction.Hash, key auction.PublicKey) (payload.Payload, error) {
		switch {
		case slot != bid.Trace.Slot || hash != bid.Trace.BlockHash:
			return nil, auction.Refuse(auction.UnknownBid, "no such bid")
		case key != bid.Trace.Builder:
			return nil, auction.Refuse(auction.UnknownBid, "somebody else's bid")
		}
		return bid.Payload, nil
	}}
}

func TestOnlyItsBuilderReadsBackABid(t *testing.T) {
	bid := submission(0, 100, largeBody())
	relay := serve(t, holding(bid), api.Limits{})
	got, err := relay.dial(t, 0).SavedBid(t.Context(), bid.Trace.Slot, bid.Trace.BlockHash)
	require.NoError(t, err)
	require.Equal(t, bid.SSZ(), got)

	_, present := builder.Dialer{}.SavedBid(t.Context(), relay.URL, ethtest.Builder(1), bid.Trace.Slot, bid.Trace.BlockHash)
	_, absent := builder.Dialer{}.SavedBid(t.Context(), relay.URL, ethtest.Builder(1), bid.Trace.Slot, auction.Hash{1})
	var refused *builder.RefusedError
	require.ErrorAs(t, present, &refused)
	require.Equal(t, builder.UnknownBid, refused.Code)
	require.Equal(t, absent, present)
}

func TestReadBackNeedsALivePermitForThatBid(t *testing.T) {
	bid, key, now := smallBid(0, 100), ethtest.Builder(0), time.Now()
	slot, hash, soon := bid.Trace.Slot, bid.Trace.BlockHash, now.Add(stream.MaxPermitLife)
	forged := stream.SignPermit(ethtest.Builder(1), slot, hash, soon)
	relay := serve(t, holding(bid), api.Limits{})
	for name, permit := range map[string]string{
		"none":          "",
		"expired":       stream.SignPermit(key, slot, hash, now.Add(-time.Minute)),
		"long-lived":    stream.SignPermit(key, slot, hash, now.Add(time.Hour)),
		"another slot":  stream.SignPermit(key, slot+1, hash, soon),
		"another block": stream.SignPermit(key, slot, auction.Hash{1}, soon),
		"another key":   strings.Replace(forged, ethtest.Builder(1).Public().String(), key.Public().String(), 1),
	} {
		t.Run(name, func(t *testing.T) {
			path := fmt.Sprintf("%s/%d/%s", stream.SavedBidPath, slot, hash)
			relay.get(t, path, headers{"Authorization": permit}).requireRefusal(t, 401, "unauthorized")
		})
	}
}
