package ingest_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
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
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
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
	relay := serve(t, holding(bid), ingest.Limits{})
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
	relay := serve(t, holding(bid), ingest.Limits{})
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
			relay.Get(t, path, webtest.Headers{"Authorization": permit}).RequireRefusal(t, 401, "unauthorized")
		})
	}
}

func TestTheProposersAreNotListedWithoutAQuorumsWord(t *testing.T) {
	relay := serve(t, &fakeBackend{unconfirmed: auction.Refuse(auction.Unavailable, "cut off")}, ingest.Limits{})
	relay.Get(t, "/relay/v1/builder/validators", nil).RequireRefusal(t, 503, auction.Unavailable)
}

func TestDutiesListOnlyRegisteredProposers(t *testing.T) {
	entry, stranger := ethtest.Registration(network, 0, network.GenesisTime), ethtest.Validator(1).Public()
	entryJSON, err := json.Marshal(entry)
	require.NoError(t, err)
	relay := serve(t, &fakeBackend{
		duties:        []ingest.Duty{{Slot: 7, Index: 3, Proposer: entry.Validator}, {Slot: 8, Index: 4, Proposer: stranger}},
		registrations: map[auction.PublicKey]eth.Registration{entry.Validator: entry},
	}, ingest.Limits{})

	const dutiesPath = "/relay/v1/builder/validators"
	want := fmt.Sprintf(`[{"slot":"7","validator_index":"3","entry":%s,"preferences":{"censoring":false,"filtering":"global","disable_optimistic":false}}]`, entryJSON)
	require.JSONEq(t, want, string(relay.Get(t, dutiesPath, nil).Body))
	require.Equal(t, "[]", string(serve(t, &fakeBackend{}, ingest.Limits{}).Get(t, dutiesPath, nil).Body))
	require.Equal(t, http.StatusServiceUnavailable, serve(t, &fakeBackend{dutiesUnknown: auction.NoMajority}, ingest.Limits{}).Get(t, dutiesPath, nil).Status)
}

func TestBuildersThatDoNotReadTheirSavedBidsKeepNoOtherOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 12 << 20 // more than the sockets take
		bid := smallBid(0, 100)
		slot, hash, large := bid.Trace.Slot, bid.Trace.BlockHash, slices.Insert(bid.Payload, 1, payload.NewPiece(make([]byte, size)))
		relay := serve(t, &fakeBackend{savedBid: func(auction.Slot, auction.Hash, auction.PublicKey) (payload.Payload, error) {
			return large, nil
		}}, ingest.Limits{BodyMemory: size * 5 / 2})
		ask := func(builder int) (status int) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s%s/%d/%s", relay.URL, stream.SavedBidPath, slot, hash), nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", stream.SignPermit(ethtest.Builder(builder), slot, hash, time.Now().Add(stream.MaxPermitLife)))
			response, err := relay.Client().Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			return response.StatusCode
		}
		require.Equal(t, http.StatusOK, ask(0))
		require.Equal(t, http.StatusOK, ask(1))
		for start := time.Now(); ask(2) != http.StatusOK; time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(start), 10*time.Second)
		}
	})
}

func TestAPermitGoesByNetworkTime(t *testing.T) {
	bid := smallBid(0, 100)
	backend := holding(bid)
	backend.clockBehind = time.Hour
	relay := serve(t, backend, ingest.Limits{})
	readBack := func(now time.Time) webtest.Reply {
		permit := stream.SignPermit(ethtest.Builder(0), bid.Trace.Slot, bid.Trace.BlockHash, now.Add(stream.MaxPermitLife))
		return relay.Get(t, fmt.Sprintf("%s/%d/%s", stream.SavedBidPath, bid.Trace.Slot, bid.Trace.BlockHash), webtest.Headers{"Authorization": permit})
	}
	require.Equal(t, http.StatusOK, readBack(backend.Now()).Status)
	readBack(time.Now()).RequireRefusal(t, 401, "unauthorized")
	backend.CutOff.Store(true)
	readBack(time.Now()).RequireRefusal(t, 503, "unavailable")
}

func TestAReadBackCanNameABidsPlace(t *testing.T) {
	bid := submission(0, 100, largeBody())
	client := serve(t, holding(bid), ingest.Limits{}).dial(t, 0)
	got, err := client.NthSavedBid(t.Context(), bid.Trace.Slot, bid.Trace.BlockHash, 1)
	require.NoError(t, err)
	require.Equal(t, bid.SSZ(), got)
	for nth, code := range map[int]auction.Code{0: auction.Malformed, -1: auction.Malformed, 2: auction.UnknownBid} {
		_, err := client.NthSavedBid(t.Context(), bid.Trace.Slot, bid.Trace.BlockHash, nth)
		var refused *builder.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, code, refused.Code)
	}
}
