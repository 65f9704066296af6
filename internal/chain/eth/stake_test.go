package eth_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The contract is go-ethereum's copy of the real one.
func TestTheContractTurnsADepositIntoAValidRequest(t *testing.T) {
	network := ethtest.Network(eth.Gloas, genesis, 1)
	tx := eth.BuilderDeposit(network, 1, coop.Key, ethtest.CoopOwner, 2_500_000_000)
	world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	require.NoError(t, err)
	sender := common.Address{1}
	world.SetCode(params.BuilderDepositAddress, params.BuilderDepositCode, tracing.CodeChangeGenesis)
	world.SetBalance(sender, uint256.MustFromBig(tx.Value.ToInt()), tracing.BalanceIncreaseGenesisBalance)
	_, _, err = runtime.Call(tx.To, tx.Data, &runtime.Config{State: world, Origin: sender, Value: tx.Value.ToInt()})
	require.NoError(t, err)
	queued, _, err := runtime.Call(params.BuilderDepositAddress, nil, &runtime.Config{State: world, Origin: params.SystemAddress})
	require.NoError(t, err)

	request, err := ethtest.ReadDeposit(network, tx)
	require.NoError(t, err)
	require.Equal(t, queued, ethtest.Encode(request, true))
	require.EqualValues(t, 2_500_000_000, request.Amount)
	require.Equal(t, slices.Concat([]byte{0xb0}, make([]byte, 11), ethtest.CoopOwner[:]), request.WithdrawalCredentials)

	network.GenesisVersion[0]++
	_, err = ethtest.ReadDeposit(network, tx)
	require.ErrorContains(t, err, "would be lost")
}

func TestTheContractsTakeATopUpAndAnExit(t *testing.T) {
	queue := func(tx eth.Transaction, code []byte) []byte {
		world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
		require.NoError(t, err)
		sender := common.Address(ethtest.CoopOwner)
		world.SetCode(tx.To, code, tracing.CodeChangeGenesis)
		world.SetBalance(sender, uint256.MustFromBig(tx.Value.ToInt()), tracing.BalanceIncreaseGenesisBalance)
		_, _, err = runtime.Call(tx.To, tx.Data, &runtime.Config{State: world, Origin: sender, Value: tx.Value.ToInt()})
		require.NoError(t, err)
		queued, _, err := runtime.Call(tx.To, nil, &runtime.Config{State: world, Origin: params.SystemAddress})
		require.NoError(t, err)
		return queued
	}
	builder := coop.Key.Public()
	require.Equal(t, slices.Concat(ethtest.CoopOwner[:], builder[:]), queue(eth.BuilderExit(1, ethtest.CoopOwner, builder, eth.ExitFee), params.BuilderExitCode))

	topUp := eth.BuilderTopUp(1, builder, ethtest.CoopOwner, 3e9)
	request, err := ethtest.ReadDeposit(ethtest.Network(eth.Gloas, genesis, 1), topUp, func(key auction.PublicKey) bool { return key == builder })
	require.NoError(t, err)
	require.EqualValues(t, 3e9, request.Amount)
	require.Equal(t, ethtest.Encode(request, true), queue(topUp, params.BuilderDepositCode))
}

func TestABlockThatPaysTheWalletIsBidFromTheStake(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	f.bid.FeeRecipient, f.bid.Value = ethtest.CoopWallet, auction.Wei(7e9+999)
	s := f.submit()
	_, err := f.validate(s)
	requireRefusal(t, err, auction.WrongFeeRecipient, "registered")

	f.registration.Wallet = ethtest.CoopWallet
	bid, offered := f.offer(t, s, 0, true)
	require.NoError(t, offered.Check(f.network, f.attributes, coop.Key.Public()))
	require.EqualValues(t, 7, offered.Message.Value)
	require.Zero(t, offered.Message.ExecutionPayment)
	sealOf := func() auction.Hash {
		block, err := eth.ParseBeaconBlock(f.network, offered.SignBlock(f.network, f.attributes).SSZ(), true)
		require.NoError(t, err)
		return block.Seal
	}
	require.Equal(t, bid.Seal, sealOf())
	offered.Message.Value++
	require.NotEqual(t, bid.Seal, sealOf(), "the payload does not repay this debt")

	for _, recipient := range []eth.Address{{1}, ethtest.CoopWallet} {
		f.registration.FeeRecipient = recipient
		elsewhere, _ := f.offer(t, s, 0, true)
		require.Equal(t, bid.Seal, elsewhere.Seal, "a relay that heard other preferences must deliver the same payload")
	}
}

func TestOtherLayoutsAreToldWhichIsWanted(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	f.bid.Requests = nil
	s, fulu := f.submit(), newFixture(eth.Fulu, 2000, 0).submit()
	ssz := s.SSZ()
	threeLists := binary.LittleEndian.AppendUint32(nil, 12)
	for name, body := range map[string][]byte{
		"a payload with no access list": fulu.SSZ(),
		"three lists of requests":       slices.Concat(ssz[:len(ssz)-20], bytes.Repeat(threeLists, 3)),
		"a parent root in the trace":    slices.Concat(ssz[:236], make([]byte, 32), ssz[236:]),
	} {
		var err error
		if s.Payload, err = eth.SplitSSZ(eth.Gloas, body); err == nil {
			_, err = f.validate(s)
		}
		require.ErrorContains(t, err, "SignedBidSubmissionV6", name)
	}
	_, err := eth.SplitJSON(eth.Gloas, fulu.JSON())
	requireRefusal(t, err, auction.Malformed, "SignedBidSubmissionV6")
	_, err = eth.MessageFromJSON(bytes.Replace(f.submit().JSON(), []byte(`"slot":`), []byte(`"parent_block_root":"0x00","slot":`), 1))
	requireRefusal(t, err, auction.Malformed, "SignedBidSubmissionV6")
}

// The contract's first word is its excess of requests, from which it works out its fee.
func TestAnExitIsTakenThoughTheQueueIsCrowded(t *testing.T) {
	for fee, taken := range map[eth.Gwei]bool{1: false, eth.ExitFee: true} {
		tx, sender := eth.BuilderExit(1, ethtest.CoopOwner, coop.Key.Public(), fee), common.Address(ethtest.CoopOwner)
		world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
		require.NoError(t, err)
		world.SetCode(tx.To, params.BuilderExitCode, tracing.CodeChangeGenesis)
		world.SetState(tx.To, common.Hash{}, uint256.NewInt(400).Bytes32())
		world.SetBalance(sender, uint256.MustFromBig(tx.Value.ToInt()), tracing.BalanceIncreaseGenesisBalance)
		_, _, err = runtime.Call(tx.To, tx.Data, &runtime.Config{State: world, Origin: sender, Value: tx.Value.ToInt()})
		require.Equal(t, taken, err == nil, err)
	}
}
