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
	credentials := make([]byte, 32)
	credentials[0] = builderCredentials
	copy(credentials[len(credentials)-len(withdrawTo):], withdrawTo[:])
	message := &phase0.DepositMessage{PublicKey: phase0.BLSPubKey(key.Public()), WithdrawalCredentials: credentials, Amount: phase0.Gwei(amount)}
	signature := key.Sign(rootOf(message), newDomain([4]byte{0x0e}, network.GenesisVersion, auction.Hash{}))
	value := new(big.Int).SetUint64(uint64(amount + depositFee))
	return Transaction{
		ChainID: hexutil.Uint64(chainID), To: params.BuilderDepositAddress, Value: (*hexutil.Big)(value.Mul(value, big.NewInt(params.GWei))),
		Data: slices.Concat(message.PublicKey[:], credentials, binary.BigEndian.AppendUint64(nil, uint64(amount)), signature[:]),
	}
}
