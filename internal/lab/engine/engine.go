// Package engine is the lab's execution layer: go-ethereum on a made-up state in memory. It builds
// builders' blocks from a pool of signed transactions, simulates them, and executes each winner.
//
// It shares a binary with the relay, so nothing here may take time or memory before New is called.
package engine

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethblock"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Engine is one chain of execution blocks in Gloas. It is safe for concurrent use.
type Engine struct {
	chain *core.BlockChain
	// gas is about what each bid uses. It is half of the limit, so the base fee holds still.
	gas   uint64
	seed  uint64
	users []account
}

// New returns a chain at genesis, whose bids use about so much gas. It must be closed.
func New(gas, seed uint64) (*Engine, error) {
	e := &Engine{gas: gas, seed: seed}
	for i := range poolBlocks * gas / meanGas {
		e.users = append(e.users, newAccount("user", i))
	}
	config := core.DefaultConfig().WithStateScheme(rawdb.PathScheme)
	config.TrieCleanLimit, config.SnapshotLimit = 32, 32
	var err error
	e.chain, err = core.NewBlockChain(rawdb.NewMemoryDatabase(), genesis(2*gas, e.users), beacon.New(ethash.NewFaker()), config)
	if err != nil {
		return nil, err
	}
	return e, nil
}

// Close ends the chain's own goroutines.
func (e *Engine) Close() { e.chain.Stop() }

// Genesis returns the first block's hash, and the gas limit of all.
func (e *Engine) Genesis() (_ auction.Hash, gasLimit uint64) {
	return auction.Hash(e.chain.Genesis().Hash()), e.chain.Genesis().GasLimit()
}

// Import executes a block, and makes it the head if it is valid.
func (e *Engine) Import(block *types.Block) error {
	_, err := e.chain.InsertChain(types.Blocks{block})
	return err
}

// Empty returns the block that a proposer with no bid makes.
func (e *Engine) Empty(a *eth.Attributes) (*types.Block, error) {
	draft, err := e.begin(a, common.Address{})
	if err != nil {
		return nil, err
	}
	block, _, err := draft.Finish(context.Background(), a.Withdrawals)
	return block, err
}

// Balance returns what an account has after a block.
func (e *Engine) Balance(block auction.Hash, of eth.Address) (auction.Value, error) {
	_, world, err := e.after(common.Hash(block))
	if err != nil {
		return auction.Value{}, err
	}
	return world.GetBalance(common.Address(of)).Bytes32(), world.Error()
}

func (e *Engine) after(block common.Hash) (*types.Header, *state.StateDB, error) {
	header := e.chain.GetHeaderByHash(block)
	if header == nil {
		return nil, nil, consensus.ErrUnknownAncestor
	}
	world, err := e.chain.StateAt(header.Root, header.Number, header.Time)
	return header, world, err
}

func (e *Engine) begin(a *eth.Attributes, coinbase common.Address) (*gethblock.Draft, error) {
	parent, world, err := e.after(common.Hash(a.ParentHash))
	if err != nil {
		return nil, err
	}
	return gethblock.Begin(e.chain, world, &types.Header{
		ParentHash: parent.Hash(), Coinbase: coinbase, Difficulty: common.Big0, Number: new(big.Int).Add(parent.Number, common.Big1),
		GasLimit: parent.GasLimit, Time: a.Timestamp, MixDigest: common.Hash(a.PrevRandao), BaseFee: eip1559.CalcBaseFee(e.chain.Config(), parent),
		BlobGasUsed: new(uint64), ExcessBlobGas: new(eip4844.CalcExcessBlobGas(e.chain.Config(), parent, a.Timestamp)),
		ParentBeaconRoot: new(common.Hash(a.ParentRoot)), SlotNumber: new(uint64(a.Slot)),
	}), nil
}
