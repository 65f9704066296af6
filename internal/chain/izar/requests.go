package izar

import (
	"errors"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/heze"
)

// ExecutionRequests has Heze's seven lists, and EIP-8394's two. In JSON the last has taken the fourth's name.
type ExecutionRequests struct {
	Deposits            []*electra.DepositRequest       `json:"deposits" ssz-index:"0" ssz-type:"progressive-list"`
	Withdrawals         []*electra.WithdrawalRequest    `json:"withdrawals" ssz-index:"1" ssz-type:"progressive-list"`
	Consolidations      []*electra.ConsolidationRequest `json:"consolidations" ssz-index:"2" ssz-type:"progressive-list"`
	BuilderDeposits     []*gloas.BuilderDepositRequest  `json:"legacy_builder_deposits" ssz-index:"3" ssz-type:"progressive-list"`
	BuilderExits        []*gloas.BuilderExitRequest     `json:"builder_exits" ssz-index:"4" ssz-type:"progressive-list"`
	ValidatorKeys       []*heze.ValidatorKeyRequest     `json:"validator_pq_registrations" ssz-index:"5" ssz-type:"progressive-list"`
	BuilderKeys         []*heze.BuilderKeyRequest       `json:"builder_pq_registrations" ssz-index:"6" ssz-type:"progressive-list"`
	PQValidatorDeposits []*ValidatorDeposit             `json:"validator_deposits" ssz-index:"7" ssz-type:"progressive-list"`
	PQBuilderDeposits   []*BuilderDeposit               `json:"builder_deposits" ssz-index:"8" ssz-type:"progressive-list"`
}

// ValidatorDeposit is the spec's ValidatorDepositRequest.
type ValidatorDeposit struct {
	Key        Bytes40                    `json:"pubkey"`
	VRFRoot    Bytes40                    `json:"vrf_root"`
	Owner      bellatrix.ExecutionAddress `json:"execution_address"`
	MaxBalance phase0.Gwei                `json:"max_effective_balance"`
	Amount     phase0.Gwei                `json:"amount"`
}

// BuilderDeposit is the spec's BuilderDepositRequest.
type BuilderDeposit struct {
	Key    Bytes40                    `json:"pubkey"`
	Owner  bellatrix.ExecutionAddress `json:"execution_address"`
	Amount phase0.Gwei                `json:"amount"`
}

// UnmarshalJSON insists on every list, so that Heze's form is not taken for Izar's.
func (r *ExecutionRequests) UnmarshalJSON(text []byte) error {
	type plain ExecutionRequests
	switch err := json.Unmarshal(text, (*plain)(r)); {
	case err != nil:
		return err
	case lacks(r.Deposits), lacks(r.Withdrawals), lacks(r.Consolidations), lacks(r.BuilderDeposits), lacks(r.BuilderExits),
		lacks(r.ValidatorKeys), lacks(r.BuilderKeys), lacks(r.PQValidatorDeposits), lacks(r.PQBuilderDeposits):
		return errors.New("izar has nine lists of requests, with legacy_builder_deposits and validator_deposits, and no nulls")
	}
	return nil
}

// FromElectra puts that fork's requests in Izar's container.
func FromElectra(r *electra.ExecutionRequests) *ExecutionRequests {
	return &ExecutionRequests{Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations}
}

// FromGloas puts that fork's requests in Izar's container.
func FromGloas(r *gloas.ExecutionRequests) *ExecutionRequests {
	return &ExecutionRequests{
		Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations, BuilderDeposits: r.BuilderDeposits, BuilderExits: r.BuilderExits,
	}
}

// FromHeze puts that fork's requests in Izar's container.
func FromHeze(r *heze.ExecutionRequests) *ExecutionRequests {
	return &ExecutionRequests{
		Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations, BuilderDeposits: r.BuilderDeposits, BuilderExits: r.BuilderExits,
		ValidatorKeys: r.ValidatorKeys, BuilderKeys: r.BuilderKeys,
	}
}

// Electra returns the lists that Electra and Fulu have.
func (r *ExecutionRequests) Electra() *electra.ExecutionRequests {
	return &electra.ExecutionRequests{Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations}
}

// Gloas returns the lists that Gloas has.
func (r *ExecutionRequests) Gloas() *gloas.ExecutionRequests {
	return &gloas.ExecutionRequests{
		Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations, BuilderDeposits: r.BuilderDeposits, BuilderExits: r.BuilderExits,
	}
}

// Heze returns the lists that Heze has.
func (r *ExecutionRequests) Heze() *heze.ExecutionRequests {
	return &heze.ExecutionRequests{
		Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations, BuilderDeposits: r.BuilderDeposits, BuilderExits: r.BuilderExits,
		ValidatorKeys: r.ValidatorKeys, BuilderKeys: r.BuilderKeys,
	}
}
