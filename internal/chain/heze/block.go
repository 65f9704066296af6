package heze

import (
	"errors"

	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"
)

// SignedBeaconBlock is a proposer's block.
type SignedBeaconBlock struct {
	Message   *BeaconBlock        `json:"message"`
	Signature phase0.BLSSignature `json:"signature"`
}

// BeaconBlock is what a proposer signs.
type BeaconBlock struct {
	Slot          phase0.Slot           `json:"slot"`
	ProposerIndex phase0.ValidatorIndex `json:"proposer_index"`
	ParentRoot    phase0.Root           `json:"parent_root"`
	StateRoot     phase0.Root           `json:"state_root"`
	Body          *BeaconBlockBody      `json:"body"`
}

// BeaconBlockBody has lost eth1_data and deposits (EIP-8015). The other fields keep their places in the tree.
type BeaconBlockBody struct {
	RANDAOReveal              phase0.BLSSignature                   `json:"randao_reveal" ssz-index:"0"`
	Graffiti                  phase0.Root                           `json:"graffiti" ssz-index:"2"`
	ProposerSlashings         []*phase0.ProposerSlashing            `json:"proposer_slashings" ssz-index:"3" ssz-type:"progressive-list"`
	AttesterSlashings         []*gloas.AttesterSlashing             `json:"attester_slashings" ssz-index:"4" ssz-type:"progressive-list"`
	Attestations              []*gloas.Attestation                  `json:"attestations" ssz-index:"5" ssz-type:"progressive-list"`
	VoluntaryExits            []*phase0.SignedVoluntaryExit         `json:"voluntary_exits" ssz-index:"7" ssz-type:"progressive-list"`
	SyncAggregate             *altair.SyncAggregate                 `json:"sync_aggregate" ssz-index:"8"`
	BLSToExecutionChanges     []*capella.SignedBLSToExecutionChange `json:"bls_to_execution_changes" ssz-index:"9" ssz-type:"progressive-list"`
	SignedExecutionPayloadBid *gloas.SignedExecutionPayloadBid      `json:"signed_execution_payload_bid" ssz-index:"10"`
	PayloadAttestations       []*gloas.PayloadAttestation           `json:"payload_attestations" ssz-index:"11" ssz-type:"progressive-list"`
	ParentExecutionRequests   *ExecutionRequests                    `json:"parent_execution_requests" ssz-index:"12"`
}

// UnmarshalJSON refuses a block with a part left out, which encoding SSZ would fill with zeros.
func (s *SignedBeaconBlock) UnmarshalJSON(text []byte) error {
	type plain SignedBeaconBlock
	err := json.Unmarshal(text, (*plain)(s))
	if err == nil && (s.Message == nil || s.Message.Body == nil || s.Message.Body.isIncomplete()) {
		return errors.New("a part of the block is missing or null")
	}
	return err
}

func (b *BeaconBlockBody) isIncomplete() bool {
	return b.SyncAggregate == nil || b.SignedExecutionPayloadBid == nil || b.ParentExecutionRequests == nil ||
		lacks(b.ProposerSlashings) || lacks(b.AttesterSlashings) || lacks(b.Attestations) ||
		lacks(b.VoluntaryExits) || lacks(b.BLSToExecutionChanges) || lacks(b.PayloadAttestations)
}
