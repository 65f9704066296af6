package eth

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	signedBeaconBlock = "signed beacon block"
	// A signed block or envelope begins in SSZ with the offset of its message, which follows the signature.
	offsetSize = 4
	// payloadAt is where an envelope has its payload: after two offsets, the builder's index and two roots.
	payloadAt = 2*4 + 8 + 2*len(auction.Hash{})
)

// ParseBeaconBlock decodes a signed block from Gloas on, as the fork of its slot has it.
func ParseBeaconBlock(network *Network, body []byte, isSSZ bool) (*SignedBlock, error) {
	slot, err := BlockSlot(body, isSSZ)
	if err != nil {
		return nil, submission.Malformed(signedBeaconBlock, err)
	}
	fork, err := network.ForkOn(slot, Envelopes)
	if err != nil {
		return nil, err
	}
	block, err := containers[fork].block(body, isSSZ)
	if err != nil {
		return nil, err
	}
	header, bid := block.header, block.bid.Message
	if auction.Slot(header.Slot) != slot { // the library reads JSON names in any case
		return nil, submission.Malformed(signedBeaconBlock, errors.New("it has two slots"))
	}
	if header.BodyRoot, err = ssz.HashTreeRoot(block.body); err != nil {
		return nil, submission.Malformed(signedBeaconBlock, err)
	}
	return &SignedBlock{
		Fork:          fork,
		Slot:          slot,
		ProposerIndex: uint64(header.ProposerIndex),
		ParentRoot:    auction.Hash(header.ParentRoot),
		ParentHash:    auction.Hash(bid.ParentBlockHash),
		BlockHash:     auction.Hash(bid.BlockHash),
		Root:          rootOf(&header),
		Seal:          sealOf(*bid),
		signature:     slices.Clone(block.signature), // or it would keep the decoded block
		bid:           block.bid,
		header:        &header,
		ssz:           block.ssz,

		attesterSlashings: block.attesterSlashings,
	}, nil
}

// BlockSlot reads only the slot of a signed block, which follows the signature in every fork.
func BlockSlot(body []byte, isSSZ bool) (auction.Slot, error) {
	if isSSZ {
		for _, messageAt := range [...]int{offsetSize + bls.SignatureSize, offsetSize + izar.SignatureSize} {
			if len(body) >= messageAt+8 && int(binary.LittleEndian.Uint32(body)) == messageAt {
				return auction.Slot(binary.LittleEndian.Uint64(body[messageAt:])), nil
			}
		}
		return 0, errNotCanonical
	}
	var signed struct {
		Message struct {
			Slot *uint64 `json:"slot,string"`
		} `json:"message"`
	}
	if err := json.Unmarshal(body, &signed); err != nil || signed.Message.Slot == nil {
		return 0, cmp.Or(err, errIncomplete)
	}
	return auction.Slot(*signed.Message.Slot), nil
}

func bidFits(bid *gloas.ExecutionPayloadBid, a *Attributes) bool {
	return auction.Slot(bid.Slot) == a.Slot && auction.Hash(bid.ParentBlockRoot) == a.ParentRoot && auction.Hash(bid.PrevRandao) == a.PrevRandao
}

// ErrForeignBid refuses a Gloas block that has another builder's bid.
var ErrForeignBid error = auction.Refuse(auction.UnknownBid, "the block's bid was not signed by this network's builder")

// ErrSelfBuilt is the ErrForeignBid of a block whose proposer took no builder's bid.
var ErrSelfBuilt = fmt.Errorf("%w, since the proposer built the block itself", ErrForeignBid)

// VerifyBid checks that builder signed the bid in a Gloas block. A block's builder may have
// bid it through others as well, and then the payload is theirs to reveal.
func (b *SignedBlock) VerifyBid(network *Network, builder auction.PublicKey) error {
	if verifyIn(b.Fork, builder, rootOf(b.bid.Message), network.BeaconBuilderDomain(b.Slot), b.bid.Signature) {
		return nil
	} else if b.bid.Message.BuilderIndex == gloas.BuilderIndexSelfBuild {
		return ErrSelfBuilt
	}
	return ErrForeignBid
}

// SignEnvelope wraps the payload that a Gloas block commits to, and returns the SSZ that a
// beacon node takes for publishing, blobs included. The caller has compared the seals.
func (b OnChainBuilder) SignEnvelope(network *Network, block *SignedBlock, p payload.Payload) ([]byte, error) {
	body, err := submission.Sort(block.Fork, p)
	if err != nil {
		return nil, err
	}
	envelope := envelopeOf[Requests]{
		Payload: new(gloas.ExecutionPayload), BuilderIndex: block.bid.Message.BuilderIndex,
		BlockRoot: phase0.Root(block.Root), ParentRoot: phase0.Root(block.ParentRoot),
	}
	// Copying a large block takes longer than hashing it, so the library decodes only the frame, and encodes nothing.
	bare := submission.Body{Frame: body.Frame}
	envelope.Requests, err = readRequests(block.Fork, func(into any) error { return unmarshalCanonical(body.Frame.Requests, into) })
	if err := cmp.Or(err, envelope.Payload.UnmarshalSSZ(bare.Execution().Bytes())); err != nil {
		return nil, submission.Malformed("execution payload", err)
	}
	if hash := auction.Hash(envelope.Payload.BlockHash); hash != block.BlockHash {
		return nil, auction.Refuse(auction.BlockMismatch, "the signed block is for block hash %s, not %s", block.BlockHash, hash)
	}
	for _, transaction := range body.Transactions {
		envelope.Payload.Transactions = append(envelope.Payload.Transactions, transaction.Data)
	}
	envelope.Payload.BlockAccessList = body.AccessList.Bytes()
	signature, err := b.sign(network, block.Fork, block.Slot, rootOf(containers[block.Fork].requests.envelope(envelope)), true)
	if err != nil {
		return nil, err
	}
	execution, offset := body.Execution(), func(at int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(at)) }
	signed := slices.Concat(submission.Rope{
		offset(offsetSize + len(signature)), signature, offset(payloadAt), offset(payloadAt + execution.Size()),
		binary.LittleEndian.AppendUint64(nil, uint64(envelope.BuilderIndex)), block.Root[:], block.ParentRoot[:],
	}, execution, submission.Rope{body.Frame.Requests})
	_, proofs, blobs := submission.BlobColumns(body.Blobs)
	return submission.Container(signed, proofs, blobs).Bytes(), nil
}
