package eth

import (
	"math/big"

	"github.com/attestantio/go-builder-client/api/fulu"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Frame is a submission without its transactions and blobs: piece 0 of a payload.
type Frame struct {
	Trace     SignedTrace
	Execution *deneb.ExecutionPayload
	Requests  *electra.ExecutionRequests
}

// ParseFrame accepts only the one encoding that SSZ would give the frame.
func ParseFrame(data []byte) (*Frame, error) {
	s, err := submission.CutSections(data)
	if err != nil {
		return nil, err
	}
	if !s.IsFrame() {
		return nil, auction.Refuse(auction.Malformed, "the frame must leave transactions and blobs to their own pieces")
	}
	// With no blobs, Fulu's container is also Electra's.
	var request fulu.SubmitBlockRequest
	if err := unmarshalCanonical(data, &request); err != nil {
		return nil, submission.Malformed("submission", err)
	}
	return &Frame{traceOf(request.Message, request.Signature), request.ExecutionPayload, request.ExecutionRequests}, nil
}

// SSZ encodes the frame. It fails if a list is over its limit.
func (f *Frame) SSZ() ([]byte, error) {
	return (&fulu.SubmitBlockRequest{
		Message:           f.Trace.message(),
		ExecutionPayload:  f.Execution,
		BlobsBundle:       &fulu.BlobsBundle{},
		ExecutionRequests: f.Requests,
		Signature:         phase0.BLSSignature(f.Trace.Signature),
	}).MarshalSSZ()
}

// BlockHash computes the execution block hash from the frame, the root of the
// transaction trie and the parent's beacon block root.
func (f *Frame) BlockHash(transactionsTrie, parentRoot auction.Hash) auction.Hash {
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
	return auction.Hash(header.Hash())
}

// FlatRequests gives execution requests the form that EIP-7685 hashes: for each
// type, its number followed by its requests.
func FlatRequests(r *electra.ExecutionRequests) [][]byte {
	return [][]byte{flatten(0, r.Deposits), flatten(1, r.Withdrawals), flatten(2, r.Consolidations)}
}

func flatten[R interface{ MarshalSSZTo([]byte) ([]byte, error) }](requestType byte, requests []R) []byte {
	flat := []byte{requestType}
	for _, request := range requests {
		flat, _ = request.MarshalSSZTo(flat) // decoding has checked the only length that could be wrong
	}
	return flat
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
