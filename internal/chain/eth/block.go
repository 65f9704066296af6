package eth

import (
	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Flow is a way for a proposer to take a bid. Each fork has one.
type Flow uint8

const (
	// BlindedBlocks are signed over a header, and published by the relay with their payload.
	BlindedBlocks Flow = iota
	// Envelopes carry the payload after its block, from Gloas on.
	Envelopes
)

// ForkOn returns the fork in force at slot, and refuses a request that belongs to the other flow.
func (n *Network) ForkOn(slot auction.Slot, flow Flow) (Fork, error) {
	switch fork, err := n.ForkAt(slot); {
	case err != nil:
		return 0, err
	case flow == BlindedBlocks && fork >= Gloas:
		return 0, auction.Refuse(auction.UnknownFork, "slot %d is in %s, which has no blinded blocks: use execution_payload_bid and beacon_blocks", slot, fork)
	case flow == Envelopes && fork < Gloas:
		return 0, auction.Refuse(auction.UnknownFork, "slot %d is in %s, which has no envelopes: use header and blinded_blocks", slot, fork)
	default:
		return fork, nil
	}
}

// SignedBlock is a proposer's signed block without its payload: a blinded block, or from Gloas on a beacon block.
type SignedBlock struct {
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
	// Seal equals Bid.Seal if the block has all that the bid offered.
	Seal auction.Hash

	signature         []byte
	ssz               []byte
	attesterSlashings int
	// One of these is set.
	blinded *apielectra.SignedBlindedBeaconBlock
	bid     *signedBid
	// header goes with bid.
	header *phase0.BeaconBlockHeader
}

// Key returns the auction whose bid the block takes.
func (b *SignedBlock) Key() auction.Key { return auction.Key{Slot: b.Slot, Parent: b.ParentHash} }

// Fits checks the block against all that an auction's attributes say of it. The seal cannot do
// that, as it leaves out the beacon block's own fields, and some nodes answer 202 to a wrong parent.
func (b *SignedBlock) Fits(a *Attributes) error {
	switch {
	case b.Key() != a.Key() || b.ParentRoot != a.ParentRoot:
		return auction.Refuse(auction.BlockMismatch, "the block's parent_root is %s, but its bid was built on %s", b.ParentRoot, a.ParentRoot)
	case b.ProposerIndex != a.ProposerIndex:
		return auction.Refuse(auction.WrongProposer, "the proposer of slot %d on this parent has index %d", b.Slot, a.ProposerIndex)
	case b.blinded != nil && !headerFits(b.blinded.Message.Body.ExecutionPayloadHeader, a), b.bid != nil && !bidFits(b.bid.Message, a):
		return auction.Refuse(auction.BlockMismatch, "the block's timestamp, prev_randao, number or withdrawals are not those of its slot and parent")
	}
	return nil
}

// Verify checks that proposer signed the block.
func (b *SignedBlock) Verify(network *Network, proposer auction.PublicKey) error {
	if !verifyIn(b.Fork, proposer, b.Root, network.ProposerDomain(b.Slot), b.signature) {
		return auction.Refuse(auction.BadSignature, "invalid proposer signature")
	}
	return nil
}

// SSZ returns the signed block's encoding. The caller must not change it.
func (b *SignedBlock) SSZ() []byte { return b.ssz }
