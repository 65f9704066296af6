package eth_test

import (
	"slices"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestHezeAndIzarDoNotTakeEachOthersForms(t *testing.T) {
	before, after := newFixture(eth.Heze, 2000, 0), newFixture(eth.Izar, 2000, 0)
	for from, to := range map[*fixture]*fixture{before: after, after: before} {
		s := from.submit()
		_, err := eth.ParseFrame(to.fork, s.Payload[0].Data)
		requireRefusal(t, err, auction.Malformed, "nine in Izar")
		_, err = eth.SplitJSON(to.fork, s.JSON())
		requireRefusal(t, err, auction.Malformed, "submission")

		_, offered := from.offer(t, s, eth.NoCap, true)
		signed := offered.SignBlock(from.network, from.attributes)
		for isSSZ, body := range map[bool][]byte{true: signed.SSZ(), false: signed.JSON()} {
			_, err = eth.ParseBeaconBlock(to.network, body, isSSZ)
			requireRefusal(t, err, auction.Malformed, "signed beacon block")
		}
	}
}

func TestAnIzarBlockNeedsItsProposersPostQuantumSignature(t *testing.T) {
	f := newFixture(eth.Izar, 2000, 0)
	bid, offered := f.offer(t, f.submit(), eth.NoCap, true)
	signed := offered.SignBlock(f.network, f.attributes, ethtest.PQAttestations(f.attributes.Slot, izar.MaxBlockSignatures)...)
	parse := func(body []byte, isSSZ bool) *eth.SignedBlock {
		block, err := eth.ParseBeaconBlock(f.network, body, isSSZ)
		require.NoError(t, err)
		return block
	}
	block := parse(signed.JSON(), false)
	require.Equal(t, signed.SSZ(), block.SSZ())
	require.NoError(t, block.Verify(f.network, f.attributes.Proposer))

	withoutPrefix := f.attributes.Proposer
	withoutPrefix[0] = 0x80
	for _, key := range []auction.PublicKey{ethtest.Validator(proposerIndex).Public(), ethtest.KeyIn(eth.Izar, ethtest.Validator(proposerIndex+1)), withoutPrefix} {
		requireRefusal(t, block.Verify(f.network, key), auction.BadSignature, "proposer")
	}
	signed.Izar.Message.Body.Attestations[2].Signatures[191][0]++
	requireRefusal(t, parse(signed.SSZ(), true).Verify(f.network, f.attributes.Proposer), auction.BadSignature, "proposer")

	_, err := ethtest.OnChainBuilder().SignBid(f.network, bid, eth.NoCap)
	require.ErrorIs(t, err, eth.ErrNoPQKey)
}

func TestPreferencesAreSignedInTheSchemeOfTheirSlot(t *testing.T) {
	network := ethtest.Network(eth.Heze, genesis, 12e9)
	ethtest.Schedule(network, eth.Izar, 1)
	key := ethtest.Validator(proposerIndex)
	for slot, inIzar := range map[auction.Slot]bool{31: false, 64: true} {
		bls := ethtest.Preferences(network, slot, proposerIndex)
		for signed, pq := range map[any]bool{bls: false, ethtest.SignPQPreferences(network, bls.Message): true} {
			preferences, err := eth.ParsePreferences(ethtest.Encode(signed, false))
			require.NoError(t, err)
			for proposer, pqKey := range map[auction.PublicKey]bool{key.Public(): false, ethtest.KeyIn(eth.Izar, key): true} {
				_, err = preferences.Verify(network, proposer)
				require.Equal(t, pq == inIzar && pqKey == inIzar, err == nil, "slot %d: %v", slot, err)
			}
		}
	}
}

func TestIzarsDepositsHaveLimits(t *testing.T) {
	f := newFixture(eth.Izar, 2000, 0)
	for _, resize := range []func(*eth.Requests, int){
		func(r *eth.Requests, n int) { r.PQValidatorDeposits = slices.Repeat(r.PQValidatorDeposits[:1], n) },
		func(r *eth.Requests, n int) { r.PQBuilderDeposits = slices.Repeat(r.PQBuilderDeposits[:1], n) },
	} {
		resize(f.bid.Requests, 65)
		_, err := f.validate(f.submit())
		requireRefusal(t, err, auction.Malformed, "over its limit")
		resize(f.bid.Requests, 64)
		_, err = f.validate(f.submit())
		require.NoError(t, err)
	}
	flat := eth.FlatRequests(ethtest.Requests(eth.Izar))
	require.Equal(t, []int{7, 1 + 116, 8, 1 + 68}, []int{int(flat[7][0]), len(flat[7]), int(flat[8][0]), len(flat[8])})
}

func TestInIzarANodeJudgesAnAttesterSlashing(t *testing.T) {
	f := newFixture(eth.Izar, 2000, 0)
	_, offered := f.offer(t, f.submit(), eth.NoCap, true)
	signed, data := offered.SignBlock(f.network, f.attributes), ethtest.PQAttestations(1, 1)[0].Data
	signed.Izar.Message.Body.AttesterSlashings = []*izar.AttesterSlashing{{First: &izar.IndexedAttestation{Data: data}, Second: &izar.IndexedAttestation{Data: data}}}
	block, err := eth.ParseBeaconBlock(f.network, signed.SSZ(), true)
	require.NoError(t, err)
	require.NoError(t, block.CheckRules(f.network, eth.Rules{eth.NoAttesterSlashings: 0}))
}

// The root was computed from this block's JSON by the definitions in the spec's own text: see journal/serving-izar.md.
func TestAnIzarBlockHasTheSpecsRoot(t *testing.T) {
	network := ethtest.Network(eth.Izar, genesis, 12e9)
	bid := ethtest.PayloadBid{SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: &gloas.ExecutionPayloadBid{Slot: 100, Value: 7}}}
	signed := bid.SignBlock(network, ethtest.Attributes(network, 100, ethtest.Hash("parent", 0), 5), ethtest.PQAttestations(100, 200)...)
	signed.Izar.Message.Body.ParentExecutionRequests = ethtest.Requests(eth.Izar)
	block, err := eth.ParseBeaconBlock(network, signed.SSZ(), true)
	require.NoError(t, err)
	require.Equal(t, "0x337e377d8bd266dc7bbf46260666bf61bfa04fd453817daf399dd5e7c224aa16", block.Root.String())
}
