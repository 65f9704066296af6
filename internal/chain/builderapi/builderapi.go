// Package builderapi has the containers of the builder and relay APIs that go-eth2-client lacks.
// Package dynssz encodes and hashes them from their tags.
package builderapi

import (
	"encoding/json"
	"errors"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
)

// BidTrace is what a builder signs about its block.
type BidTrace struct {
	Slot         uint64                     `json:"slot,string"`
	ParentHash   phase0.Hash32              `json:"parent_hash"`
	BlockHash    phase0.Hash32              `json:"block_hash"`
	Builder      phase0.BLSPubKey           `json:"builder_pubkey"`
	Proposer     phase0.BLSPubKey           `json:"proposer_pubkey"`
	FeeRecipient bellatrix.ExecutionAddress `json:"proposer_fee_recipient"`
	GasLimit     uint64                     `json:"gas_limit,string"`
	GasUsed      uint64                     `json:"gas_used,string"`
	Value        *uint256.Int               `json:"value" ssz-type:"uint256"`
}

// UnmarshalJSON requires every field.
func (t *BidTrace) UnmarshalJSON(text []byte) error {
	type fields BidTrace
	return unmarshalWhole(text, (*fields)(t),
		"slot", "parent_hash", "block_hash", "builder_pubkey", "proposer_pubkey", "proposer_fee_recipient", "gas_limit", "gas_used", "value")
}

// GloasBidTrace is what a builder signs in the layout that helix and ultra sound have in common.
type GloasBidTrace struct {
	Trace      *BidTrace   `json:"trace"`
	ParentRoot phase0.Root `json:"parent_block_root"`
}

// UnmarshalJSON requires every field.
func (t *GloasBidTrace) UnmarshalJSON(text []byte) error {
	type fields GloasBidTrace
	return unmarshalWhole(text, (*fields)(t), "trace", "parent_block_root")
}

// BuilderBid is the header that a proposer is offered before Gloas.
type BuilderBid struct {
	Header             *deneb.ExecutionPayloadHeader `json:"header"`
	BlobKZGCommitments []deneb.KZGCommitment         `json:"blob_kzg_commitments" ssz-max:"4096" ssz-size:"?,48"`
	ExecutionRequests  *electra.ExecutionRequests    `json:"execution_requests"`
	Value              *uint256.Int                  `json:"value" ssz-type:"uint256"`
	Pubkey             phase0.BLSPubKey              `json:"pubkey"`
}

// SignedBuilderBid is the answer to getHeader.
type SignedBuilderBid struct {
	Message   *BuilderBid         `json:"message"`
	Signature phase0.BLSSignature `json:"signature"`
}

// BlobsBundle has Fulu's limits. Its encodings are also Electra's.
type BlobsBundle struct {
	Commitments []deneb.KZGCommitment `json:"commitments" ssz-max:"4096" ssz-size:"?,48"`
	Proofs      []deneb.KZGProof      `json:"proofs" ssz-max:"33554432" ssz-size:"?,48"`
	Blobs       []deneb.Blob          `json:"blobs" ssz-max:"4096" ssz-size:"?,131072"`
}

// ExecutionPayloadAndBlobsBundle is the answer to a blinded block.
type ExecutionPayloadAndBlobsBundle struct {
	ExecutionPayload *deneb.ExecutionPayload `json:"execution_payload"`
	BlobsBundle      *BlobsBundle            `json:"blobs_bundle"`
}

// RequestAuth names the builder and slot that a proposer's request is for. It is a plain
// container: go-eth2-client v0.30.1 hashes its own as a progressive one, which gives another root.
type RequestAuth struct {
	Data hexutil.Bytes `json:"data" ssz-max:"4096"`
	Slot uint64        `json:"slot,string"`
}

// SignedRequestAuth is the body of getExecutionPayloadBid.
type SignedRequestAuth struct {
	Message   *RequestAuth        `json:"message"`
	Signature phase0.BLSSignature `json:"signature"`
}

// UnmarshalJSON requires every field.
func (a *SignedRequestAuth) UnmarshalJSON(text []byte) error {
	type fields SignedRequestAuth
	return unmarshalWhole(text, (*fields)(a), "message", "signature")
}

// BuilderPreferences is what a proposer asks of one builder.
type BuilderPreferences struct {
	// MaxExecutionPayment is in gwei.
	MaxExecutionPayment uint64 `json:"max_execution_payment,string"`
}

// UnmarshalJSON requires every field.
func (p *BuilderPreferences) UnmarshalJSON(text []byte) error {
	type fields BuilderPreferences
	return unmarshalWhole(text, (*fields)(p), "max_execution_payment")
}

// BuilderPreferencesRequest is the body of submitBuilderPreferences.
type BuilderPreferencesRequest struct {
	Preferences *BuilderPreferences `json:"preferences"`
	Auth        *SignedRequestAuth  `json:"auth"`
}

// UnmarshalJSON requires every field.
func (r *BuilderPreferencesRequest) UnmarshalJSON(text []byte) error {
	type fields BuilderPreferencesRequest
	return unmarshalWhole(text, (*fields)(r), "preferences", "auth")
}

func unmarshalWhole(text []byte, into any, required ...string) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return err
	}
	for _, name := range required {
		if value := members[name]; value == nil || string(value) == "null" {
			return errors.New(name + " missing")
		}
	}
	return json.Unmarshal(text, into)
}
