package serve_test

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

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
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
	valid, err := eth.NewValidator(network).Validate(bid.Trace, bid.Payload, attributes, ethtest.Registration(network, 0, network.GenesisTime))
	require.NoError(t, err)
	signed, err := eth.SignBid(network, ethtest.Relay(), valid)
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
	require.Equal(t, http.StatusOK, start(t, &fakeBackend{}).Get(t, path, nil).Status)
	got := start(t, &fakeBackend{notReady: errors.New("cut off")}).Get(t, path, nil)
	require.Equal(t, "cut off", got.RequireRefusal(t, 503, auction.Unavailable))
}

func TestGetHeaderNegotiates(t *testing.T) {
	bid := served(t, smallBid(0, 100))
	relay := start(t, &fakeBackend{
		header: func(auction.Key, auction.PublicKey, time.Time) (*eth.SignedBuilderBid, error) { return bid, nil },
	})
	path := headerPath(attributes.Slot, attributes.ParentHash, attributes.Proposer)
	for accept, want := range map[string]string{
		"":              webtest.JSONType,
		"*/*":           webtest.JSONType,
		webtest.SSZType: webtest.SSZType,
		"application/octet-stream;q=1.0,application/json;q=0.9": webtest.SSZType,
		"application/octet-stream;q=0.5, application/json":      webtest.JSONType,
		"application/octet-stream, application/json":            webtest.SSZType,
		"application/json, application/octet-stream":            webtest.JSONType,
		"*/*, application/octet-stream":                         webtest.SSZType,
		"application/json;q=0, application/*":                   webtest.SSZType,
	} {
		got := relay.Get(t, path, webtest.Headers{"Accept": accept})
		require.Equal(t, want, got.Header.Get("Content-Type"), accept)
		require.Equal(t, []string{"electra"}, got.Header.Values("Eth-Consensus-Version"))
		header, err := ethtest.ParseHeader(got.Body, want == webtest.SSZType)
		require.NoError(t, err)
		require.NoError(t, header.Check(network, ethtest.Relay().Public(), attributes.Key()))
	}
	relay.Get(t, path, webtest.Headers{"Accept": "text/html"}).RequireRefusal(t, 406, "not_acceptable")
}

func TestGetHeaderPassesTheQuestionOn(t *testing.T) {
	times := make(chan time.Time, 1)
	relay := start(t, &fakeBackend{
		header: func(key auction.Key, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
			assert.Equal(t, attributes.Key(), key)
			assert.Equal(t, attributes.Proposer, proposer)
			times <- asOf
			return nil, nil //nolint:nilnil // No bid.
		},
	})
	slot, parent, proposer := attributes.Slot, attributes.ParentHash, attributes.Proposer
	for date, want := range map[string]time.Time{"1700000084250": time.UnixMilli(1700000084250), "": {}, "soon": {}, "1700000084": {}, "1700000084250000000": {}} {
		got := relay.Get(t, headerPath(slot, parent, proposer), webtest.Headers{"Date-Milliseconds": date})
		require.Equal(t, http.StatusNoContent, got.Status)
		require.Equal(t, want, <-times)
	}
	for field, path := range map[string]string{
		"slot":        headerPath(-1, parent, proposer),
		"parent_hash": headerPath(slot, "0x12", proposer),
		"pubkey":      headerPath(slot, parent, parent),
	} {
		require.Contains(t, relay.Get(t, path, nil).RequireRefusal(t, 400, auction.Malformed), "invalid "+field)
	}
}

func TestOnlyV1RevealsThePayload(t *testing.T) {
	bid := smallBid(0, 100)
	block := signedBlock(t, bid)
	reveals := make(chan bool, 1)
	relay := start(t, &fakeBackend{
		unblind: func(_ context.Context, got *eth.SignedBlock, reveal bool) (payload.Payload, error) {
			assert.Equal(t, block.Root(), got.Root)
			reveals <- reveal
			return bid.Payload, nil
		},
	})
	for mediaType, body := range map[string][]byte{webtest.SSZType: block.SSZ(), webtest.JSONType: block.JSON()} {
		sent := webtest.Headers{"Content-Type": mediaType, "Accept": mediaType, "Eth-Consensus-Version": "electra"}
		want, err := eth.PayloadReply(eth.Electra, bid.Payload, mediaType == webtest.SSZType)
		require.NoError(t, err)

		got := relay.Post(t, blindedV1Path, sent, body)
		require.Equal(t, http.StatusOK, got.Status)
		require.Equal(t, want, got.Body)
		require.Equal(t, "electra", got.Header.Get("Eth-Consensus-Version"))
		require.True(t, <-reveals)

		got = relay.Post(t, blindedV2Path, sent, body)
		require.Equal(t, http.StatusAccepted, got.Status)
		require.Empty(t, got.Body)
		require.False(t, <-reveals)
	}
	relay.Post(t, blindedV1Path, webtest.SendSSZ, block.SSZ()[:100]).RequireRefusal(t, 400, auction.Malformed)
	otherFork := webtest.Headers{"Content-Type": webtest.SSZType, "Eth-Consensus-Version": "fulu"}
	relay.Post(t, blindedV2Path, otherFork, block.SSZ()).RequireRefusal(t, 400, auction.UnknownFork)
}

func TestThePayloadIsCompressedOnlyIfAccepted(t *testing.T) {
	bid := smallBid(0, 100)
	relay := start(t, &fakeBackend{
		unblind: func(context.Context, *eth.SignedBlock, bool) (payload.Payload, error) { return bid.Payload, nil },
	})
	want, err := eth.PayloadReply(eth.Electra, bid.Payload, false)
	require.NoError(t, err)
	ask := func(encodings string) webtest.Reply {
		return relay.Post(t, blindedV1Path, webtest.Headers{"Accept-Encoding": encodings}, signedBlock(t, bid).JSON())
	}
	for _, encodings := range []string{"identity", "br", "gzip;q=0, identity"} {
		got := ask(encodings)
		require.Empty(t, got.Header.Get("Content-Encoding"))
		require.Equal(t, want, got.Body)
	}
	got := ask("br, GZIP;q=0.5")
	require.Equal(t, "gzip", got.Header.Get("Content-Encoding"))
	require.Less(t, len(got.Body), len(want)*2/3)
	inflater, err := gzip.NewReader(bytes.NewReader(got.Body))
	require.NoError(t, err)
	plain, err := io.ReadAll(inflater)
	require.NoError(t, err)
	require.Equal(t, want, plain)
}

func TestProposersAreToldToRetryPassingFaults(t *testing.T) {
	body := signedBlock(t, smallBid(0, 100)).SSZ()
	for code, status := range map[auction.Code]int{auction.Unavailable: 503, auction.Overloaded: 503, auction.UnknownBid: 400} {
		relay := start(t, &fakeBackend{
			unblind: func(context.Context, *eth.SignedBlock, bool) (payload.Payload, error) {
				return nil, auction.Refuse(code, "no")
			},
		})
		relay.Post(t, blindedV1Path, webtest.SendSSZ, body).RequireRefusal(t, status, code)
		relay.Post(t, blindedV2Path, webtest.SendSSZ, body).RequireRefusal(t, status, code)
	}
}

func TestPublishingOutlivesTheRequest(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	handler := webtest.NewMux()
	serve.New(handler, &fakeBackend{
		unblind: func(ctx context.Context, _ *eth.SignedBlock, _ bool) (payload.Payload, error) {
			hangUp()
			return nil, ctx.Err()
		},
	})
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
	relay := start(t, &fakeBackend{register: func(got []eth.Registration) error {
		batches <- got
		return nil
	}})
	for name, e := range webtest.EncodingsOf(t, batch[1].Append(batch[0].SSZ()), asJSON) {
		require.Equal(t, http.StatusOK, relay.Post(t, validatorsPath, e.Headers, e.Body).Status, name)
		require.Equal(t, batch, <-batches)
	}
	relay.Post(t, validatorsPath, webtest.SendSSZ, batch[0].SSZ()[1:]).RequireRefusal(t, 400, auction.Malformed)
	tooMany := make([]byte, 100_001*eth.RegistrationSize)
	relay.Post(t, validatorsPath, webtest.SendSSZ, tooMany).RequireRefusal(t, 413, auction.TooLarge)
}
