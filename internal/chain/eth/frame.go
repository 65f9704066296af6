package eth

import (
	"cmp"
	"math/big"

	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Frame is a submission without its transactions, access list and blobs: piece 0 of a payload.
type Frame struct {
	Fork  Fork
	Trace SignedTrace
	// Execution has the fields that every fork has, and SlotNumber the one that Gloas adds.
	Execution  *deneb.ExecutionPayload
	SlotNumber uint64
	Requests   *Requests
}

// ParseFrame accepts only the one encoding that SSZ would give the frame.
func ParseFrame(fork Fork, data []byte) (*Frame, error) {
	s, err := submission.CutSections(fork, data)
	if err != nil {
		return nil, err
	}
	if !s.IsFrame() {
		return nil, auction.Refuse(auction.Malformed, "the frame must leave transactions, the access list and blobs to their own pieces")
	}
	f := &Frame{Fork: fork, Execution: new(deneb.ExecutionPayload)}
	if f.Trace, err = TraceFromPrefix(data); err != nil {
		return nil, err
	}
	if fork >= Gloas {
		f.SlotNumber = s.SlotNumber()
	}
	f.Requests, err = readRequests(fork, func(into any) error { return unmarshalCanonical(s.Requests, into) })
	if err := cmp.Or(err, unmarshalCanonical(s.DenebExecution(), f.Execution)); err != nil {
		return nil, fork.WrongLayout("submission", err)
	}
	return f, nil
}

// SSZ encodes the frame. It fails if a list is over its limit.
func (f *Frame) SSZ() ([]byte, error) {
	execution, err := f.Execution.MarshalSSZ()
	if err != nil {
		return nil, err
	}
	requests, err := ssz.MarshalSSZ(f.requests())
	if err != nil {
		return nil, err
	}
	return submission.JoinFrame(f.Fork, f.Trace.Encoded(), execution, f.SlotNumber, requests)
}

// BlockHash computes the execution block hash from the frame, the root of the
// transaction trie, the parent's beacon block root and, from Gloas on, the access list's hash.
func (f *Frame) BlockHash(transactionsTrie, parentRoot, accessList auction.Hash) auction.Hash {
	e := f.Execution
	withdrawals := make(types.Withdrawals, len(e.Withdrawals))
	for i, w := range e.Withdrawals {
		withdrawals[i] = &types.Withdrawal{
			Index: uint64(w.Index), Validator: uint64(w.ValidatorIndex), Address: common.Address(w.Address), Amount: uint64(w.Amount),
		}
	}
	header := types.Header{
		ParentHash:       common.Hash(e.ParentHash),
		UncleHash:        types.EmptyUncleHash,
		Coinbase:         common.Address(e.FeeRecipient),
		Root:             common.Hash(e.StateRoot),
		TxHash:           common.Hash(transactionsTrie),
		ReceiptHash:      common.Hash(e.ReceiptsRoot),
		Bloom:            e.LogsBloom,
		Difficulty:       common.Big0,
		Number:           new(big.Int).SetUint64(e.BlockNumber),
		GasLimit:         e.GasLimit,
		GasUsed:          e.GasUsed,
		Time:             e.Timestamp,
		Extra:            e.ExtraData,
		MixDigest:        e.PrevRandao,
		BaseFee:          e.BaseFeePerGas.ToBig(),
		WithdrawalsHash:  new(types.DeriveSha(withdrawals, trie.NewStackTrie(nil))),
		BlobGasUsed:      &e.BlobGasUsed,
		ExcessBlobGas:    &e.ExcessBlobGas,
		ParentBeaconRoot: new(common.Hash(parentRoot)),
		RequestsHash:     new(types.CalcRequestsHash(FlatRequests(f.Requests))),
	}
	if f.Fork >= Gloas {
		header.BlockAccessListHash, header.SlotNumber = new(common.Hash(accessList)), &f.SlotNumber
	}
	return auction.Hash(header.Hash())
}

// header summarises the execution payload for a proposer.
func (f *Frame) header(transactionsRoot auction.Hash) *deneb.ExecutionPayloadHeader {
	e := f.Execution
	return &deneb.ExecutionPayloadHeader{
		ParentHash:       e.ParentHash,
		FeeRecipient:     e.FeeRecipient,
		StateRoot:        e.StateRoot,
		ReceiptsRoot:     e.ReceiptsRoot,
		LogsBloom:        e.LogsBloom,
		PrevRandao:       e.PrevRandao,
		BlockNumber:      e.BlockNumber,
		GasLimit:         e.GasLimit,
		GasUsed:          e.GasUsed,
		Timestamp:        e.Timestamp,
		ExtraData:        e.ExtraData,
		BaseFeePerGas:    e.BaseFeePerGas,
		BlockHash:        e.BlockHash,
		TransactionsRoot: phase0.Root(transactionsRoot),
		WithdrawalsRoot:  withdrawalsRoot(e.Withdrawals),
		BlobGasUsed:      e.BlobGasUsed,
		ExcessBlobGas:    e.ExcessBlobGas,
	}
}

func withdrawalsRoot(withdrawals []*capella.Withdrawal) phase0.Root {
	var roots []byte
	for _, withdrawal := range withdrawals {
		root := rootOf(withdrawal)
		roots = append(roots, root[:]...)
	}
	return phase0.Root(rootOfRoots(roots, withdrawalsDepth))
}
