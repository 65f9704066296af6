// Package gethtest has go-ethereum build and execute a builder's block, on a small state that has
// the payment forwarder. It links the whole EVM, so only tests may import it.
package gethtest

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethblock"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// forwarderCode is the account's code on mainnet.
var forwarderCode = common.FromHex("5f358060e01c4218600f5760401cff5b5f5ffd00")

// Block is an executed block, signed as a bid.
type Block struct {
	ethtest.Submission
	// Paid is whether its last transaction succeeded, and Gain is what the block added to the fee recipient's balance.
	Paid bool
	Gain *big.Int
}

// Build executes transactions from ethtest.Wallet, on a state that also has some accounts.
func Build(tb testing.TB, bid ethtest.Bid, coinbase eth.Address, accounts types.GenesisAlloc, transactions ...payload.Piece) Block {
	tb.Helper()
	a := bid.Attributes
	fork, err := bid.Network.ForkAt(a.Slot)
	require.NoError(tb, err)
	header := &types.Header{
		ParentHash: common.Hash(a.ParentHash), Coinbase: common.Address(coinbase), Difficulty: common.Big0,
		Number: new(big.Int).SetUint64(a.ParentNumber + 1), GasLimit: bid.GasLimit, Time: a.Timestamp, MixDigest: common.Hash(a.PrevRandao),
		BaseFee: big.NewInt(ethtest.BaseFee), BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash(a.ParentRoot)),
	}
	config := *params.AllDevChainProtocolChanges
	config.ChainID, config.BogotaTime = common.Big1, nil
	if fork >= eth.Gloas {
		config.AmsterdamTime, header.SlotNumber = new(uint64), new(uint64(a.Slot))
	}
	world, recipient := newState(tb, config.Rules(header.Number, true, header.Time), accounts), common.Address(bid.FeeRecipient)
	before := world.GetBalance(recipient).ToBig()
	draft := gethblock.Begin(chain{config: &config}, world, header)
	for _, piece := range transactions {
		transaction := new(types.Transaction)
		require.NoError(tb, transaction.UnmarshalBinary(piece.Data))
		require.NoError(tb, draft.Add(tb.Context(), transaction))
	}
	block, receipts, err := draft.Finish(tb.Context(), a.Withdrawals)
	require.NoError(tb, err)
	signed, err := gethblock.Sign(bid, block)
	require.NoError(tb, err)
	return Block{
		Submission: signed,
		Paid:       receipts[len(receipts)-1].Status == types.ReceiptStatusSuccessful,
		Gain:       before.Sub(world.GetBalance(recipient).ToBig(), before),
	}
}

func newState(tb testing.TB, rules params.Rules, accounts types.GenesisAlloc) *state.StateDB {
	tb.Helper()
	database := state.NewDatabaseForTesting()
	world, err := state.New(types.EmptyRootHash, database)
	require.NoError(tb, err)
	own := types.GenesisAlloc{
		common.Address(eth.Forwarder):  {Nonce: 1, Code: forwarderCode},
		common.Address(ethtest.Wallet): {Balance: new(big.Int).Lsh(common.Big1, 80)},
	}
	for _, alloc := range []types.GenesisAlloc{core.SystemContractAllocs(), own, accounts} {
		for address, account := range alloc {
			world.SetNonce(address, account.Nonce, tracing.NonceChangeGenesis)
			world.SetCode(address, account.Code, tracing.CodeChangeGenesis)
			if account.Balance != nil {
				world.SetBalance(address, uint256.MustFromBig(account.Balance), tracing.BalanceIncreaseGenesisBalance)
			}
		}
	}
	root, err := world.Commit(rules, 0)
	require.NoError(tb, err)
	world, err = state.New(root, database)
	require.NoError(tb, err)
	return world
}

// chain has no blocks, since the parent is known only by its hash.
type chain struct {
	consensus.ChainHeaderReader
	config *params.ChainConfig
}

func (c chain) Config() *params.ChainConfig { return c.config }
func (chain) Engine() consensus.Engine      { return beacon.New(ethash.NewFaker()) }
