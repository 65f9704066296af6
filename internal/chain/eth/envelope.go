package eth

import (
	"cmp"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// ParseBeaconBlock decodes a signed Gloas block.
func ParseBeaconBlock(network *Network, body []byte, isSSZ bool) (*SignedBlock, error) {
	const what = "signed beacon block"
	signed, encoded, err := decode[gloas.SignedBeaconBlock](what, body, isSSZ)
	if err != nil {
		return nil, err
	}
	block := signed.Message
	bid := block.Body.SignedExecutionPayloadBid
	b := &SignedBlock{
		Slot:          auction.Slot(block.Slot),
		ProposerIndex: uint64(block.ProposerIndex),
		ParentRoot:    auction.Hash(block.ParentRoot),
		ParentHash:    auction.Hash(bid.Message.ParentBlockHash),
		BlockHash:     auction.Hash(bid.Message.BlockHash),
		Seal:          sealOf(*bid.Message),
		signature:     Signature(signed.Signature),
		bid:           bid,
		ssz:           encoded,
	}
	if b.Root, err = block.HashTreeRoot(); err != nil {
		return nil, submission.Malformed(what, err)
	}
	if b.Fork, err = network.ForkOn(b.Slot, Envelopes); err != nil {
		return nil, err
	}
	return b, nil
}

func bidFits(bid *gloas.ExecutionPayloadBid, a *Attributes) bool {
	return auction.Slot(bid.Slot) == a.Slot && auction.Hash(bid.ParentBlockRoot) == a.ParentRoot && auction.Hash(bid.PrevRandao) == a.PrevRandao
}

// VerifyBid checks that builder signed the bid in a Gloas block. A block's builder may have
// bid it through others as well, and then the payload is theirs to reveal.
func (b *SignedBlock) VerifyBid(network *Network, builder auction.PublicKey) error {
	if !Verify(builder, rootOf(b.bid.Message), network.BeaconBuilderDomain(b.Slot), Signature(b.bid.Signature)) {
		return auction.Refuse(auction.UnknownBid, "the block's bid was not signed by this network's builder")
	}
	return nil
}

// SignEnvelope wraps the payload that a Gloas block commits to, and returns the SSZ that a
// beacon node takes for publishing, blobs included. The caller has compared the seals.
func SignEnvelope(network *Network, key *SecretKey, block *SignedBlock, p payload.Payload) ([]byte, error) {
	b, err := submission.Sort(block.Fork, p)
	if err != nil {
		return nil, err
	}
	envelope := &gloas.ExecutionPayloadEnvelope{
		Payload:               new(gloas.ExecutionPayload),
		ExecutionRequests:     new(gloas.ExecutionRequests),
		BuilderIndex:          block.bid.Message.BuilderIndex,
		BeaconBlockRoot:       phase0.Root(block.Root),
		ParentBeaconBlockRoot: phase0.Root(block.ParentRoot),
	}
	if err := cmp.Or(envelope.Payload.UnmarshalSSZ(b.Execution().Bytes()), envelope.ExecutionRequests.UnmarshalSSZ(b.Frame.Requests)); err != nil {
		return nil, submission.Malformed("execution payload", err)
	}
	if hash := auction.Hash(envelope.Payload.BlockHash); hash != block.BlockHash {
		return nil, auction.Refuse(auction.BlockMismatch, "the signed block is for block hash %s, not %s", block.BlockHash, hash)
	}
	signature := key.Sign(rootOf(envelope), network.BeaconBuilderDomain(block.Slot))
	signed, err := ssz.MarshalSSZ(&gloas.SignedExecutionPayloadEnvelope{Message: envelope, Signature: phase0.BLSSignature(signature)})
	if err != nil {
		return nil, err
	}
	_, proofs, blobs := submission.BlobColumns(b.Blobs)
	return submission.Container(submission.Rope{signed}, proofs, blobs).Bytes(), nil
}
