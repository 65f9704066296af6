// Package gethblock builds blocks by the steps of go-ethereum's miner, and signs them as bids. It is for tests and the lab.
package gethblock

import (
	"context"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Draft is a block that may take more transactions.
type Draft struct {
	chain        core.ChainContext
	world        *state.StateDB
	header       *types.Header
	gas          *core.GasPool
	accesses     *bal.ConstructionBlockAccessList
	transactions types.Transactions
	receipts     types.Receipts
	// index is the latest transaction's in the access list.
	index uint32
}

// Begin starts a block on its parent's state.
func Begin(chain core.ChainContext, world *state.StateDB, header *types.Header) *Draft {
	d := &Draft{chain: chain, world: world, header: header, gas: core.NewGasPool(header.GasLimit), accesses: bal.NewConstructionBlockAccessList()}
	evm := d.evm()
	defer evm.Release()
	core.ProcessBeaconBlockRoot(*header.ParentBeaconRoot, evm, d.accesses)
	core.ProcessParentBlockHash(header.ParentHash, evm, d.accesses)
	return d
}

func (d *Draft) evm() *vm.EVM {
	return vm.NewEVM(core.NewEVMBlockContext(d.header, d.chain, &d.header.Coinbase), d.world, d.chain.Config(), vm.Config{})
}

// GasUsed is that of the transactions so far.
func (d *Draft) GasUsed() uint64 { return d.gas.Used() }

// Add executes a transaction. After an error the draft is of no use.
func (d *Draft) Add(ctx context.Context, transaction *types.Transaction) error {
	evm := d.evm()
	defer evm.Release()
	d.index++
	d.world.SetTxContext(transaction.Hash(), len(d.transactions), d.index)
	receipt, accessed, err := core.ApplyTransaction(ctx, evm, d.gas, d.world, d.header, transaction)
	if err != nil {
		return err
	}
	d.transactions, d.receipts = append(d.transactions, transaction), append(d.receipts, receipt)
	d.accesses.Merge(accessed)
	*d.header.BlobGasUsed += transaction.BlobGas()
	return nil
}

// Copy returns a draft that can end in its own way. It hashes the state first, so that no copy does that work again.
func (d *Draft) Copy() *Draft {
	d.world.IntermediateRoot(d.chain.Config().Rules(d.header.Number, true, d.header.Time))
	return &Draft{
		chain: d.chain, world: d.world.Copy(), header: types.CopyHeader(d.header), gas: d.gas.Snapshot(), accesses: d.accesses.Copy(),
		transactions: slices.Clip(d.transactions), receipts: slices.Clip(d.receipts), index: d.index,
	}
}

// Finish ends the block. Its transactions must make no request of the beacon chain.
func (d *Draft) Finish(ctx context.Context, withdrawals []eth.Withdrawal) (*types.Block, types.Receipts, error) {
	body := &types.Body{Transactions: d.transactions, Withdrawals: []*types.Withdrawal{}}
	for _, w := range withdrawals {
		body.Withdrawals = append(body.Withdrawals, &types.Withdrawal{Index: w.Index, Validator: w.Validator, Address: [20]byte(w.Address), Amount: w.Amount})
	}
	evm := d.evm()
	defer evm.Release()
	requests, accessed, err := core.PostExecution(ctx, d.chain.Config(), d.header.Number, d.header.Time, nil, body.Withdrawals, evm, d.index+1)
	if err != nil {
		return nil, nil, err
	}
	d.accesses.Merge(accessed)
	d.header.GasUsed, d.header.RequestsHash = d.gas.Used(), new(types.CalcRequestsHash(requests))
	d.chain.Engine().Finalize(d.chain, d.header, d.world, body)
	return core.AssembleBlock(d.chain, d.header, d.world, body, d.receipts, d.accesses), d.receipts, d.world.Error()
}

// Sign makes a block a bid. The blobs are those of its transactions, in order.
func Sign(bid ethtest.Bid, block *types.Block, blobs ...payload.Piece) (signed ethtest.Submission, err error) {
	if signed.Fork, err = bid.Network.ForkAt(bid.Attributes.Slot); err != nil {
		return signed, err
	}
	frame := eth.Frame{Fork: signed.Fork, SlotNumber: uint64(bid.Attributes.Slot), Requests: &eth.Requests{}, Execution: &deneb.ExecutionPayload{
		ParentHash: phase0.Hash32(block.ParentHash()), FeeRecipient: bellatrix.ExecutionAddress(block.Coinbase()), StateRoot: phase0.Root(block.Root()),
		ReceiptsRoot: phase0.Root(block.ReceiptHash()), LogsBloom: block.Bloom(), PrevRandao: block.MixDigest(), BlockNumber: block.NumberU64(),
		GasLimit: block.GasLimit(), GasUsed: block.GasUsed(), Timestamp: block.Time(), BaseFeePerGas: uint256.MustFromBig(block.BaseFee()),
		BlockHash: phase0.Hash32(block.Hash()), Withdrawals: bid.Withdrawals(), BlobGasUsed: *block.BlobGasUsed(), ExcessBlobGas: *block.ExcessBlobGas(),
		ExtraData: block.Extra(),
	}}
	frame.Trace = bid.Trace(frame.Execution)
	encoded, err := frame.SSZ()
	if err != nil {
		return signed, err
	}
	runs, err := accessListOf(block)
	if err != nil {
		return signed, err
	}
	transactions := make([][]byte, len(block.Transactions()))
	for i, transaction := range block.Transactions() {
		if transactions[i], err = transaction.MarshalBinary(); err != nil {
			return signed, err
		}
	}
	pieces, err := submission.Assemble(encoded, runs, transactions, blobs)
	signed.Trace, signed.Payload = frame.Trace, pieces
	return signed, err
}

func accessListOf(block *types.Block) (runs [][]byte, _ error) {
	if block.AccessList() == nil {
		return nil, nil
	}
	list, err := rlp.EncodeToBytes(block.AccessList())
	if err != nil {
		return nil, err
	}
	return submission.CutAccessList(list)
}
