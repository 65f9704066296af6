package eth

import (
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	builderCredentials = 0xb0
	// MaxBuilderDeposits is how many the contract gives out in a payload. The rest wait in its queue.
	MaxBuilderDeposits = 64
	// depositFee covers the contract's fee, which is a few wei unless its queue is crowded. Too little only reverts.
	depositFee Gwei = 1
)

// Transaction is one for a wallet to sign and send, in the form of eth_sendTransaction.
type Transaction struct {
	ChainID hexutil.Uint64 `json:"chainId"`
	// From is set if only one account may send it.
	From  *common.Address `json:"from,omitempty"`
	To    common.Address  `json:"to"`
	Value *hexutil.Big    `json:"value"`
	Data  hexutil.Bytes   `json:"data"`
}

// BuilderDeposit returns the call to the contract of EIP-8282 that registers a key as a builder, or adds to its stake.
func BuilderDeposit(network *Network, chainID uint64, key *SecretKey, withdrawTo Address, amount Gwei) Transaction {
	message := &phase0.DepositMessage{PublicKey: phase0.BLSPubKey(key.Public()), WithdrawalCredentials: credentialsOf(withdrawTo), Amount: phase0.Gwei(amount)}
	return depositOf(chainID, key.Public(), withdrawTo, amount, key.Sign(rootOf(message), newDomain([4]byte{0x0e}, network.GenesisVersion, auction.Hash{})))
}

// BuilderTopUp adds to a stake without its key, as the chain checks only a first deposit's signature. It is lost if the chain has no such builder.
func BuilderTopUp(chainID uint64, builder auction.PublicKey, withdrawTo Address, amount Gwei) Transaction {
	return depositOf(chainID, builder, withdrawTo, amount, Signature{})
}

// BuilderExit returns the call that exits a builder. From Izar on, its key is as PQKey gives it.
func BuilderExit(chainID uint64, owner Address, builder auction.PublicKey) Transaction {
	return Transaction{ChainID: hexutil.Uint64(chainID), From: new(common.Address(owner)), To: params.BuilderExitAddress, Value: inWei(depositFee), Data: builder[:]}
}

func depositOf(chainID uint64, builder auction.PublicKey, withdrawTo Address, amount Gwei, signature Signature) Transaction {
	return Transaction{
		ChainID: hexutil.Uint64(chainID), To: params.BuilderDepositAddress, Value: inWei(amount + depositFee),
		Data: slices.Concat(builder[:], credentialsOf(withdrawTo), binary.BigEndian.AppendUint64(nil, uint64(amount)), signature[:]),
	}
}

func credentialsOf(withdrawTo Address) []byte {
	return slices.Concat([]byte{builderCredentials}, make([]byte, 11), withdrawTo[:])
}

func inWei(amount Gwei) *hexutil.Big {
	wei := new(big.Int).SetUint64(uint64(amount))
	return (*hexutil.Big)(wei.Mul(wei, big.NewInt(params.GWei)))
}
