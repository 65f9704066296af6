package eth_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func newCommonFixture(blobs int) *fixture {
	f := newFixture(eth.Gloas, 3000, blobs)
	f.bid.Common, f.registration.Wallet = true, ethtest.CoopWallet
	return f
}

// merkleize works a root out from chunks, without the SSZ library.
func merkleize(leaves int, chunks ...[]byte) []byte {
	level := make([]byte, 32*leaves)
	for i, chunk := range chunks {
		copy(level[32*i:], chunk)
	}
	for ; len(level) > 32; level = level[:len(level)/2] {
		for at := 0; at < len(level); at += 64 {
			copy(level[at/2:], new(sha256.Sum256(level[at : at+64]))[:])
		}
	}
	return level
}

func messageIn(t *testing.T, text []byte) map[string]any {
	t.Helper()
	var s struct{ Message map[string]any }
	require.NoError(t, json.Unmarshal(text, &s))
	return s.Message
}

func TestTheCommonLayoutIsThatOfHelixAndUltraSound(t *testing.T) {
	f := newCommonFixture(1)
	s := f.submit()
	b := s.SSZ()
	require.Equal(t, f.attributes.ParentRoot[:], b[236:268])
	require.EqualValues(t, 376, binary.LittleEndian.Uint32(b[268:]))
	traceRoot := merkleize(16, b[:8], b[8:40], b[40:72], merkleize(2, b[72:120]), merkleize(2, b[120:168]), b[168:188], b[188:196], b[196:204], b[204:236])
	require.True(t, eth.Verify(s.Trace.Builder, auction.Hash(merkleize(2, traceRoot, b[236:268])), f.network.BuilderDomain(), eth.Signature(b[280:376])))
	message := messageIn(t, s.JSON())
	require.Equal(t, f.attributes.ParentRoot.String(), message["parent_block_root"])
	require.Len(t, message["trace"], 9)

	fromSSZ, err := eth.SplitSSZ(f.fork, b)
	require.NoError(t, err)
	fromJSON, err := eth.SplitJSON(f.fork, s.JSON())
	require.NoError(t, err)
	require.Equal(t, []auction.Hash{s.Payload.Root(), s.Payload.Root()}, []auction.Hash{fromSSZ.Root(), fromJSON.Root()})
	trace, err := eth.TraceFromJSON(s.JSON())
	require.NoError(t, err)
	require.Equal(t, s.Trace, trace)
	trace.ParentRoot = auction.Hash{}
	require.Error(t, trace.Verify(f.network), "the signature must not pass for one in reth's layout")

	_, err = eth.SplitSSZ(eth.Fulu, b)
	requireRefusal(t, err, auction.Malformed, "only from Gloas on")
	_, err = eth.TraceFromPrefix(slices.Concat(b[:236], make([]byte, 32), b[268:]))
	requireRefusal(t, err, auction.Malformed, "is zero")
}

func TestARootThatStartsLikeAnOffsetIsStillARoot(t *testing.T) {
	f := newCommonFixture(0)
	binary.LittleEndian.PutUint32(f.attributes.ParentRoot[:], eth.PrefixSize)
	_, err := f.validate(f.submit())
	require.NoError(t, err)
}

func TestTheSignedRootMustBeTheBlocks(t *testing.T) {
	f := newCommonFixture(0)
	s := f.submit()
	frame, err := eth.ParseFrame(f.fork, s.Payload[0].Data)
	require.NoError(t, err)
	frame.Trace.ParentRoot[0]++
	frame.Trace = frame.Trace.Signed(f.network, f.bid.Builder)
	encoded, err := frame.SSZ()
	require.NoError(t, err)
	s.Trace, s.Payload[0] = frame.Trace, payload.NewPiece(encoded)
	_, err = f.validate(s)
	requireRefusal(t, err, auction.WrongAttributes, "unknown parent beacon block root")
}

func TestATrustlessBidNamesTheProposerAndIsBidFromTheStake(t *testing.T) {
	f := newCommonFixture(1)
	f.bid.Wallet = ethtest.CoopWallet
	s := f.submit()
	bid, err := f.validate(s)
	require.NoError(t, err)
	require.Equal(t, []auction.Hash{f.body.Blobs[0].Piece.Name}, eth.BlobNames(bid))
	header, err := eth.ParseHeader(bid)
	require.NoError(t, err)
	require.Equal(t, s.Trace, header.Trace())
	require.Equal(t, f.registration.FeeRecipient, header.Trace().FeeRecipient)
	require.Equal(t, len(f.body.Transactions)+2, header.NumTx)

	served, err := eth.OnChainBuilder{Key: ethtest.Relay()}.SignBid(f.network, bid, eth.NoCap)
	require.NoError(t, err)
	offered, err := ethtest.ParsePayloadBid(served.SSZ(), true)
	require.NoError(t, err)
	require.EqualValues(t, 1e9, offered.Message.Value)
	require.Zero(t, offered.Message.ExecutionPayment)

	simulated, err := eth.SimulationJSON(f.fork, s.Payload, s.Trace.Wallet)
	require.NoError(t, err)
	text, err := io.ReadAll(simulated)
	require.NoError(t, err)
	require.Len(t, messageIn(t, text), 9)
	require.Regexp(t, "(?i)"+ethtest.CoopWallet.String(), messageIn(t, text)["proposer_fee_recipient"])

	f.registration.Wallet[0]++
	_, err = f.validate(s)
	requireRefusal(t, err, auction.Unavailable, "wallet changed")
	f.registration.Wallet, f.bid.FeeRecipient = ethtest.CoopWallet, eth.Address{1}
	_, err = f.validate(f.submit())
	requireRefusal(t, err, auction.WrongFeeRecipient, "the proposer registered")
}

func TestABidCannotBeReplayedAsTheOtherType(t *testing.T) {
	f := newCommonFixture(0)
	for right, wallets := range map[string][2]eth.Address{"trusted": {1: ethtest.CoopWallet}, "trustless-full": {0: ethtest.CoopWallet}} {
		f.bid.Wallet = wallets[0]
		s := f.submit()
		honest := s.Trace.ID()
		s.Trace.Wallet = wallets[1]
		require.NoError(t, s.Trace.Verify(f.network))
		require.NotEqual(t, honest, s.Trace.ID())
		_, err := f.validate(s)
		requireRefusal(t, err, eth.WrongBidType, "must be "+right)
	}
}

func TestABlockThatMayPayBothPayeesHasOneType(t *testing.T) {
	f := newCommonFixture(0)
	f.bid.Payment = ethtest.Payment(eth.Address{9}, f.bid.Value) // a contract, which the access list shows to pay the proposer
	s := f.submit()
	s.Trace.Wallet = ethtest.CoopWallet
	_, err := f.validate(s)
	requireRefusal(t, err, eth.WrongBidType, "may pay the proposer")
}

func TestABlockThatEndsInPayingAContractOfTheProposersHasOneType(t *testing.T) {
	f := newCommonFixture(0)
	// The contract passes the money on, so the access list shows only the wallet's income.
	f.bid.Payment, f.bid.Wallet = ethtest.Payment(f.bid.FeeRecipient, f.bid.Value), ethtest.CoopWallet
	s := f.submit()
	s.Trace.Wallet = ethtest.CoopWallet
	_, err := f.validate(s)
	requireRefusal(t, err, eth.WrongBidType, "must be trusted")
	s.Trace.Wallet = eth.Address{}
	_, err = f.validate(s)
	require.NoError(t, err)
}

func FuzzCommonSubmission(f *testing.F) {
	s := newCommonFixture(0).submit()
	f.Add(s.SSZ())
	f.Add(s.JSON())
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = eth.TraceFromPrefix(body)
		if pieces, err := eth.SplitSSZ(eth.Gloas, body); err == nil {
			require.Equal(t, body, eth.JoinSSZ(eth.Gloas, pieces))
		}
		if pieces, err := eth.SplitJSON(eth.Gloas, body); err == nil {
			ranked, _ := eth.TraceFromJSON(body)
			stored, _ := eth.TraceFromPrefix(pieces[0].Data)
			require.Equal(t, ranked, stored)
		}
	})
}
