package chain

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// proposeBlock takes a bid with one blob through a relay's steps, and lets a
// test tamper with the signed block.
func proposeBlock(t *testing.T, plan *Plan, value uint64, tamper func(ethtest.SignedBlock)) []byte {
	network, attributes := plan.Network(), plan.Slot(1).Final().Attributes
	fork, err := network.ForkAt(1)
	require.NoError(t, err)
	bid := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(value)).Submit(ethtest.NewBody(fork, 1, 2000, 1))
	registration := ethtest.Registration(network, int(attributes.ProposerIndex), testGenesis)
	validated, err := eth.NewValidator(network).Validate(bid.Trace, bid.Payload, attributes, registration)
	require.NoError(t, err)
	served, err := eth.SignBid(network, ethtest.Relay(), validated)
	require.NoError(t, err)
	header, err := ethtest.ParseHeader(served.SSZ(), true)
	require.NoError(t, err)
	signed := header.SignBlock(network, attributes)
	if tamper != nil {
		tamper(signed)
	}
	blinded, err := eth.ParseBlindedBlock(network, signed.SSZ(), true)
	require.NoError(t, err)
	contents, err := eth.BlockContents(fork, blinded, bid.Payload)
	require.NoError(t, err)
	return contents
}

func post(s *Server, fork string, contents []byte) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, "/eth/v2/beacon/blocks?broadcast_validation=consensus_and_equivocation", bytes.NewReader(contents))
	request.Header = http.Header{"Content-Type": {"application/octet-stream"}, "Eth-Consensus-Version": {fork}}
	response := httptest.NewRecorder()
	s.Handler().ServeHTTP(response, request)
	return response
}

func TestPublishing(t *testing.T) {
	go func() { _, _ = kzg() }() // loads alongside the validator's own set-up
	for _, fork := range []string{"electra", "fulu"} {
		t.Run(fork, func(t *testing.T) {
			plan, err := NewPlan(Script{Fork: fork}, 1, testGenesis)
			require.NoError(t, err)
			recorder := history.InMemory()
			server := NewServer(plan, ServerOptions{Region: "here", Recorder: recorder})
			refused := func(contents []byte, reason string) {
				response := post(server, fork, contents)
				require.Equal(t, http.StatusBadRequest, response.Code)
				require.Contains(t, response.Body.String(), reason)
			}
			proposer := ethtest.Validator(int(plan.Slot(1).Final().Attributes.ProposerIndex))
			good := proposeBlock(t, plan, 1, nil)

			refused(good[:100], "cannot decode")
			refused(proposeBlock(t, plan, 1, func(b ethtest.SignedBlock) { b.Sign(plan.Network(), ethtest.Builder(0)) }), "not signed by")
			refused(proposeBlock(t, plan, 1, func(b ethtest.SignedBlock) {
				copy(b.Message.Body.Graffiti[:], InvalidGraffiti)
				b.Sign(plan.Network(), proposer)
			}), "invalid state root")
			wrongBlob := bytes.Clone(good)
			wrongBlob[len(wrongBlob)-1] ^= 1
			refused(wrongBlob, "does not match its commitment")

			require.Equal(t, http.StatusOK, post(server, fork, good).Code)
			require.Equal(t, http.StatusAccepted, post(server, fork, good).Code)
			refused(proposeBlock(t, plan, 2, nil), "equivocation")

			var broadcast []bool
			for _, publication := range recorder.History().Publications {
				broadcast = append(broadcast, publication.Rejected == "")
			}
			require.Equal(t, []bool{false, false, false, true, true, false}, broadcast)
		})
	}
}

func TestClientsHabits(t *testing.T) {
	plan, err := NewPlan(Script{Client: "grandine", ImportTime: tomlfile.Duration{Duration: time.Hour}}, 1, testGenesis)
	require.NoError(t, err)
	recorder := history.InMemory()
	first, second := NewServer(plan, ServerOptions{Recorder: recorder}), NewServer(plan, ServerOptions{Recorder: recorder})
	good, rival := proposeBlock(t, plan, 1, nil), proposeBlock(t, plan, 2, nil)
	orphan := proposeBlock(t, plan, 1, func(b ethtest.SignedBlock) { b.Message.ParentRoot[0]++ })

	require.Equal(t, http.StatusAccepted, post(first, "fulu", orphan).Code)
	require.NotEmpty(t, recorder.History().Publications[0].Rejected)
	require.Equal(t, http.StatusOK, post(first, "fulu", good).Code)
	require.Equal(t, http.StatusBadRequest, post(second, "fulu", good).Code, "it is importing the block")
	require.Contains(t, post(first, "fulu", rival).Body.String(), "equivocation")
	require.Equal(t, http.StatusAccepted, post(first, "fulu", rival).Code, "it imported the rival all the same")
}
