package izar

import (
	"slices"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
)

// Signed is any of the containers that hold a message and its signature.
type Signed[M any] struct {
	Message   *M        `json:"message"`
	Signature Signature `json:"signature"`
}

type (
	// SignedBeaconBlock is a proposer's block.
	SignedBeaconBlock = Signed[BeaconBlock]
	// SignedHeader stands for one in a slashing.
	SignedHeader = Signed[phase0.BeaconBlockHeader]
	// SignedPayloadBid is a builder's.
	SignedPayloadBid = Signed[gloas.ExecutionPayloadBid]
	// SignedPreferences are a proposer's.
	SignedPreferences = Signed[gloas.ProposerPreferences]
)

// BeaconBlock is what a proposer signs.
type BeaconBlock struct {
	Slot          phase0.Slot           `json:"slot"`
	ProposerIndex phase0.ValidatorIndex `json:"proposer_index"`
	ParentRoot    phase0.Root           `json:"parent_root"`
	StateRoot     phase0.Root           `json:"state_root"`
	Body          *BeaconBlockBody      `json:"body"`
}

// BeaconBlockBody has lost exits, the sync aggregate, changes of credentials and payload attestations.
type BeaconBlockBody struct {
	RANDAOReveal              [33]Bytes40         `json:"randao_reveal" ssz-index:"0"`
	Graffiti                  phase0.Root         `json:"graffiti" ssz-index:"2"`
	ProposerSlashings         []*ProposerSlashing `json:"proposer_slashings" ssz-index:"3" ssz-type:"progressive-list"`
	AttesterSlashings         []*AttesterSlashing `json:"attester_slashings" ssz-index:"4" ssz-type:"progressive-list"`
	Attestations              []*Attestation      `json:"attestations" ssz-index:"5" ssz-type:"progressive-list"`
	SignedExecutionPayloadBid *SignedPayloadBid   `json:"signed_execution_payload_bid" ssz-index:"10"`
	ParentExecutionRequests   *ExecutionRequests  `json:"parent_execution_requests" ssz-index:"12"`
}

// ProposerSlashing shows two blocks of one proposer.
type ProposerSlashing struct {
	First  *SignedHeader `json:"signed_header_1"`
	Second *SignedHeader `json:"signed_header_2"`
}

// AttesterSlashing shows votes that conflict.
type AttesterSlashing struct {
	First  *IndexedAttestation `json:"attestation_1"`
	Second *IndexedAttestation `json:"attestation_2"`
}

// Attestation has a signature for each voter, since they cannot be aggregated.
type Attestation struct {
	Voters     hexutil.Bytes           `json:"aggregation_bits" ssz-index:"0" ssz-type:"progressive-bitlist"`
	Data       *phase0.AttestationData `json:"data" ssz-index:"1"`
	Signatures []Signature             `json:"signature" ssz-index:"2" ssz-type:"progressive-list"`
	Committees hexutil.Bytes           `json:"committee_bits" ssz-index:"3" ssz-size:"8"`
}

// IndexedAttestation names its voters.
type IndexedAttestation struct {
	Voters     []phase0.ValidatorIndex `json:"attesting_indices" ssz-index:"0" ssz-type:"progressive-list"`
	Data       *phase0.AttestationData `json:"data" ssz-index:"1"`
	Signatures []Signature             `json:"signature" ssz-index:"2" ssz-type:"progressive-list"`
}

// UnmarshalJSON refuses one with no message, which encoding SSZ would fill with zeros.
func (s *Signed[M]) UnmarshalJSON(text []byte) error {
	var read struct {
		Message   *M         `json:"message"`
		Signature *Signature `json:"signature"`
	}
	if err := json.Unmarshal(text, &read); err != nil {
		return err
	} else if read.Message == nil || read.Signature == nil {
		return errIncomplete
	}
	*s = Signed[M]{read.Message, *read.Signature}
	return nil
}

// UnmarshalJSON refuses a block with a part left out.
func (b *BeaconBlock) UnmarshalJSON(text []byte) error {
	type plain BeaconBlock
	err := json.Unmarshal(text, (*plain)(b))
	if err == nil && (b.Body == nil || b.Body.isIncomplete()) {
		return errIncomplete
	}
	return err
}

func (b *BeaconBlockBody) isIncomplete() bool {
	return b.SignedExecutionPayloadBid == nil || b.ParentExecutionRequests == nil ||
		lacks(b.ProposerSlashings) || lacks(b.AttesterSlashings) || lacks(b.Attestations) ||
		slices.ContainsFunc(b.Attestations, func(a *Attestation) bool { return a.Data == nil || len(a.Committees) != 8 })
}
