package ethtest

import (
	"errors"
	"math/big"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// ReadDeposit makes the checks of the builders' deposit contract, and then those of the beacon chain.
func ReadDeposit(network *eth.Network, tx eth.Transaction, isBuilder ...func(auction.PublicKey) bool) (*gloas.BuilderDepositRequest, error) {
	const size, amountAt = 184, 80
	request, data := new(gloas.BuilderDepositRequest), slices.Clone(tx.Data)
	if tx.To != params.BuilderDepositAddress || len(data) != size || tx.Value == nil {
		return nil, errors.New("the transaction makes no deposit")
	}
	amount := new(big.Int).SetBytes(data[amountAt:][:8])
	slices.Reverse(data[amountAt:][:8])
	if err := request.UnmarshalSSZ(data); err != nil || request.Amount < 1e9 || tx.Value.ToInt().Cmp(amount.Mul(amount, big.NewInt(params.GWei))) <= 0 {
		return nil, errors.New("the transaction reverts: it must send the amount, of at least 1 ETH, and a fee")
	}
	forkData := must((&phase0.ForkData{CurrentVersion: phase0.Version(network.GenesisVersion)}).HashTreeRoot())
	domain := eth.Domain(slices.Concat([]byte{0x0e, 0, 0, 0}, forkData[:28]))
	root := must((&phase0.DepositMessage{PublicKey: request.Pubkey, WithdrawalCredentials: request.WithdrawalCredentials, Amount: request.Amount}).HashTreeRoot())
	// Only a first deposit's signature is checked.
	topsUp := slices.ContainsFunc(isBuilder, func(is func(auction.PublicKey) bool) bool { return is(auction.PublicKey(request.Pubkey)) })
	if request.WithdrawalCredentials[0] != 0xb0 || !topsUp && !eth.Verify(auction.PublicKey(request.Pubkey), root, domain, eth.Signature(request.Signature)) {
		return nil, errors.New("the deposit would be lost: its credentials or its signature are wrong")
	}
	return request, nil
}
