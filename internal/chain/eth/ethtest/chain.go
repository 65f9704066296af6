// Package ethtest makes what builders, proposers and beacon nodes would: keys,
// transactions, blobs, bids and signed blocks. All of it is valid and is a pure
// function of its arguments. The keys are public knowledge.
//
// A test that just needs a bid calls [NewBid] and [Bid.Submit]. A load tool
// splits the work: [Body.Digest] reads every byte but needs no parent,
// [Bid.Sign] needs only the digest, and [Signed.Payload] only puts pieces in order.
package ethtest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// GasLimit is the gas limit of every registration and block made here.
const GasLimit = 60_000_000

// Network returns a chain that runs fork from its genesis.
func Network(fork eth.Fork, genesis time.Time, slotDuration time.Duration) *eth.Network {
	network := &eth.Network{
		GenesisTime:           genesis,
		SlotDuration:          slotDuration,
		SlotsPerEpoch:         32,
		GenesisVersion:        eth.Version{0x10, 0, 0, 0x38},
		GenesisValidatorsRoot: Hash("validators", 0),
		Schedule: eth.Schedule{
			Forks:           map[eth.Fork]eth.Activation{},
			MaxBlobsElectra: 9,
			BlobSchedule:    []eth.BlobLimit{{MaxBlobs: 21}},
		},
	}
	for f := eth.Electra; f <= fork; f++ {
		Schedule(network, f, 0)
	}
	if fork == eth.Electra {
		network.BlobSchedule = nil
	}
	return network
}

// Schedule has a fork start at an epoch, on a network that is not in use yet.
func Schedule(network *eth.Network, fork eth.Fork, epoch uint64) {
	network.Forks[fork] = eth.Activation{Epoch: epoch, Version: eth.Version{byte(fork+1) << 4, 0, 0, 0x38}}
}

// Hash returns a pseudo-random hash.
func Hash(purpose string, seed uint64) auction.Hash {
	return sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(purpose), seed))
}

func random(purpose string, seed uint64) *rand.ChaCha8 { return rand.NewChaCha8(Hash(purpose, seed)) }

// Builder returns the key of builder i.
func Builder(i int) *eth.SecretKey { return eth.KeyFromSeed(fmt.Append(nil, "test builder ", i)) }

// Relay returns a key for a relay to sign headers with.
func Relay() *eth.SecretKey { return eth.KeyFromSeed([]byte("test relay")) }

// OnChainBuilder returns a builder for a relay network to act as from Gloas on.
func OnChainBuilder() eth.OnChainBuilder {
	return eth.OnChainBuilder{Key: eth.KeyFromSeed([]byte("test on-chain builder")), Index: builderIndex}
}

const builderIndex = 3

var (
	// CoopOwner is that builder's withdrawal address.
	CoopOwner = FeeRecipient(-1)
	// CoopWallet is what blocks pay to be bid from its stake.
	CoopWallet = FeeRecipient(-2)
)

// Validator secrets count up from here, so each public key is one point addition from the last.
const firstValidatorSecret = 0x7011_6a7e << 24

// Validator returns the key of validator i.
func Validator(i int) *eth.SecretKey { return must(eth.ParseSecretKey(ValidatorSecret(i))) }

// ValidatorSecret returns the same key in hex, for other clients to sign with.
func ValidatorSecret(i int) string { return fmt.Sprintf("%064x", firstValidatorSecret+i) }

// ValidatorKeys returns the public keys of the first n validators, at about a microsecond each.
func ValidatorKeys(n int) []auction.PublicKey {
	const batchSize = 4096
	_, _, generator, _ := bls12381.Generators()
	next := new(bls12381.G1Jac).ScalarMultiplicationBase(big.NewInt(firstValidatorSecret))
	keys := make([]auction.PublicKey, 0, n)
	for len(keys) < n {
		batch := make([]bls12381.G1Jac, min(batchSize, n-len(keys)))
		for i := range batch {
			batch[i] = *next
			next.AddMixed(&generator)
		}
		for _, point := range bls12381.BatchJacobianToAffineG1(batch) {
			keys = append(keys, point.Bytes())
		}
	}
	return keys
}

// FeeRecipient returns the address that validator i registers.
func FeeRecipient(i int) eth.Address {
	hash := Hash("fee recipient", uint64(i))
	return eth.Address(hash[:])
}

// Registration returns validator i's signed registration, made at timestamp.
func Registration(network *eth.Network, i int, timestamp time.Time) eth.Registration {
	unsigned := eth.Registration{FeeRecipient: FeeRecipient(i), GasLimit: GasLimit, Timestamp: uint64(timestamp.Unix())}
	return unsigned.Signed(network, Validator(i))
}

// Attributes opens an auction for validator proposer, on the given execution parent.
func Attributes(network *eth.Network, slot auction.Slot, parent auction.Hash, proposer int) *eth.Attributes {
	a := &eth.Attributes{
		Slot:          slot,
		ParentHash:    parent,
		ParentRoot:    sha256.Sum256(parent[:]),
		ParentNumber:  uint64(slot),
		ProposerIndex: uint64(proposer),
		Proposer:      KeyIn(network.Current().ForkIn(network.Epoch(slot)), Validator(proposer)),
		Timestamp:     uint64(network.SlotStart(slot).Unix()),
		PrevRandao:    Hash("randao", uint64(slot)),
		Withdrawals:   []eth.Withdrawal{{Index: uint64(slot), Validator: 7, Address: FeeRecipient(7), Amount: 1_000_000}},
	}
	if network.InGloas(slot) {
		a.ParentNumber = 0
	}
	return a
}

// must is for calls that fail only if this package, or the test using it, is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
