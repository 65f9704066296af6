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

// BlindedBlock is a proposer's signed block with a header in place of the payload.
type BlindedBlock struct {
	Fork          Fork
	Slot          auction.Slot
	ProposerIndex uint64
	// ParentRoot is the parent's beacon block root.
	ParentRoot auction.Hash
	// ParentHash and BlockHash are execution block hashes.
	ParentHash auction.Hash
	BlockHash  auction.Hash
	// Root is the beacon block root, which the full block shares.
	Root auction.Hash
	// Seal equals Bid.Seal if the block has the bid's header, commitments and requests.
	Seal auction.Hash

	signed *apielectra.SignedBlindedBeaconBlock
	ssz    []byte
}

// ParseBlindedBlock decodes a signed blinded block, and takes its fork from its slot.
func ParseBlindedBlock(network *Network, body []byte, isSSZ bool) (*BlindedBlock, error) {
	// JSON goes by way of SSZ, which enforces the limits of every list.
	ssz, signed := body, new(apielectra.SignedBlindedBeaconBlock)
	var err error
	if !isSSZ {
		ssz, err = jsonToSSZ(body, new(apielectra.SignedBlindedBeaconBlock))
	}
	if err == nil {
		err = unmarshalCanonical(ssz, signed)
	}
	if err != nil {
		return nil, submission.Malformed("signed blinded block", err)
	}
	block := signed.Message
	root, err := block.HashTreeRoot()
	if err != nil {
		return nil, submission.Malformed("signed blinded block", err)
	}
	fork, err := network.ForkAt(auction.Slot(block.Slot))
	if err != nil {
		return nil, err
	}
	header := block.Body.ExecutionPayloadHeader
	return &BlindedBlock{
		Fork:          fork,
		Slot:          auction.Slot(block.Slot),
		ProposerIndex: uint64(block.ProposerIndex),
		ParentRoot:    auction.Hash(block.ParentRoot),
		ParentHash:    auction.Hash(header.ParentHash),
		BlockHash:     auction.Hash(header.BlockHash),
		Root:          root,
		Seal:          rootOf(newOffer(header, block.Body.BlobKZGCommitments, block.Body.ExecutionRequests)),
		signed:        signed,
		ssz:           ssz,
	}, nil
}

// Key returns the auction whose bid the block takes.
func (b *BlindedBlock) Key() auction.Key { return auction.Key{Slot: b.Slot, Parent: b.ParentHash} }

// Fits checks the block against all that an auction's attributes say of it. The seal cannot do
// that, as it leaves out the beacon block's own fields, and some nodes answer 202 to a wrong parent.
func (b *BlindedBlock) Fits(a *Attributes) error {
	switch header := b.signed.Message.Body.ExecutionPayloadHeader; {
	case b.Key() != a.Key() || b.ParentRoot != a.ParentRoot:
		return auction.Refuse(auction.BlockMismatch, "the block's parent_root is %s, but its bid was built on %s", b.ParentRoot, a.ParentRoot)
	case b.ProposerIndex != a.ProposerIndex:
		return auction.Refuse(auction.WrongProposer, "the proposer of slot %d on this parent has index %d", b.Slot, a.ProposerIndex)
	case header.Timestamp != a.Timestamp || header.PrevRandao != a.PrevRandao || header.BlockNumber != a.ParentNumber+1 ||
		header.WithdrawalsRoot != withdrawalsRoot(a.withdrawals()):
		return auction.Refuse(auction.BlockMismatch, "the block's timestamp, prev_randao, number or withdrawals are not those of its slot and parent")
	}
	return nil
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

// Verify checks that proposer signed the block.
func (b *BlindedBlock) Verify(network *Network, proposer auction.PublicKey) error {
	if !Verify(proposer, b.Root, network.ProposerDomain(b.Slot), Signature(b.signed.Signature)) {
		return auction.Refuse(auction.BadSignature, "invalid proposer signature")
	}
	return nil
}

// SSZ returns the signed block's encoding. The caller must not change it.
func (b *BlindedBlock) SSZ() []byte { return b.ssz }

// BlockContents puts the payload into the signed block, and returns the SSZ
// that a beacon node takes for publishing. The caller has compared the seals.
func BlockContents(fork Fork, block *BlindedBlock, p payload.Payload) ([]byte, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	var execution deneb.ExecutionPayload
	if err := execution.UnmarshalSSZ(b.Frame.JoinExecution(b.Transactions).Bytes()); err != nil {
		return nil, submission.Malformed("execution payload", err)
	}
	if auction.Hash(execution.BlockHash) != block.BlockHash {
		return nil, auction.Refuse(auction.BlockMismatch, "the signed block is for block hash %s, not %s", block.BlockHash, execution.BlockHash)
	}
	signed, err := unblind(block.signed, &execution).MarshalSSZ()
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
		return submission.Container(b.Frame.JoinExecution(b.Transactions), submission.JoinBundle(b.Blobs)).Bytes(), nil
	}
	outline, err := newOutline(b)
	if err != nil {
		return nil, err
	}
	text, err := marshalVersioned(fork, &submissionJSON{Execution: outline.Execution, Bundle: outline.Bundle})
	if err != nil {
		return nil, err
	}
	return fillOutline(text, b).bytes(), nil
}
