package validation

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestABidOfStakeNeverStandsOnCollateral(t *testing.T) {
	for _, paid := range []struct{ trustless, recipient eth.Address }{{}, {trustless: ethtest.CoopWallet}, {recipient: ethtest.CoopWallet}} {
		w, under := newWorldOn(t, gloas, gloasAttributes), registration
		w.launched, under.Wallet = false, ethtest.CoopWallet
		w.Covers, w.Simulate = func(*auction.Rank) bool { return true }, func(context.Context, blocksim.Block) error { return nil }
		w.SuitedTo = func(*eth.SignedTrace) ([]*eth.Attributes, []eth.Registration, error) {
			return []*eth.Attributes{gloasAttributes}, []eth.Registration{under}, nil
		}
		bid := ethtest.NewBid(gloas, gloasAttributes, ethtest.Builder(0), auction.Wei(1e11))
		bid.Wallet, bid.FeeRecipient = paid.trustless, cmp.Or(paid.recipient, bid.FeeRecipient)
		upload, err := w.run(t, bid.Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0)), nil)
		require.NoError(t, err)
		require.Equal(t, cmp.Or(paid.trustless, paid.recipient) == eth.Address{}, upload.Secured)
	}
}

func TestForgedBlobsAreNotTheSimulatorsToJudge(t *testing.T) {
	body := ethtest.NewBody(eth.Fulu, 1, 5000, 1)
	forged := slices.Clone(body.Blobs[0].Piece.Data)
	forged[len(forged)/2]++
	body.Blobs[0].Piece = payload.NewPiece(forged)
	w, judged := newWorld(t), make(chan struct{})
	w.voters, w.check = []roster.RelayID{1}, func(roster.RelayID) error { <-judged; return errDown }
	w.Simulate = func(context.Context, blocksim.Block) error {
		defer close(judged)
		return auction.Refuse(auction.SimulationFailed, "invalid blobs bundle")
	}
	_, err := w.run(t, submit(body), nil)
	require.ErrorContains(t, err, "invalid KZG proof")
}

func TestAPessimisticBidNeverStandsOnCollateral(t *testing.T) {
	for _, pessimistic := range []bool{false, true} {
		w := newWorld(t)
		w.launched, w.pessimistic = false, pessimistic
		w.Covers, w.Simulate = func(*auction.Rank) bool { return true }, func(context.Context, blocksim.Block) error { return nil }
		upload, err := w.run(t, submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0)), nil)
		require.NoError(t, err)
		require.Equal(t, !pessimistic, upload.Secured)
	}
}
