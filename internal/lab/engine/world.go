package engine

import (
	"crypto/ecdsa"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// Builders share so many coinbases.
const tokens, exchanges, coinbases = 10, 200, 64

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
}

func newAccount(kind string, n uint64) account {
	secret := ethtest.Hash(kind, n)
	key := crypto.ToECDSAUnsafe(secret[:])
	return account{key, crypto.PubkeyToAddress(key.PublicKey)}
}

// named returns an address that has no key.
func named(kind string, n uint64) common.Address {
	hash := ethtest.Hash(kind, n)
	return common.Address(hash[:])
}

func word(a common.Address) []byte { return common.LeftPadBytes(a[:], common.HashLength) }

// genesis gives ether and every token to each user, each user's friend and each exchange. The wallet and the proposers have nothing.
func genesis(gasLimit uint64, users []account) *core.Genesis {
	config := *params.AllDevChainProtocolChanges
	config.AmsterdamTime, config.BogotaTime = new(uint64), nil
	alloc, plenty := core.SystemContractAllocs(), new(big.Int).Lsh(common.Big1, 90)
	holdings := map[common.Hash]common.Hash{}
	fund := func(a common.Address, account types.Account) {
		account.Balance = plenty
		alloc[a], holdings[crypto.Keccak256Hash(word(a))] = account, common.BigToHash(plenty)
	}
	for i := range uint64(coinbases) {
		fund(newAccount("coinbase", i).address, types.Account{})
	}
	for i, user := range users {
		fund(user.address, types.Account{})
		fund(named("friend", uint64(i)), types.Account{})
	}
	reserves := map[common.Hash]common.Hash{{}: common.BigToHash(plenty), {31: 1}: common.BigToHash(plenty)}
	for i := range uint64(exchanges) {
		fund(named("exchange", i), types.Account{Nonce: 1, Code: exchangeCode(named("token", i%tokens), named("token", (i+1)%tokens)), Storage: reserves})
	}
	for i := range uint64(tokens) {
		alloc[named("token", i)] = types.Account{Nonce: 1, Code: tokenCode(), Storage: holdings, Balance: new(big.Int)}
	}
	return &core.Genesis{Config: &config, GasLimit: gasLimit, BaseFee: big.NewInt(params.GWei), Difficulty: new(big.Int), Alloc: alloc}
}

// tokenCode takes from, to and an amount. It reads two settings and each holder's flag, writes two balances, and logs.
func tokenCode() []byte {
	p := program.New().Push(0).Op(vm.SLOAD, vm.POP).Push(1).Op(vm.SLOAD, vm.POP)
	for i, op := range []vm.OpCode{vm.SUB, vm.ADD} {
		p.Push(32 * i).Op(vm.CALLDATALOAD).Push(0).Op(vm.MSTORE).Push(32).Push(0).Op(vm.KECCAK256)
		p.Op(vm.DUP1).Push(1).Op(vm.ADD, vm.SLOAD, vm.POP)
		p.Push(64).Op(vm.CALLDATALOAD, vm.DUP2, vm.SLOAD, op, vm.SWAP1, vm.SSTORE)
	}
	return p.Push(32).Op(vm.CALLDATALOAD).Push(0).Op(vm.CALLDATALOAD).Push(7).Push(32).Push(0).Op(vm.LOG3).Bytes()
}

// exchangeCode takes an amount. It does about 70,000 gas of arithmetic, moves two tokens and updates two reserves.
func exchangeCode(a, b common.Address) []byte {
	p, loop := program.New().Push(1200).Jumpdest()
	p.Op(vm.DUP1, vm.CALLER, vm.MUL, vm.DUP2, vm.SWAP1, vm.DIV).Push(128).Op(vm.MSTORE)
	p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI, vm.POP)
	for i, token := range []common.Address{a, b} {
		p.Op(vm.CALLER).Push(32*i).Op(vm.MSTORE, vm.ADDRESS).Push(32 - 32*i).Op(vm.MSTORE).Push(0).Op(vm.CALLDATALOAD).Push(64).Op(vm.MSTORE)
		p.Call(nil, token, 0, 0, 96, 0, 0).Op(vm.POP).Push(i).Op(vm.SLOAD).Push(0).Op(vm.CALLDATALOAD, vm.ADD).Push(i).Op(vm.SSTORE)
	}
	return p.Push(9).Push(96).Push(0).Op(vm.LOG1).Bytes()
}
