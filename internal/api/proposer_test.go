package api_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	validatorsPath = "/eth/v1/builder/validators"
	blindedV1Path  = "/eth/v1/builder/blinded_blocks"
	blindedV2Path  = "/eth/v2/builder/blinded_blocks"
)

func headerPath(slot, parent, proposer any) string {
	return fmt.Sprintf("/eth/v1/builder/header/%v/%v/%v", slot, parent, proposer)
}

func served(t *testing.T, bid ethtest.Submission) *eth.SignedBuilderBid {
	t.Helper()
	signed, err := eth.SignBid(network, ethtest.Relay(), validated(t, bid))
	require.NoError(t, err)
	return signed
}

func signedBlock(t *testing.T, bid ethtest.Submission) ethtest.SignedBlock {
	t.Helper()
	header, err := ethtest.ParseHeader(served(t, bid).SSZ(), true)
	require.NoError(t, err)
	return header.SignBlock(network, attributes)
}

func TestStatus(t *testing.T) {
	const path = "/eth/v1/builder/status"
	require.Equal(t, http.StatusOK, serve(t, &fakeBackend{}, api.Limits{}).get(t, path, nil).status)
	got := serve(t, &fakeBackend{notReady: errors.New("cut off")}, api.Limits{}).get(t, path, nil)
	require.Equal(t, "cut off", got.requireRefusal(t, 503, auction.Unavailable))
}

func TestGetHeaderNegotiates(t *testing.T) {
	bid := served(t, smallBid(0, 100))
	relay := serve(t, &fakeBackend{
		header: func(auction.Key, auction.PublicKey, time.Time) (*eth.SignedBuilderBid, error) { return bid, nil },
	}, api.Limits{})
	path := headerPath(attributes.Slot, attributes.ParentHash, attributes.Proposer)
	for accept, want := range map[string]string{
		"":      jsonType,
		"*/*":   jsonType,
		sszType: sszType,
		"application/octet-stream;q=1.0,application/json;q=0.9": sszType,
		"application/octet-stream;q=0.5, application/json":      jsonType,
		"application/octet-stream, application/json":            sszType,
		"application/json, application/octet-stream":            jsonType,
		"*/*, application/octet-stream":                         sszType,
		"application/json;q=0, application/*":                   sszType,
	} {
		got := relay.get(t, path, headers{"Accept": accept})
		require.Equal(t, want, got.header.Get("Content-Type"), accept)
		require.Equal(t, []string{"electra"}, got.header.Values("Eth-Consensus-Version"))
		header, err := ethtest.ParseHeader(got.body, want == sszType)
		require.NoError(t, err)
		require.NoError(t, header.Check(network, ethtest.Relay().Public(), attributes.Key()))
	}
	relay.get(t, path, headers{"Accept": "text/html"}).requireRefusal(t, 406, "not_acceptable")
}

func TestGetHeaderPassesTheQuestionOn(t *testing.T) {
	times := make(chan time.Time, 1)
	relay := serve(t, &fakeBackend{
		header: func(key auction.Key, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
			assert.Equal(t, attributes.Key(), key)
			assert.Equal(t, attributes.Proposer, proposer)
			times <- asOf
			return nil, nil //nolint:nilnil // No bid.
		},
	}, api.Limits{})
	slot, parent, proposer := attributes.Slot, attributes.ParentHash, attributes.Proposer
	for date, want := range map[string]time.Time{"1700000084250": time.UnixMilli(1700000084250), "": {}, "soon": {}} {
		got := relay.get(t, headerPath(slot, parent, proposer), headers{"Date-Milliseconds": date})
		require.Equal(t, http.StatusNoContent, got.status)
		require.Equal(t, want, <-times)
	}
	for field, path := range map[string]string{
		"slot":        headerPath(-1, parent, proposer),
		"parent_hash": headerPath(slot, "0x12", proposer),
		"pubkey":      headerPath(slot, parent, parent),
	} {
		require.Contains(t, relay.get(t, path, nil).requireRefusal(t, 400, auction.Malformed), "invalid "+field)
	}
}

func TestOnlyV1RevealsThePayload(t *testing.T) {
	bid := smallBid(0, 100)
	block := signedBlock(t, bid)
	reveals := make(chan bool, 1)
	relay := serve(t, &fakeBackend{
		unblind: func(_ context.Context, got *eth.BlindedBlock, reveal bool) (payload.Payload, error) {
			assert.Equal(t, block.Root(), got.Root)
			reveals <- reveal
			return bid.Payload, nil
		},
	}, api.Limits{})
	for mediaType, body := range map[string][]byte{sszType: block.SSZ(), jsonType: block.JSON()} {
		sent := headers{"Content-Type": mediaType, "Accept": mediaType, "Eth-Consensus-Version": "electra"}
		want, err := eth.PayloadReply(eth.Electra, bid.Payload, mediaType == sszType)
		require.NoError(t, err)

		got := relay.post(t, blindedV1Path, sent, body)
		require.Equal(t, http.StatusOK, got.status)
		require.Equal(t, want, got.body)
		require.Equal(t, "electra", got.header.Get("Eth-Consensus-Version"))
		require.True(t, <-reveals)

		got = relay.post(t, blindedV2Path, sent, body)
		require.Equal(t, http.StatusAccepted, got.status)
		require.Empty(t, got.body)
		require.False(t, <-reveals)
	}
	relay.post(t, blindedV1Path, sendSSZ, block.SSZ()[:100]).requireRefusal(t, 400, auction.Malformed)
	otherFork := headers{"Content-Type": sszType, "Eth-Consensus-Version": "fulu"}
	relay.post(t, blindedV2Path, otherFork, block.SSZ()).requireRefusal(t, 400, auction.UnknownFork)
}

func TestThePayloadIsCompressedOnlyIfAccepted(t *testing.T) {
	bid := smallBid(0, 100)
	relay := serve(t, &fakeBackend{
		unblind: func(context.Context, *eth.BlindedBlock, bool) (payload.Payload, error) { return bid.Payload, nil },
	}, api.Limits{})
	want, err := eth.PayloadReply(eth.Electra, bid.Payload, false)
	require.NoError(t, err)
	ask := func(encodings string) reply {
		return relay.post(t, blindedV1Path, headers{"Accept-Encoding": encodings}, signedBlock(t, bid).JSON())
	}
	for _, encodings := range []string{"identity", "br", "gzip;q=0, identity"} {
		got := ask(encodings)
		require.Empty(t, got.header.Get("Content-Encoding"))
		require.Equal(t, want, got.body)
	}
	got := ask("br, GZIP;q=0.5")
	require.Equal(t, "gzip", got.header.Get("Content-Encoding"))
	require.Less(t, len(got.body), len(want)*2/3)
	inflater, err := gzip.NewReader(bytes.NewReader(got.body))
	require.NoError(t, err)
	plain, err := io.ReadAll(inflater)
	require.NoError(t, err)
	require.Equal(t, want, plain)
}

func TestProposersAreToldToRetryPassingFaults(t *testing.T) {
	body := signedBlock(t, smallBid(0, 100)).SSZ()
	for code, status := range map[auction.Code]int{auction.Unavailable: 503, auction.Overloaded: 503, auction.UnknownBid: 400} {
		relay := serve(t, &fakeBackend{
			unblind: func(context.Context, *eth.BlindedBlock, bool) (payload.Payload, error) {
				return nil, auction.Refuse(code, "no")
			},
		}, api.Limits{})
		relay.post(t, blindedV1Path, sendSSZ, body).requireRefusal(t, status, code)
		relay.post(t, blindedV2Path, sendSSZ, body).requireRefusal(t, status, code)
	}
}

func TestPublishingOutlivesTheRequest(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	handler := api.New(&fakeBackend{
		unblind: func(ctx context.Context, _ *eth.BlindedBlock, _ bool) (payload.Payload, error) {
			hangUp()
			return nil, ctx.Err()
		},
	}, api.Options{})
	defer handler.Close()
	body := bytes.NewReader(signedBlock(t, smallBid(0, 100)).JSON())
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, blindedV2Path, body))
	require.Equal(t, http.StatusAccepted, recorder.Code)
}

func TestRegisterValidators(t *testing.T) {
	batch := []eth.Registration{
		ethtest.Registration(network, 0, network.GenesisTime),
		ethtest.Registration(network, 1, network.GenesisTime),
	}
	asJSON, err := json.Marshal(batch)
	require.NoError(t, err)
	batches := make(chan []eth.Registration, 1)
	relay := serve(t, &fakeBackend{register: func(got []eth.Registration) error {
		batches <- got
		return nil
	}}, api.Limits{})
	for name, e := range encodingsOf(t, batch[1].Append(batch[0].SSZ()), asJSON) {
		require.Equal(t, http.StatusOK, relay.post(t, validatorsPath, e.headers, e.body).status, name)
		require.Equal(t, batch, <-batches)
	}
	relay.post(t, validatorsPath, sendSSZ, batch[0].SSZ()[1:]).requireRefusal(t, 400, auction.Malformed)
	tooMany := make([]byte, 100_001*eth.RegistrationSize)
	relay.post(t, validatorsPath, sendSSZ, tooMany).requireRefusal(t, 413, auction.TooLarge)
}

func TestDutiesAndRegistrationLookUp(t *testing.T) {
	entry, stranger := ethtest.Registration(network, 0, network.GenesisTime), ethtest.Validator(1).Public()
	entryJSON, err := json.Marshal(entry)
	require.NoError(t, err)
	relay := serve(t, &fakeBackend{
		duties:        []api.Duty{{Slot: 7, Index: 3, Proposer: entry.Validator}, {Slot: 8, Index: 4, Proposer: stranger}},
		registrations: map[auction.PublicKey]eth.Registration{entry.Validator: entry},
	}, api.Limits{})

	const dutiesPath, lookUpPath = "/relay/v1/builder/validators", "/relay/v1/data/validator_registration?pubkey="
	want := fmt.Sprintf(`[{"slot":"7","validator_index":"3","entry":%s}]`, entryJSON)
	require.JSONEq(t, want, string(relay.get(t, dutiesPath, nil).body))
	require.Equal(t, "[]", string(serve(t, &fakeBackend{}, api.Limits{}).get(t, dutiesPath, nil).body))

	require.JSONEq(t, string(entryJSON), string(relay.get(t, lookUpPath+entry.Validator.String(), nil).body))
	relay.get(t, lookUpPath+stranger.String(), nil).requireRefusal(t, 400, auction.Unregistered)
	relay.get(t, lookUpPath, nil).requireRefusal(t, 400, auction.Malformed)
}
