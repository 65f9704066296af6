package ethtest

import (
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/heze"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

// Requests returns some execution requests, with each type that Gloas and later forks add if the fork has it.
func Requests(fork eth.Fork) *eth.Requests {
	r := &eth.Requests{
		Deposits:       []*electra.DepositRequest{{WithdrawalCredentials: make([]byte, 32), Amount: 32e9, Index: 5}},
		Consolidations: []*electra.ConsolidationRequest{{SourceAddress: [20]byte{1}}, {SourceAddress: [20]byte{2}}},
	}
	if fork >= eth.Gloas {
		r.BuilderDeposits = []*gloas.BuilderDepositRequest{{WithdrawalCredentials: make([]byte, 32), Amount: 1e9}}
		r.BuilderExits = []*gloas.BuilderExitRequest{{SourceAddress: [20]byte{3}}}
	}
	if fork >= eth.Heze {
		source := random("key requests", 0)
		field := func(size int) []byte {
			data := make([]byte, size)
			must(source.Read(data))
			return data
		}
		for range 2 {
			r.ValidatorKeys = append(r.ValidatorKeys, &heze.ValidatorKeyRequest{SourceAddress: field(20), Validator: field(48), Data: field(80), SweepThreshold: 300})
		}
		r.BuilderKeys = []*heze.BuilderKeyRequest{{SourceAddress: field(20), Builder: field(48), Data: field(40)}}
		if fork >= eth.Izar {
			r.PQValidatorDeposits = []*izar.ValidatorDeposit{{Key: izar.Bytes40(field(40)), VRFRoot: izar.Bytes40(field(40)), Owner: [20]byte{4}, MaxBalance: 64e9, Amount: 33e9}}
			r.PQBuilderDeposits = []*izar.BuilderDeposit{{Key: izar.Bytes40(field(40)), Owner: [20]byte{5}, Amount: 2e9}}
		}
	}
	return r
}
