package eth

import (
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// NextGasLimit returns the gas limit of a block for this validator: the parent's,
// moved as far toward the registered one as consensus allows.
func (r Registration) NextGasLimit(parent uint64) uint64 {
	step := max(parent/params.GasLimitBoundDivisor, 1) - 1
	return min(max(r.GasLimit, params.MinGasLimit, parent-step), parent+step)
}

// CheckGasLimit refuses a bid whose header the proposer's beacon node would turn
// down. It passes any bid if the parent's gas limit is unknown, which is zero.
func (t SignedTrace) CheckGasLimit(parent uint64, registration Registration) error {
	if want := registration.NextGasLimit(parent); parent != 0 && t.GasLimit != want {
		return auction.Refuse(auction.WrongAttributes, "incorrect gas_limit: got %d, want %d, as the parent has %d and the proposer registered %d",
			t.GasLimit, want, parent, registration.GasLimit)
	}
	return nil
}
