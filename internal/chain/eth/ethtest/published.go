package ethtest

import (
	"errors"
	"fmt"
	"slices"

	apifulu "github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Published is a block as a beacon node receives it. It is decoded and hashed
// by the libraries alone, so it is evidence against package eth's faster code.
type Published struct {
	Slot          auction.Slot
	ProposerIndex uint64
	// Root and ParentRoot are beacon block roots.
	Root, ParentRoot auction.Hash
	// BlockHash and ParentHash are execution block hashes.
	BlockHash, ParentHash auction.Hash
	// Contents has Fulu's type, whose encoding is also Electra's.
	Contents *apifulu.SignedBlockContents
}

// ParsePublished decodes the SSZ body of a request to publish a block.
func ParsePublished(ssz []byte) (*Published, error) {
	contents := new(apifulu.SignedBlockContents)
	if err := contents.UnmarshalSSZ(ssz); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	block := contents.SignedBlock.Message
	root, err := block.HashTreeRoot()
	if err != nil {
		return nil, fmt.Errorf("hash block: %w", err)
	}
	return &Published{
		Slot:          auction.Slot(block.Slot),
		ProposerIndex: uint64(block.ProposerIndex),
		Root:          root,
		ParentRoot:    auction.Hash(block.ParentRoot),
		BlockHash:     auction.Hash(block.Body.ExecutionPayload.BlockHash),
		ParentHash:    auction.Hash(block.Body.ExecutionPayload.ParentHash),
		Contents:      contents,
	}, nil
}

// Check verifies the proposer's signature, the attributes, the execution block
// hash and the number of blobs and proofs. It does not verify the proofs.
func (p *Published) Check(network *eth.Network, a *eth.Attributes) error {
	fork, err := network.ForkAt(p.Slot)
	signed := p.Contents.SignedBlock
	body := signed.Message.Body
	blobs := len(body.BlobKZGCommitments)
	proofs := map[eth.Fork]int{eth.Electra: blobs, eth.Fulu: blobs * cellsPerBlob}[fork]
	switch {
	case err != nil:
		return err
	case p.Slot != a.Slot || p.ParentHash != a.ParentHash || p.ParentRoot != a.ParentRoot:
		return errors.New("block has the wrong slot or parent")
	case p.ProposerIndex != a.ProposerIndex || !eth.Verify(a.Proposer, p.Root, network.ProposerDomain(p.Slot), eth.Signature(signed.Signature)):
		return errors.New("block is not signed by the slot's proposer")
	case body.ExecutionPayload.Timestamp != a.Timestamp || body.ExecutionPayload.PrevRandao != a.PrevRandao:
		return errors.New("block has the wrong timestamp or prev_randao")
	case len(p.Contents.Blobs) != blobs || len(p.Contents.KZGProofs) != proofs:
		return fmt.Errorf("block has %d commitments, %d blobs and %d proofs", blobs, len(p.Contents.Blobs), len(p.Contents.KZGProofs))
	}
	return checkExecution(executableData(body.ExecutionPayload), body.BlobKZGCommitments, izar.FromElectra(body.ExecutionRequests), a)
}

func checkExecution(data engine.ExecutableData, commitments []deneb.KZGCommitment, requests *eth.Requests, a *eth.Attributes) error {
	if !slices.EqualFunc(data.Withdrawals, a.Withdrawals, func(got *types.Withdrawal, want eth.Withdrawal) bool {
		return want == eth.Withdrawal{Index: got.Index, Validator: got.Validator, Address: eth.Address(got.Address), Amount: got.Amount}
	}) {
		return errors.New("block has the wrong withdrawals")
	}
	_, err := toBlock(data, commitments, requests, a.ParentRoot)
	return err
}

func toBlock(data engine.ExecutableData, commitments []deneb.KZGCommitment, requests *eth.Requests, parentRoot auction.Hash) (*types.Block, error) {
	versionedHashes := make([]common.Hash, len(commitments))
	for i, commitment := range commitments {
		versionedHashes[i] = common.Hash(eth.VersionedHash(commitment[:]))
	}
	if slices.ContainsFunc(data.Transactions, frametx.Is) {
		return blockWithFrames(data, versionedHashes, new(common.Hash(parentRoot)), eth.FlatRequests(requests))
	}
	return engine.ExecutableDataToBlock(data, versionedHashes, new(common.Hash(parentRoot)), eth.FlatRequests(requests))
}

func executableData(e *deneb.ExecutionPayload) engine.ExecutableData {
	data := engine.ExecutableData{
		ParentHash:    common.Hash(e.ParentHash),
		FeeRecipient:  common.Address(e.FeeRecipient),
		StateRoot:     common.Hash(e.StateRoot),
		ReceiptsRoot:  common.Hash(e.ReceiptsRoot),
		LogsBloom:     e.LogsBloom[:],
		Random:        e.PrevRandao,
		Number:        e.BlockNumber,
		GasLimit:      e.GasLimit,
		GasUsed:       e.GasUsed,
		Timestamp:     e.Timestamp,
		ExtraData:     e.ExtraData,
		BaseFeePerGas: e.BaseFeePerGas.ToBig(),
		BlockHash:     common.Hash(e.BlockHash),
		Withdrawals:   []*types.Withdrawal{},
		BlobGasUsed:   &e.BlobGasUsed,
		ExcessBlobGas: &e.ExcessBlobGas,
	}
	for _, transaction := range e.Transactions {
		data.Transactions = append(data.Transactions, transaction)
	}
	for _, w := range e.Withdrawals {
		data.Withdrawals = append(data.Withdrawals, &types.Withdrawal{
			Index: uint64(w.Index), Validator: uint64(w.ValidatorIndex), Address: common.Address(w.Address), Amount: uint64(w.Amount),
		})
	}
	return data
}
