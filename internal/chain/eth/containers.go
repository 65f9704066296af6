package eth

import (
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/heze"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

// containers is the half of the fork table that needs Ethereum's libraries. Package submission has the other.
var containers = [Newest + 1]struct {
	requests requestsType
	// block is nil for a fork with blinded blocks.
	block func(body []byte, isSSZ bool) (*beaconBlock, error)
}{
	Electra: {requests: electraRequests},
	Fulu:    {requests: electraRequests},
	Gloas:   {requests: gloasRequests, block: decodeGloasBlock},
	Heze:    {requests: hezeRequests, block: decodeHezeBlock},
	Izar:    {requests: izarRequests, block: decodeIzarBlock},
}

// requestsType is a fork's own container of execution requests, and of what holds them.
type requestsType interface {
	read(decode func(into any) error) (*Requests, error)
	wrap(r *Requests) any
	envelope(e envelopeOf[Requests]) any
}

var (
	electraRequests = requestsOf[electra.ExecutionRequests]{izar.FromElectra, (*Requests).Electra}
	gloasRequests   = requestsOf[gloas.ExecutionRequests]{izar.FromGloas, (*Requests).Gloas}
	hezeRequests    = requestsOf[heze.ExecutionRequests]{izar.FromHeze, (*Requests).Heze}
	izarRequests    = requestsOf[Requests]{unchanged, unchanged}
)

func unchanged(r *Requests) *Requests { return r }

type requestsOf[R any] struct {
	widen  func(*R) *Requests
	narrow func(*Requests) *R
}

func (t requestsOf[R]) read(decode func(into any) error) (*Requests, error) {
	r := new(R)
	err := decode(r)
	return t.widen(r), err
}

func (t requestsOf[R]) wrap(r *Requests) any { return t.narrow(r) }

func (t requestsOf[R]) envelope(e envelopeOf[Requests]) any {
	return &envelopeOf[R]{e.Payload, t.narrow(e.Requests), e.BuilderIndex, e.BlockRoot, e.ParentRoot}
}

// envelopeOf is an ExecutionPayloadEnvelope, in which only the requests differ between forks.
type envelopeOf[R any] struct {
	Payload      *gloas.ExecutionPayload `ssz-index:"0"`
	Requests     *R                      `ssz-index:"1"`
	BuilderIndex gloas.BuilderIndex      `ssz-index:"2"`
	BlockRoot    phase0.Root             `ssz-index:"3"`
	ParentRoot   phase0.Root             `ssz-index:"4"`
}

// beaconBlock is what a relay reads of any fork's block. The header's body root is not filled in.
type beaconBlock struct {
	header    phase0.BeaconBlockHeader
	body      any
	bid       *signedBid
	signature []byte
	ssz       []byte

	attesterSlashings int
}

// signedBid is any fork's.
type signedBid struct {
	Message   *gloas.ExecutionPayloadBid
	Signature []byte
}

func fromBLS(bid *gloas.SignedExecutionPayloadBid) *signedBid {
	return &signedBid{bid.Message, bid.Signature[:]}
}

// in returns the bid in a fork's container.
func (b signedBid) in(fork Fork) any {
	if fork >= Izar {
		return &izar.SignedPayloadBid{Message: b.Message, Signature: izar.Signature(b.Signature)}
	}
	return &gloas.SignedExecutionPayloadBid{Message: b.Message, Signature: phase0.BLSSignature(b.Signature)}
}

func decodeGloasBlock(body []byte, isSSZ bool) (*beaconBlock, error) {
	signed, encoded, err := decode[gloas.SignedBeaconBlock](signedBeaconBlock, body, isSSZ)
	if err != nil {
		return nil, err
	}
	m := signed.Message
	header := phase0.BeaconBlockHeader{Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot}
	return &beaconBlock{header, m.Body, fromBLS(m.Body.SignedExecutionPayloadBid), signed.Signature[:], encoded, len(m.Body.AttesterSlashings)}, nil
}

func decodeHezeBlock(body []byte, isSSZ bool) (*beaconBlock, error) {
	signed, encoded, err := decode[heze.SignedBeaconBlock](signedBeaconBlock, body, isSSZ)
	if err != nil {
		return nil, err
	}
	m := signed.Message
	header := phase0.BeaconBlockHeader{Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot}
	return &beaconBlock{header, m.Body, fromBLS(m.Body.SignedExecutionPayloadBid), signed.Signature[:], encoded, len(m.Body.AttesterSlashings)}, nil
}

func decodeIzarBlock(body []byte, isSSZ bool) (*beaconBlock, error) {
	signed, encoded, err := decode[izar.SignedBeaconBlock](signedBeaconBlock, body, isSSZ)
	if err != nil {
		return nil, err
	}
	m, bid := signed.Message, signed.Message.Body.SignedExecutionPayloadBid
	header := phase0.BeaconBlockHeader{Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot}
	return &beaconBlock{header, m.Body, &signedBid{bid.Message, bid.Signature[:]}, signed.Signature[:], encoded, len(m.Body.AttesterSlashings)}, nil
}
