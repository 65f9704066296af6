package eth_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var coop = ethtest.OnChainBuilderIn(eth.Newest)

// offer validates s and returns the bid that a proposer would be served.
func (f *fixture) offer(tb testing.TB, s ethtest.Submission, paymentCap eth.Gwei, isSSZ bool) (*auction.Bid, ethtest.PayloadBid) {
	tb.Helper()
	bid, err := f.validate(s)
	require.NoError(tb, err)
	served, err := coop.SignBid(f.network, bid, paymentCap)
	require.NoError(tb, err)
	offered, err := ethtest.ParsePayloadBid(map[bool][]byte{true: served.SSZ(), false: served.JSON()}[isSSZ], isSSZ)
	require.NoError(tb, err)
	return bid, offered
}

// The envelope is decoded and hashed by go-eth2-client and go-ethereum.
func TestBidBecomesAPublishableEnvelope(t *testing.T) {
	for fork := eth.Gloas; fork.Known(); fork++ {
		t.Run(fork.String(), func(t *testing.T) { bidBecomesAnEnvelope(t, fork) })
	}
}

func bidBecomesAnEnvelope(t *testing.T, fork eth.Fork) {
	for blobs, isSSZ := range map[int]bool{0: true, 2: false} {
		f := newFixture(fork, 200_000, blobs)
		s := f.submit()
		require.NoError(t, f.network.CheckPayment(fork, s.Payload))
		bid, offered := f.offer(t, s, eth.NoCap, isSSZ)
		require.Equal(t, s.Trace.Value, offered.Value())

		signed := offered.SignBlock(f.network, f.attributes)
		require.NoError(t, signed.Check(f.network, f.attributes, coop.KeyIn(fork)))
		block, err := eth.ParseBeaconBlock(f.network, map[bool][]byte{true: signed.SSZ(), false: signed.JSON()}[isSSZ], isSSZ)
		require.NoError(t, err)
		require.NoError(t, block.Fits(f.attributes))
		require.NoError(t, block.Verify(f.network, f.attributes.Proposer))
		require.NoError(t, block.VerifyBid(f.network, coop.KeyIn(fork)))
		requireRefusal(t, block.VerifyBid(f.network, ethtest.KeyIn(fork, ethtest.Relay())), auction.UnknownBid, "not signed")
		require.Equal(t, bid.Seal, block.Seal)

		contents, err := coop.SignEnvelope(f.network, block, s.Payload)
		require.NoError(t, err)
		envelope, err := ethtest.ParseEnvelope(fork, contents)
		require.NoError(t, err)
		require.NoError(t, envelope.Check(f.network, signed, f.attributes, coop.KeyIn(fork)))
	}
}

func TestABidPromisesNoMoreThanItsBlockPaysAndNoStake(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	f.bid.Value = auction.Wei(5_999_999_999)
	for paymentCap, want := range map[eth.Gwei]int{eth.NoCap: 5, 6: 5, 2: 2, 0: 0} {
		_, offered := f.offer(t, f.submit(), paymentCap, true)
		require.EqualValues(t, want, offered.Message.ExecutionPayment)
		require.Zero(t, offered.Message.Value)
	}

	bid, offered := f.offer(t, f.submit(), eth.NoCap, true)
	offered.Message.Value = 1
	block, err := eth.ParseBeaconBlock(f.network, offered.SignBlock(f.network, f.attributes).SSZ(), true)
	require.NoError(t, err)
	require.NotEqual(t, bid.Seal, block.Seal)
}

func TestEachForkHasOneFlow(t *testing.T) {
	before, after := newFixture(eth.Fulu, 2000, 0), newFixture(eth.Gloas, 2000, 0)
	fuluBid, header := before.accept(t, before.submit())
	gloasBid, offered := after.offer(t, after.submit(), eth.NoCap, true)

	_, err := eth.ParseBlindedBlock(after.network, before.signBlock(t, header).SSZ(), true)
	requireRefusal(t, err, auction.UnknownFork, "no blinded blocks")
	_, err = eth.ParseBeaconBlock(before.network, offered.SignBlock(after.network, after.attributes).SSZ(), true)
	requireRefusal(t, err, auction.UnknownFork, "no envelopes")
	_, err = eth.SignBid(after.network, ethtest.Relay(), gloasBid)
	require.Error(t, err)
	_, err = coop.SignBid(before.network, fuluBid, eth.NoCap)
	require.Error(t, err)

	_, err = eth.SplitSSZ(eth.Gloas, before.submit().SSZ())
	requireRefusal(t, err, auction.Malformed, "gloas execution payload")
	_, err = eth.SplitSSZ(eth.Fulu, after.submit().SSZ())
	requireRefusal(t, err, auction.Malformed, "fulu execution payload")
	_, err = eth.SplitJSON(eth.Gloas, before.submit().JSON())
	requireRefusal(t, err, auction.Malformed, "block_access_list")
}

func TestFaultyGloasPayloadsAreRefused(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	withList := func(list ...byte) func(*eth.Frame, payload.Payload) {
		return func(_ *eth.Frame, p payload.Payload) { p[1] = payload.NewPiece(list) }
	}
	for _, c := range []struct {
		code   auction.Code
		cause  string
		change func(*eth.Frame, payload.Payload)
	}{
		{auction.BadPayload, "block hash", withList(0xc0)},
		{auction.BadPayload, "not an RLP list", withList()},
		{auction.BadPayload, "must have 1 bytes", withList(0xc0, 0)},
		{auction.BadPayload, "must have 16384 bytes", withList(0xfa, 0xff, 0xff, 0xff)},
		{auction.WrongAttributes, "slot_number", func(f *eth.Frame, _ payload.Payload) { f.SlotNumber++ }},
		{auction.BadPayload, "block hash", func(f *eth.Frame, _ payload.Payload) { f.Requests.BuilderExits = nil }},
		{auction.Malformed, "over its limit", func(f *eth.Frame, _ payload.Payload) {
			f.Requests.BuilderExits = slices.Repeat([]*gloas.BuilderExitRequest{{}}, 17)
		}},
	} {
		s := f.submit()
		frame, err := eth.ParseFrame(eth.Gloas, s.Payload[0].Data)
		require.NoError(t, err)
		c.change(frame, s.Payload)
		encoded, err := frame.SSZ()
		require.NoError(t, err)
		s.Payload[0] = payload.NewPiece(encoded)
		_, err = f.validate(s)
		requireRefusal(t, err, c.code, c.cause)
	}
}

func TestRequestAuth(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	for _, isSSZ := range []bool{true, false} {
		body := ethtest.Encode(&builderapi.BuilderPreferencesRequest{
			Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 7}, Auth: ethtest.RequestAuth(f.network, 9, proposerIndex, ethtest.URL),
		}, isSSZ)
		paymentCap, auth, err := eth.ParseBuilderPreferences(body, isSSZ)
		require.NoError(t, err)
		require.EqualValues(t, 7, paymentCap)
		require.True(t, auth.SignedBy(f.network, f.attributes.Proposer))
		auth.Slot++
		require.False(t, auth.SignedBy(f.network, f.attributes.Proposer))
	}
	for _, body := range []string{"", "null", "{}", `{"message":null}`} {
		_, err := eth.ParseRequestAuth([]byte(body), false)
		requireRefusal(t, err, auction.Malformed, "request auth")
	}
	for data, want := range map[string]bool{
		"relay.test": true, "https://relay.test": true, "https://0xabc@Relay.Test:443/": true, "relay.test:9062": true,
		"": false, "other.test": false, "relay.test.other.test": false, "https://relay.test@other.test": false, "https://other.test/relay.test": false,
	} {
		require.Equal(t, want, eth.RequestAuth{Data: data}.Names(ethtest.URL), data)
	}
}

func TestPreferencesForTheForksFirstEpochMayHaveEitherVersion(t *testing.T) {
	fulu, crossing := newFixture(eth.Fulu, 2000, 0), newFixture(eth.Gloas, 2000, 0)
	ethtest.Schedule(crossing.network, eth.Gloas, 3)
	verify := func(signedOn *eth.Network, slot auction.Slot) error {
		preferences, err := eth.ParsePreferences(ethtest.Encode(ethtest.Preferences(signedOn, slot, proposerIndex), false))
		require.NoError(t, err)
		_, err = preferences.Verify(crossing.network, crossing.attributes.Proposer)
		return err
	}
	require.NoError(t, verify(crossing.network, 100))
	require.NoError(t, verify(fulu.network, 100))
	requireRefusal(t, verify(fulu.network, 128), auction.BadSignature, "preferences")
}

// BenchmarkAccessList has a bid whose transactions are known, as most of a builder's next bid's are.
func BenchmarkAccessList(b *testing.B) {
	for _, size := range []int{0, 100_000, 500_000, 2_000_000} {
		f := newFixture(eth.Gloas, 700_000, 0)
		f.bid.AccessListBytes = size
		s := f.submit()
		_, offered := f.offer(b, s, eth.NoCap, true)
		block, err := eth.ParseBeaconBlock(f.network, offered.SignBlock(f.network, f.attributes).SSZ(), true)
		require.NoError(b, err)
		b.Run(fmt.Sprint("validate/", size), func(b *testing.B) {
			for b.Loop() {
				_, err = f.validate(s)
			}
		})
		require.NoError(b, err)
		b.Run(fmt.Sprint("envelope/", size), func(b *testing.B) {
			for b.Loop() {
				_, err = coop.SignEnvelope(f.network, block, s.Payload)
			}
		})
		require.NoError(b, err)
	}
}

func TestTransactionsThatCameForTheFirstGloasSlotGiveALastFuluBidItsRoot(t *testing.T) {
	f := newFixture(eth.Fulu, 20_000, 0)
	s := f.submit()
	want, _ := f.accept(t, s)
	crossing := newFixture(eth.Gloas, 2000, 0).network
	ethtest.Schedule(crossing, eth.Gloas, 4)
	f.validator = eth.NewValidator(crossing)
	require.NoError(t, f.validator.CheckTransactions(128, f.body.Transactions))
	got, _ := f.accept(t, s)
	require.Equal(t, want, got)
}
