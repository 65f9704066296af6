package eth

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Requests holds the execution requests of any fork. The lists that a fork lacks are empty.
type Requests = izar.ExecutionRequests

// From Gloas on a list's limit is no part of its SSZ type.
const (
	maxWithdrawalRequests     = 16
	maxConsolidationRequests  = 2
	maxBuilderDepositRequests = 64
	maxBuilderExitRequests    = 16
	maxKeyRequests            = 1024
)

var errTooManyRequests = errors.New("a list of execution requests is over its limit")

// readRequests has read decode a fork's own container of execution requests.
func readRequests(fork Fork, read func(into any) error) (*Requests, error) {
	if !fork.Known() {
		return nil, auction.Refuse(auction.UnknownFork, "unsupported %s", fork)
	}
	r, err := containers[fork].requests.read(read)
	if len(r.Withdrawals) > maxWithdrawalRequests || len(r.Consolidations) > maxConsolidationRequests ||
		len(r.BuilderDeposits) > maxBuilderDepositRequests || len(r.BuilderExits) > maxBuilderExitRequests ||
		len(r.ValidatorKeys) > maxKeyRequests || len(r.BuilderKeys) > maxKeyRequests ||
		len(r.PQValidatorDeposits) > izar.MaxDeposits || len(r.PQBuilderDeposits) > izar.MaxDeposits {
		err = errTooManyRequests
	}
	return r, err
}

// requests returns the execution requests in the container of the frame's fork.
func (f *Frame) requests() any { return containers[f.Fork].requests.wrap(f.Requests) }

// FlatRequests gives execution requests the form that EIP-7685 hashes: for each
// type, its number followed by its requests.
func FlatRequests(r *Requests) [][]byte {
	return [][]byte{
		flatten(0, r.Deposits), flatten(1, r.Withdrawals), flatten(2, r.Consolidations), flatten(3, r.BuilderDeposits), flatten(4, r.BuilderExits),
		flatten(5, r.ValidatorKeys), flatten(6, r.BuilderKeys), flatten(7, r.PQValidatorDeposits), flatten(8, r.PQBuilderDeposits),
	}
}

func flatten[R any](requestType byte, requests []*R) []byte {
	flat := []byte{requestType}
	for _, request := range requests {
		encoded, _ := ssz.MarshalSSZ(request) // decoding has checked the lengths
		flat = append(flat, encoded...)
	}
	return flat
}
