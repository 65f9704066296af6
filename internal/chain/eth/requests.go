package eth

import (
	"errors"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
)

// From Gloas on SSZ sets no limit on a list, and the gossip rules do.
const (
	maxWithdrawalRequests     = 16
	maxConsolidationRequests  = 2
	maxBuilderDepositRequests = 64
	maxBuilderExitRequests    = 16
)

var errTooManyRequests = errors.New("a list of execution requests is over its limit")

// readRequests has read decode a fork's own container of execution requests.
func readRequests(fork Fork, read func(into any) error) (*gloas.ExecutionRequests, error) {
	if fork < Gloas {
		var r electra.ExecutionRequests
		err := read(&r)
		return WidenRequests(&r), err
	}
	var r gloas.ExecutionRequests
	err := read(&r)
	if len(r.Withdrawals) > maxWithdrawalRequests || len(r.Consolidations) > maxConsolidationRequests ||
		len(r.BuilderDeposits) > maxBuilderDepositRequests || len(r.BuilderExits) > maxBuilderExitRequests {
		err = errTooManyRequests
	}
	return &r, err
}

// requests returns the execution requests in the container of the frame's fork.
func (f *Frame) requests() any {
	if f.Fork < Gloas {
		return narrowRequests(f.Requests)
	}
	return f.Requests
}

// WidenRequests puts requests from before Gloas in that fork's container.
func WidenRequests(r *electra.ExecutionRequests) *gloas.ExecutionRequests {
	return &gloas.ExecutionRequests{Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations}
}

func narrowRequests(r *gloas.ExecutionRequests) *electra.ExecutionRequests {
	return &electra.ExecutionRequests{Deposits: r.Deposits, Withdrawals: r.Withdrawals, Consolidations: r.Consolidations}
}

// FlatRequests gives execution requests the form that EIP-7685 hashes: for each
// type, its number followed by its requests.
func FlatRequests(r *gloas.ExecutionRequests) [][]byte {
	return [][]byte{
		flatten(0, r.Deposits), flatten(1, r.Withdrawals), flatten(2, r.Consolidations), flatten(3, r.BuilderDeposits), flatten(4, r.BuilderExits),
	}
}

func flatten[R interface{ MarshalSSZTo([]byte) ([]byte, error) }](requestType byte, requests []R) []byte {
	flat := []byte{requestType}
	for _, request := range requests {
		flat, _ = request.MarshalSSZTo(flat) // decoding has checked the only length that could be wrong
	}
	return flat
}
