package eth_test

import (
	"encoding/json"
	"testing"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The published block is hashed by go-eth2-client and go-ethereum, so the
// proposer's signature fits it only if our roots and block hash are right.
func TestBidBecomesAPublishableBlock(t *testing.T) {
	forEachFork(t, func(t *testing.T, fork eth.Fork) {
		for _, blobs := range []int{0, 2} {
			f := newFixture(fork, 200_000, blobs)
			s := f.submit()
			bid, served := f.accept(t, s)

			for isSSZ, body := range map[bool][]byte{true: served.SSZ(), false: served.JSON()} {
				header, err := ethtest.ParseHeader(body, isSSZ)
				require.NoError(t, err)
				require.NoError(t, header.Check(f.network, ethtest.Relay().Public(), bid.Key))
				require.Equal(t, s.Trace.Value, header.Value())

				signed := header.SignBlock(f.network, f.attributes)
				block, err := eth.ParseBlindedBlock(f.network, map[bool][]byte{true: signed.SSZ(), false: signed.JSON()}[isSSZ], isSSZ)
				require.NoError(t, err)
				require.NoError(t, block.Verify(f.network, f.attributes.Proposer))
				require.Equal(t, bid.Seal, block.Seal)
				require.Equal(t, bid.Key.Bare(), block.Key())
				require.Equal(t, signed.SSZ(), block.SSZ())

				contents, err := eth.BlockContents(fork, block, s.Payload)
				require.NoError(t, err)
				published, err := ethtest.ParsePublished(contents)
				require.NoError(t, err)
				require.NoError(t, published.Check(f.network, f.attributes))
				require.Equal(t, block.Root, published.Root)
				require.Len(t, published.Contents.Blobs, blobs)
			}
		}
	})
}

func TestSealCoversAllThatTheProposerCopies(t *testing.T) {
	f := newFixture(eth.Electra, 2000, 1)
	bid, served := f.accept(t, f.submit())
	for name, change := range map[string]func(*apielectra.BlindedBeaconBlockBody){
		"header":      func(b *apielectra.BlindedBeaconBlockBody) { b.ExecutionPayloadHeader.GasUsed++ },
		"commitments": func(b *apielectra.BlindedBeaconBlockBody) { b.BlobKZGCommitments = nil },
		"requests":    func(b *apielectra.BlindedBeaconBlockBody) { b.ExecutionRequests.Deposits[0].Amount++ },
	} {
		signed := f.signBlock(t, served)
		change(signed.Message.Body)
		block, err := eth.ParseBlindedBlock(f.network, signed.SSZ(), true)
		require.NoError(t, err)
		require.NotEqual(t, bid.Seal, block.Seal, name)
		requireRefusal(t, block.Verify(f.network, f.attributes.Proposer), auction.BadSignature, "proposer")
	}
}

func TestBlockContentsRefusesAnotherBidsPayload(t *testing.T) {
	f := newFixture(eth.Fulu, 2000, 0)
	_, served := f.accept(t, f.submit())
	block, err := eth.ParseBlindedBlock(f.network, f.signBlock(t, served).SSZ(), true)
	require.NoError(t, err)
	f.bid.Nonce++
	_, err = eth.BlockContents(f.fork, block, f.submit().Payload)
	requireRefusal(t, err, auction.BlockMismatch, "block hash")
}

func TestPayloadReplyDecodesInTheSSZLibrary(t *testing.T) {
	forEachFork(t, func(t *testing.T, fork eth.Fork) {
		for _, blobs := range []int{0, 2} {
			s := newFixture(fork, 5000, blobs).submit()
			ssz, err := eth.PayloadReply(fork, s.Payload, true)
			require.NoError(t, err)
			text, err := eth.PayloadReply(fork, s.Payload, false)
			require.NoError(t, err)

			reply := struct {
				Version string                                     `json:"version"`
				Data    *builderapi.ExecutionPayloadAndBlobsBundle `json:"data"`
			}{}
			require.NoError(t, json.Unmarshal(text, &reply))
			require.Equal(t, fork.String(), reply.Version)
			require.Equal(t, ethtest.Encode(reply.Data, true), ssz)
		}
	})
}
