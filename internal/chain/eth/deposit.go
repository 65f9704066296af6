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
	// ExitFee is 0.001 ETH. Anyone can raise the contract's fee by asking for exits, but must pay it: to pass this one costs about 17 times as much.
	ExitFee Gwei = 1e6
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
	return depositOf(chainID, key.Public(), withdrawTo, amount, key.Sign(depositToSign(network, key.Public(), credentialsOf(withdrawTo), amount)))
}

func depositToSign(network *Network, key auction.PublicKey, credentials []byte, amount Gwei) (auction.Hash, Domain) {
	message := &phase0.DepositMessage{PublicKey: phase0.BLSPubKey(key), WithdrawalCredentials: credentials, Amount: phase0.Gwei(amount)}
	return rootOf(message), newDomain([4]byte{0x0e}, network.GenesisVersion, auction.Hash{})
}

// DepositProof is the rest of a deposit that a block lists. The zero value stands for a sound one, as a node may leave these out.
type DepositProof struct {
	Credentials hexutil.Bytes `json:"withdrawal_credentials"`
	Signature   hexutil.Bytes `json:"signature"`
}

// TopsUp reports whether the chain credits the deposit to a builder that it has.
func (p DepositProof) TopsUp() bool {
	return len(p.Credentials) == 0 || p.Credentials[0] == builderCredentials
}

// Registers reports whether the chain credits it if it has no such builder.
func (p DepositProof) Registers(network *Network, key auction.PublicKey, amount Gwei) bool {
	if !p.TopsUp() || len(p.Credentials) != len(auction.Hash{}) || len(p.Signature) != len(Signature{}) {
		return p.TopsUp() && len(p.Signature) == 0
	}
	root, domain := depositToSign(network, key, p.Credentials, amount)
	return Verify(key, root, domain, Signature(p.Signature))
}

// BuilderTopUp adds to a stake without its key, as the chain checks only a first deposit's signature. It is lost if the chain has no such builder.
func BuilderTopUp(chainID uint64, builder auction.PublicKey, withdrawTo Address, amount Gwei) Transaction {
	return depositOf(chainID, builder, withdrawTo, amount, Signature{})
}

// BuilderExit returns the call that exits a builder. From Izar on, its key is as PQKey gives it. The contract keeps all of the fee.
func BuilderExit(chainID uint64, owner Address, builder auction.PublicKey, fee Gwei) Transaction {
	return Transaction{ChainID: hexutil.Uint64(chainID), From: new(common.Address(owner)), To: params.BuilderExitAddress, Value: inWei(fee), Data: builder[:]}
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
