package ethtest

import (
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/heze"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

// ParseBeaconBlock decodes the SSZ of a block from Gloas on.
func ParseBeaconBlock(fork eth.Fork, encoded []byte) (BeaconBlock, error) {
	block := BeaconBlock{SignedBeaconBlock: new(gloas.SignedBeaconBlock)}
	if fork < eth.Heze {
		return block, block.UnmarshalSSZ(encoded)
	}
	if fork >= eth.Izar {
		return parseIzarBlock(encoded)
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
	if b.Izar != nil {
		return eth.Izar
	} else if b.hezeRequests != nil {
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

// inLaterFork returns a block from Heze on, and its message, in their fork's containers.
func (b BeaconBlock) inLaterFork() (signed, message any) {
	if b.Izar != nil {
		block := b.inIzar()
		return block, block.Message
	}
	block := b.inHeze()
	return block, block.Message
}

// laterJSON uses the encoder that writes a nil list as an empty one.
func (b BeaconBlock) laterJSON() []byte {
	signed, _ := b.inLaterFork()
	return must(json.Marshal(signed))
}

// EnvelopeMessage is the newest ExecutionPayloadEnvelope, which can hold the others too.
type EnvelopeMessage envelopeMessage[eth.Requests]

type envelopeMessage[R any] struct {
	Payload               *gloas.ExecutionPayload `ssz-index:"0"`
	ExecutionRequests     *R                      `ssz-index:"1"`
	BuilderIndex          gloas.BuilderIndex      `ssz-index:"2"`
	BeaconBlockRoot       phase0.Root             `ssz-index:"3"`
	ParentBeaconBlockRoot phase0.Root             `ssz-index:"4"`
}

type envelopeContents[S any] struct {
	Signed    *S
	KZGProofs []deneb.KZGProof `ssz-max:"33554432"`
	Blobs     []deneb.Blob     `ssz-max:"4096"`
}

func parseHezeEnvelope(encoded []byte) (*Envelope, error) {
	var contents envelopeContents[struct {
		Message   *envelopeMessage[heze.ExecutionRequests]
		Signature phase0.BLSSignature
	}]
	if err := ssz.UnmarshalSSZ(&contents, encoded); err != nil {
		return nil, err
	}
	signed, m := contents.Signed, contents.Signed.Message
	return &Envelope{
		Signed: signed, KZGProofs: contents.KZGProofs, Blobs: contents.Blobs, signature: signed.Signature, ownMessage: m, ownRequests: m.ExecutionRequests,
		message: &EnvelopeMessage{m.Payload, izar.FromHeze(m.ExecutionRequests), m.BuilderIndex, m.BeaconBlockRoot, m.ParentBeaconBlockRoot},
	}, nil
}
