package eth

import (
	"fmt"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// ParseBlindedBlock decodes a signed blinded block, and takes its fork from its slot.
func ParseBlindedBlock(network *Network, body []byte, isSSZ bool) (*SignedBlock, error) {
	const what = "signed blinded block"
	signed, encoded, err := decode[apielectra.SignedBlindedBeaconBlock](what, body, isSSZ)
	if err != nil {
		return nil, err
	}
	block := signed.Message
	header := block.Body.ExecutionPayloadHeader
	b := &SignedBlock{
		Slot:          auction.Slot(block.Slot),
		ProposerIndex: uint64(block.ProposerIndex),
		ParentRoot:    auction.Hash(block.ParentRoot),
		ParentHash:    auction.Hash(header.ParentHash),
		BlockHash:     auction.Hash(header.BlockHash),
		Seal:          rootOf(newOffer(header, block.Body.BlobKZGCommitments, block.Body.ExecutionRequests)),
		signature:     signed.Signature[:],
		blinded:       signed,
		ssz:           encoded,

		attesterSlashings: len(block.Body.AttesterSlashings),
	}
	if b.Root, err = block.HashTreeRoot(); err != nil {
		return nil, submission.Malformed(what, err)
	}
	if b.Fork, err = network.ForkOn(b.Slot, BlindedBlocks); err != nil {
		return nil, err
	}
	return b, nil
}

func headerFits(header *deneb.ExecutionPayloadHeader, a *Attributes) bool {
	return header.Timestamp == a.Timestamp && header.PrevRandao == a.PrevRandao && header.BlockNumber == a.ParentNumber+1 &&
		header.WithdrawalsRoot == withdrawalsRoot(a.withdrawals())
}

func (a *Attributes) withdrawals() (list []*capella.Withdrawal) {
	for _, w := range a.Withdrawals {
		list = append(list, &capella.Withdrawal{
			Index: capella.WithdrawalIndex(w.Index), ValidatorIndex: phase0.ValidatorIndex(w.Validator),
			Address: bellatrix.ExecutionAddress(w.Address), Amount: phase0.Gwei(w.Amount),
		})
	}
	return list
}

// BlockContents puts the payload into the signed block, and returns the SSZ
// that a beacon node takes for publishing. The caller has compared the seals.
func BlockContents(fork Fork, block *SignedBlock, p payload.Payload) ([]byte, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	var execution deneb.ExecutionPayload
	if err := execution.UnmarshalSSZ(b.Execution().Bytes()); err != nil {
		return nil, submission.Malformed("execution payload", err)
	}
	if auction.Hash(execution.BlockHash) != block.BlockHash {
		return nil, auction.Refuse(auction.BlockMismatch, "the signed block is for block hash %s, not %s", block.BlockHash, execution.BlockHash)
	}
	signed, err := unblind(block.blinded, &execution).MarshalSSZ()
	if err != nil {
		return nil, fmt.Errorf("encode block: %w", err)
	}
	_, proofs, blobs := submission.BlobColumns(b.Blobs)
	return submission.Container(submission.Rope{signed}, proofs, blobs).Bytes(), nil
}

func unblind(signed *apielectra.SignedBlindedBeaconBlock, execution *deneb.ExecutionPayload) *electra.SignedBeaconBlock {
	block, body := signed.Message, signed.Message.Body
	return &electra.SignedBeaconBlock{
		Signature: signed.Signature,
		Message: &electra.BeaconBlock{
			Slot:          block.Slot,
			ProposerIndex: block.ProposerIndex,
			ParentRoot:    block.ParentRoot,
			StateRoot:     block.StateRoot,
			Body: &electra.BeaconBlockBody{
				RANDAOReveal:          body.RANDAOReveal,
				ETH1Data:              body.ETH1Data,
				Graffiti:              body.Graffiti,
				ProposerSlashings:     body.ProposerSlashings,
				AttesterSlashings:     body.AttesterSlashings,
				Attestations:          body.Attestations,
				Deposits:              body.Deposits,
				VoluntaryExits:        body.VoluntaryExits,
				SyncAggregate:         body.SyncAggregate,
				ExecutionPayload:      execution,
				BLSToExecutionChanges: body.BLSToExecutionChanges,
				BlobKZGCommitments:    body.BlobKZGCommitments,
				ExecutionRequests:     body.ExecutionRequests,
			},
		},
	}
}

// PayloadReply is the response body of the v1 blinded blocks endpoint: the
// execution payload and the blobs bundle. In JSON it is {"version":…,"data":…}.
func PayloadReply(fork Fork, p payload.Payload, isSSZ bool) ([]byte, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	if isSSZ {
		return submission.Container(b.Execution(), submission.JoinBundle(b.Blobs)).Bytes(), nil
	}
	outline, err := newOutline(fork, b)
	if err != nil {
		return nil, err
	}
	text, err := marshalVersioned(fork, &submissionJSON{Execution: outline.Execution, Bundle: outline.Bundle})
	if err != nil {
		return nil, err
	}
	return fillOutline(text, b).bytes(), nil
}
