package eth_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestGloasAndHezeDoNotTakeEachOthersForms(t *testing.T) {
	before, after := newFixture(eth.Gloas, 2000, 0), newFixture(eth.Heze, 2000, 0)
	for from, to := range map[*fixture]*fixture{before: after, after: before} {
		from.bid.Requests = nil // so that both forks give the same block hash
		s := from.submit()
		_, err := to.validate(s)
		requireRefusal(t, err, auction.Malformed, "seven in Heze")

		_, offered := from.offer(t, s, eth.NoCap, true)
		signed := offered.SignBlock(from.network, from.attributes)
		for isSSZ, body := range map[bool][]byte{true: signed.SSZ(), false: signed.JSON()} {
			_, err = eth.ParseBeaconBlock(to.network, body, isSSZ)
			if from == after && !isSSZ && err == nil { // the library fills in what Gloas's JSON lacks
				block, _ := eth.ParseBeaconBlock(to.network, body, isSSZ)
				requireRefusal(t, block.Verify(to.network, to.attributes.Proposer), auction.BadSignature, "proposer")
				continue
			}
			requireRefusal(t, err, auction.Malformed, "signed beacon block")
		}
	}
	_, err := eth.SplitJSON(eth.Heze, before.submit().JSON())
	requireRefusal(t, err, auction.Malformed, "seven")
}

func TestABidIsNotSignedOnceItsForkHasMoved(t *testing.T) {
	for was, is := range map[eth.Fork]eth.Fork{eth.Heze: eth.Gloas, eth.Gloas: eth.Heze} {
		f := newFixture(was, 2000, 0)
		bid, _ := f.offer(t, f.submit(), eth.NoCap, true)
		f.network.Revise(newFixture(is, 2000, 0).network.Current())
		_, err := coop.SignBid(f.network, bid, eth.NoCap)
		requireRefusal(t, err, auction.Unavailable, "built for "+was.String())
	}
}

func TestKeyRequestsAreInTheBlockHashAndHaveLimits(t *testing.T) {
	f := newFixture(eth.Heze, 2000, 0)
	fromJSON, err := eth.SplitJSON(eth.Heze, f.submit().JSON())
	require.NoError(t, err)
	require.Equal(t, f.submit().Payload, fromJSON)
	_, err = eth.SplitJSON(eth.Heze, bytes.Replace(f.submit().JSON(), []byte(`"pq_data"`), []byte(`"other"`), 1))
	requireRefusal(t, err, auction.Malformed, "submission")

	for _, resize := range []func(*eth.Requests, int){
		func(r *eth.Requests, n int) { r.ValidatorKeys = slices.Repeat(r.ValidatorKeys[:1], n) },
		func(r *eth.Requests, n int) { r.BuilderKeys = slices.Repeat(r.BuilderKeys[:1], n) },
	} {
		f.bid.Requests = ethtest.Requests(eth.Heze)
		resize(f.bid.Requests, 1025)
		_, err := f.validate(f.submit())
		requireRefusal(t, err, auction.Malformed, "over its limit")

		resize(f.bid.Requests, 1024)
		s := f.submit()
		_, err = f.validate(s)
		require.NoError(t, err)

		frame, err := eth.ParseFrame(eth.Heze, s.Payload[0].Data)
		require.NoError(t, err)
		resize(frame.Requests, 1023)
		encoded, err := frame.SSZ()
		require.NoError(t, err)
		s.Payload[0] = payload.NewPiece(encoded)
		_, err = f.validate(s)
		requireRefusal(t, err, auction.BadPayload, "block hash")
	}
}

func FuzzGloasBlock(f *testing.F) { fuzzBlock(f, eth.Gloas) }

func FuzzHezeBlock(f *testing.F) { fuzzBlock(f, eth.Heze) }

func FuzzIzarBlock(f *testing.F) { fuzzBlock(f, eth.Izar) }

func fuzzBlock(f *testing.F, fork eth.Fork) {
	f.Helper()
	x := newFixture(fork, 2000, 0)
	_, offered := x.offer(f, x.submit(), eth.NoCap, true)
	signed := offered.SignBlock(x.network, x.attributes)
	f.Add(signed.SSZ(), true)
	f.Add(signed.JSON(), false)
	f.Add([]byte(`{"message":{"slot":"100","body":null}}`), false)
	f.Fuzz(func(t *testing.T, body []byte, isSSZ bool) {
		block, err := eth.ParseBeaconBlock(x.network, body, isSSZ)
		if err != nil {
			requireRefusal(t, err, auction.Malformed, "signed beacon block")
			return
		}
		again, err := ethtest.ParseBeaconBlock(fork, block.SSZ())
		require.NoError(t, err)
		require.Equal(t, again.Root(), block.Root)
	})
}
