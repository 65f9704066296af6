package eth_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestAPaymentThatFailsIsRefusedBeforeGloas(t *testing.T) {
	f := newFixture(eth.Fulu, 0, 0)
	to, contract := f.bid.FeeRecipient, types.Account{Code: common.FromHex("5f5fa000")}
	block := gethtest.Build(t, f.bid, ethtest.Wallet, types.GenesisAlloc{common.Address(to): contract}, ethtest.Payment(to, f.bid.Value))
	require.False(t, block.Paid, "21,000 gas leaves none for the recipient's code")

	var breach error
	if _, err := f.validate(block.Submission); err == nil && f.network.CheckPayment(f.fork, block.Payload) == nil {
		breach = errors.New("a relay with no simulator takes a block whose payment fails")
	}
	knownbug.Expect(t, "D12", breach)
}

func TestABlockThatPaysAndOneThatDoesNotDifferOnlyInTheirRoots(t *testing.T) {
	f := newFixture(eth.Fulu, 0, 0)
	to := f.bid.FeeRecipient
	withoutRoots := func(recipient types.Account, pays bool) (*eth.Frame, []payload.Piece) {
		block := gethtest.Build(t, f.bid, ethtest.Wallet, types.GenesisAlloc{common.Address(to): recipient}, ethtest.Payment(to, f.bid.Value))
		require.Equal(t, pays, block.Paid)
		body, err := submission.Sort(f.fork, block.Payload)
		require.NoError(t, err)
		frame, err := eth.ParseFrame(f.fork, body.Frame.Whole)
		require.NoError(t, err)
		e := frame.Execution
		e.StateRoot, e.ReceiptsRoot, e.BlockHash = [32]byte{}, [32]byte{}, [32]byte{}
		frame.Trace.BlockHash, frame.Trace.Signature = auction.Hash{}, eth.Signature{}
		return frame, body.Transactions
	}
	paying, payment := withoutRoots(types.Account{Nonce: 1}, true)
	failing, failure := withoutRoots(types.Account{Code: common.FromHex("5f5fa000")}, false)
	require.Equal(t, paying, failing)
	require.Equal(t, payment, failure)
}

func TestNoOneMemberCanBidTheStake(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	f.registration.Wallet, f.bid.FeeRecipient, f.bid.Value = ethtest.CoopWallet, ethtest.CoopWallet, auction.Wei(18e18)
	bid, err := f.validate(f.submit())
	require.NoError(t, err)

	var breach error
	if served, err := coop.SignBid(f.network, bid, 0); err == nil && served.Staked {
		breach = errors.New("the key that every relay holds is enough to bid 18 ETH of the stake")
	}
	knownbug.Expect(t, "D14", breach)
}
