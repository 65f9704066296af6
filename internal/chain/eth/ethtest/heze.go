package ethtest

import (
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/heze"
)

// ParseBeaconBlock decodes the SSZ of a block from Gloas on.
func ParseBeaconBlock(fork eth.Fork, encoded []byte) (BeaconBlock, error) {
	block := BeaconBlock{SignedBeaconBlock: new(gloas.SignedBeaconBlock)}
	if fork < eth.Heze {
		return block, block.UnmarshalSSZ(encoded)
	}
	var signed heze.SignedBeaconBlock
	if err := ssz.UnmarshalSSZ(&signed, encoded); err != nil {
		return block, err
	}
	m, body := signed.Message, signed.Message.Body
	block.Signature, block.hezeRequests = signed.Signature, body.ParentExecutionRequests
	block.Message = &gloas.BeaconBlock{Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, Body: &gloas.BeaconBlockBody{
		RANDAOReveal: body.RANDAOReveal, Graffiti: body.Graffiti, ProposerSlashings: body.ProposerSlashings, AttesterSlashings: body.AttesterSlashings,
		Attestations: body.Attestations, VoluntaryExits: body.VoluntaryExits, SyncAggregate: body.SyncAggregate, BLSToExecutionChanges: body.BLSToExecutionChanges,
		SignedExecutionPayloadBid: body.SignedExecutionPayloadBid, PayloadAttestations: body.PayloadAttestations,
	}}
	return block, nil
}

// Fork returns the fork whose form the block has.
func (b BeaconBlock) Fork() eth.Fork {
	if b.hezeRequests != nil {
		return eth.Heze
	}
	return eth.Gloas
}

func (b BeaconBlock) inHeze() *heze.SignedBeaconBlock {
	m, body := b.Message, b.Message.Body
	message := &heze.BeaconBlock{Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, Body: &heze.BeaconBlockBody{
		RANDAOReveal: body.RANDAOReveal, Graffiti: body.Graffiti, ProposerSlashings: body.ProposerSlashings, AttesterSlashings: body.AttesterSlashings,
		Attestations: body.Attestations, VoluntaryExits: body.VoluntaryExits, SyncAggregate: body.SyncAggregate, BLSToExecutionChanges: body.BLSToExecutionChanges,
		SignedExecutionPayloadBid: body.SignedExecutionPayloadBid, PayloadAttestations: body.PayloadAttestations, ParentExecutionRequests: b.hezeRequests,
	}}
	return &heze.SignedBeaconBlock{Message: message, Signature: b.Signature}
}

// hezeJSON uses the encoder that writes a nil list as an empty one.
func (b BeaconBlock) hezeJSON() []byte { return must(json.Marshal(b.inHeze())) }

// EnvelopeMessage is Heze's ExecutionPayloadEnvelope, which can hold Gloas's too.
type EnvelopeMessage struct {
	Payload               *gloas.ExecutionPayload `ssz-index:"0"`
	ExecutionRequests     *heze.ExecutionRequests `ssz-index:"1"`
	BuilderIndex          gloas.BuilderIndex      `ssz-index:"2"`
	BeaconBlockRoot       phase0.Root             `ssz-index:"3"`
	ParentBeaconBlockRoot phase0.Root             `ssz-index:"4"`
}

func parseHezeEnvelope(encoded []byte) (*Envelope, error) {
	var contents struct {
		Signed *struct {
			Message   *EnvelopeMessage
			Signature phase0.BLSSignature
		}
		KZGProofs []deneb.KZGProof `ssz-max:"33554432"`
		Blobs     []deneb.Blob     `ssz-max:"4096"`
	}
	if err := ssz.UnmarshalSSZ(&contents, encoded); err != nil {
		return nil, err
	}
	signed := contents.Signed
	return &Envelope{
		Signed: signed, KZGProofs: contents.KZGProofs, Blobs: contents.Blobs, message: signed.Message, signature: signed.Signature,
		ownMessage: signed.Message, ownRequests: signed.Message.ExecutionRequests,
	}, nil
}
