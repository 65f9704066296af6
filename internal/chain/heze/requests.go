// Package heze has the containers that Heze changes, which go-eth2-client lacks. All others are Gloas's.
package heze

import (
	"errors"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
)

// ExecutionRequests has Gloas's five lists, and EIP-8483's two.
type ExecutionRequests struct {
	Deposits        []*electra.DepositRequest       `json:"deposits" ssz-index:"0" ssz-type:"progressive-list"`
	Withdrawals     []*electra.WithdrawalRequest    `json:"withdrawals" ssz-index:"1" ssz-type:"progressive-list"`
	Consolidations  []*electra.ConsolidationRequest `json:"consolidations" ssz-index:"2" ssz-type:"progressive-list"`
	BuilderDeposits []*gloas.BuilderDepositRequest  `json:"builder_deposits" ssz-index:"3" ssz-type:"progressive-list"`
	BuilderExits    []*gloas.BuilderExitRequest     `json:"builder_exits" ssz-index:"4" ssz-type:"progressive-list"`
	ValidatorKeys   []*ValidatorKeyRequest          `json:"validator_pq_registrations" ssz-index:"5" ssz-type:"progressive-list"`
	BuilderKeys     []*BuilderKeyRequest            `json:"builder_pq_registrations" ssz-index:"6" ssz-type:"progressive-list"`
}

// UnmarshalJSON insists on every list, so that Gloas's form is not taken for Heze's.
func (r *ExecutionRequests) UnmarshalJSON(text []byte) error {
	type plain ExecutionRequests
	switch err := json.Unmarshal(text, (*plain)(r)); {
	case err != nil:
		return err
	case lacks(r.Deposits), lacks(r.Withdrawals), lacks(r.Consolidations), lacks(r.BuilderDeposits), lacks(r.BuilderExits),
		lacks(r.ValidatorKeys), lacks(r.BuilderKeys):
		return errors.New("heze has seven lists of requests, with validator_pq_registrations and builder_pq_registrations, and no nulls")
	}
	return nil
}

// lacks reports whether JSON left out a list, or had a null in it.
func lacks[T any](list []*T) bool { return list == nil || slices.Contains(list, nil) }

// ValidatorKeyRequest is the spec's ValidatorPQRegistrationRequest.
type ValidatorKeyRequest struct {
	SourceAddress  hexutil.Bytes `json:"source_address" ssz-size:"20"`
	Validator      hexutil.Bytes `json:"validator_pubkey" ssz-size:"48"`
	Data           hexutil.Bytes `json:"pq_data" ssz-size:"80"`
	SweepThreshold uint16        `json:"sweep_threshold,string"`
}

// BuilderKeyRequest is the spec's BuilderPQRegistrationRequest.
type BuilderKeyRequest struct {
	SourceAddress hexutil.Bytes `json:"source_address" ssz-size:"20"`
	Builder       hexutil.Bytes `json:"builder_pubkey" ssz-size:"48"`
	Data          hexutil.Bytes `json:"pq_data" ssz-size:"40"`
}

var errLength = errors.New("a field of a PQ registration is missing or of the wrong length")

// UnmarshalJSON checks the lengths, since encoding SSZ would pad a short field.
func (r *ValidatorKeyRequest) UnmarshalJSON(text []byte) error {
	type plain ValidatorKeyRequest
	err := json.Unmarshal(text, (*plain)(r))
	if err == nil && (len(r.SourceAddress) != 20 || len(r.Validator) != 48 || len(r.Data) != 80) {
		return errLength
	}
	return err
}

// UnmarshalJSON checks the lengths.
func (r *BuilderKeyRequest) UnmarshalJSON(text []byte) error {
	type plain BuilderKeyRequest
	err := json.Unmarshal(text, (*plain)(r))
	if err == nil && (len(r.SourceAddress) != 20 || len(r.Builder) != 48 || len(r.Data) != 40) {
		return errLength
	}
	return err
}
