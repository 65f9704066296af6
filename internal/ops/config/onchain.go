package config

import (
	"errors"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

var errNoBuilder = errors.New("the roster has no [on_chain_builder]")

// OnChainBuilder is the builder that the whole network acts as from Gloas on.
type OnChainBuilder struct {
	Key PublicKey `toml:"key"`
	// URLs are those by which proposers know the network's relays, besides each Member's own.
	URLs []string `toml:"urls"`
	// Index stands in until the chain can be asked, which is only after the fork's first block.
	Index *uint64 `toml:"index,omitempty"`
	// WithdrawalAddress is the one that the deposit named. Relays check that the chain has it.
	WithdrawalAddress *Address `toml:"withdrawal_address,omitempty"`
	// Wallet and MaxStakeBid turn on bids from the stake, for blocks that pay the wallet.
	Wallet      *Address `toml:"wallet,omitempty"`
	MaxStakeBid *Ether   `toml:"max_stake_bid_eth,omitempty"`
	// GossipBids is true unless set. Without it only proposers that list a relay see the stake's bids.
	GossipBids *bool `toml:"gossip_bids,omitempty"`
}

// Address is an account, written in hex. Mixed case must be its checksum, as wallets write it.
type Address eth.Address

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) error {
	written := strings.TrimSpace(string(text))
	address, digits := common.HexToAddress(written), strings.TrimPrefix(written, "0x")
	switch {
	case !common.IsHexAddress(written) || address == common.Address{}:
		return errors.New("not an address: write 0x and 40 hex digits, not all of them zero")
	case digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && "0x"+digits != address.Hex():
		return errors.New("the address fails its checksum, so it may be mistyped: copy it again")
	}
	*a = Address(address)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

func (a Address) String() string { return common.Address(a).Hex() }

// Gwei rounds down.
func (e Ether) Gwei() eth.Gwei { return eth.InGwei(auction.Value(e)) }

// InEther is for printing an amount.
func InEther(amount eth.Gwei) (e Ether) {
	wei := new(big.Int).SetUint64(uint64(amount))
	wei.Mul(wei, big.NewInt(params.GWei)).FillBytes(e[:])
	return e
}

func (r *Roster) validateOnChainBuilder(f *tomlfile.File) {
	b := r.OnChainBuilder
	if b == nil {
		return
	}
	f.Require(b.Key != PublicKey{}, "on_chain_builder.key", "missing: set it to what `tollgate builder-key` printed")
	f.Require(!slices.ContainsFunc(r.Relays, func(m Member) bool { return m.SigningKey == b.Key }),
		"on_chain_builder.key", "is also a relay's signing key: make one of its own with `tollgate builder-key`")
	f.Require(len(r.Policy().URLs()) > 0, "on_chain_builder.urls", `missing: list every URL that proposers are given, like ["https://relay.example"]`)
	for _, address := range b.URLs {
		requireURL(f, "on_chain_builder.urls", address)
	}
	if b.Wallet != nil || b.MaxStakeBid != nil {
		f.Require(b.Wallet != nil, "on_chain_builder.wallet", "missing: bids from the stake need an address for builders to pay")
		f.Require(b.MaxStakeBid != nil && b.MaxStakeBid.Gwei() > 0, "on_chain_builder.max_stake_bid_eth", `missing: set the most that one missed payload may cost, like "0.5"`)
		f.Require(b.WithdrawalAddress != nil, "on_chain_builder.withdrawal_address", "missing: set it to the address that the deposit named")
	}
}

type builderKeyFile struct {
	Secret string `toml:"builder_secret" comment:"Keep this file secret. Whoever has it can bid away the builder's stake."`
}

// LoadBuilderKey reads the on-chain builder's key, which other users must not be able to read.
func LoadBuilderKey(path string) (*eth.SecretKey, error) {
	var file builderKeyFile
	f, err := readSecret(path, &file, "tollgate builder-key")
	if err != nil {
		return nil, err
	}
	key, err := eth.ParseSecretKey(file.Secret)
	f.Require(err == nil, "builder_secret", "missing or not a BLS secret key: make the file with `tollgate builder-key`")
	return key, f.Err()
}

// CreateBuilderKey writes a key to a new file that only its owner can read.
func CreateBuilderKey(path string, key *eth.SecretKey) error {
	return tomlfile.Create(path, builderKeyFile{key.Hex()}, 0o600)
}
