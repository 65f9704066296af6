package e2e

import (
	"cmp"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	client "github.com/attestantio/go-builder-client"
	"github.com/attestantio/go-builder-client/api"
	apiv1 "github.com/attestantio/go-builder-client/api/v1"
	builderhttp "github.com/attestantio/go-builder-client/http"
	"github.com/attestantio/go-builder-client/spec"
	consensusapi "github.com/attestantio/go-eth2-client/api"
	consensusspec "github.com/attestantio/go-eth2-client/spec"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/rs/zerolog"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// library is go-builder-client, the library behind Vouch.
type library interface {
	client.ValidatorRegistrationsSubmitter
	client.BuilderBidProvider
	client.UnblindedProposalProvider
}

// TestProposerOnARealClientLibrary gives a slot to each way of proposing. The
// library has no call for v2, so those blocks go in its types over plain HTTP.
func TestProposerOnARealClientLibrary(t *testing.T) {
	for _, fork := range []string{"electra", "fulu"} {
		t.Run(fork, func(t *testing.T) {
			n := startNetwork(t, "chain.fork="+fork, "traffic.blobs=1", "chain.head_after=1500ms")
			n.registerThrough(t, n.library(t, tokyo, jsonType))
			for _, c := range []struct{ name, encoding, path string }{
				{"v1 SSZ", sszType, blocksV1}, {"v1 JSON", jsonType, blocksV1},
				{"v2 SSZ", sszType, blocksV2}, {"v2 JSON", jsonType, blocksV2},
			} {
				t.Run(c.name, func(t *testing.T) { n.completeSlot(t, c.encoding, c.path) })
			}
		})
	}
}

func (n *network) completeSlot(t *testing.T, encoding, path string) {
	slot := n.nextAuction()
	parent := slot.Final()
	bid := n.newBid(parent, 100).Submit(n.body(slot.Number, 1))
	n.insist(t, usEast, bidsPath, sszType, bid.SSZ()).require(t, http.StatusOK)
	time.Sleep(settleTime)

	header := n.headerThrough(t, n.library(t, euWest, encoding), parent)
	require.Equal(t, bid.Trace.BlockHash, header.BlockHash())
	block := header.SignBlock(n.eth, parent.Attributes)
	sleepUntil(slot.Start)
	switch {
	case path == blocksV1:
		n.unblindThrough(t, n.library(t, usWest, encoding), block)
	case encoding == sszType:
		n.insist(t, usWest, path, encoding, block.SSZ()).require(t, http.StatusAccepted)
	default:
		n.insist(t, usWest, path, encoding, block.JSON()).require(t, http.StatusAccepted)
	}
	n.requirePublished(t, header.BlockHash())
}

func (n *network) library(t *testing.T, relay int, encoding string) library {
	t.Helper()
	service, err := builderhttp.New(t.Context(),
		builderhttp.WithAddress(n.Relays()[relay].URL),
		builderhttp.WithEnforceJSON(encoding == jsonType),
		builderhttp.WithTimeout(10*time.Second),
		builderhttp.WithLogLevel(zerolog.Disabled))
	require.NoError(t, err)
	return service.(library)
}

func (n *network) registerThrough(t *testing.T, l library) {
	t.Helper()
	var options api.SubmitValidatorRegistrationsOpts
	for i := range validators {
		text, err := json.Marshal(ethtest.Registration(n.eth, i, time.Now()))
		require.NoError(t, err)
		registration := &api.VersionedSignedValidatorRegistration{Version: spec.BuilderVersionV1, V1: &apiv1.SignedValidatorRegistration{}}
		require.NoError(t, json.Unmarshal(text, registration.V1))
		options.Registrations = append(options.Registrations, registration)
	}
	require.NoError(t, l.SubmitValidatorRegistrations(t.Context(), &options))
}

func (n *network) headerThrough(t *testing.T, l library, on *chain.Parent) ethtest.Header {
	t.Helper()
	response, err := l.BuilderBid(t.Context(), &api.BuilderBidOpts{
		Slot:       phase0.Slot(on.Attributes.Slot),
		ParentHash: phase0.Hash32(on.Attributes.ParentHash),
		PubKey:     phase0.BLSPubKey(on.Attributes.Proposer),
	})
	require.NoError(t, err)
	require.NotNil(t, response.Data, "no bid")
	require.Equal(t, n.Scenario.Chain.Fork, response.Data.Version.String())
	header := ethtest.Header{SignedBuilderBid: cmp.Or(response.Data.Electra, response.Data.Fulu)}
	require.NoError(t, header.Check(n.eth, auction.PublicKey(n.Roster.Relays[0].SigningKey), on.Key()))
	return header
}

// unblindThrough relies on the library to compare the payload and blobs with the header.
func (n *network) unblindThrough(t *testing.T, l library, block ethtest.SignedBlock) {
	t.Helper()
	proposal := &consensusapi.VersionedSignedBlindedProposal{Version: consensusspec.DataVersionFulu, Fulu: block.SignedBlindedBeaconBlock}
	if n.Scenario.Chain.Fork == "electra" {
		proposal = &consensusapi.VersionedSignedBlindedProposal{Version: consensusspec.DataVersionElectra, Electra: block.SignedBlindedBeaconBlock}
	}
	response, err := l.UnblindProposal(t.Context(), &api.UnblindProposalOpts{Proposal: proposal})
	require.NoError(t, err)
	require.Equal(t, proposal.Version, response.Data.Version)
}
