package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// OnChainBuilder is the builder that the whole network acts as from Gloas on.
type OnChainBuilder struct {
	Key PublicKey `toml:"key"`
	// URLs are all those by which proposers know the network's relays.
	URLs []string `toml:"urls"`
	// Index stands in until the chain can be asked, which is only after the fork's first block.
	Index *uint64 `toml:"index,omitempty"`
}

func (r *Roster) validateOnChainBuilder(f *tomlfile.File) {
	b := r.OnChainBuilder
	if b == nil {
		return
	}
	f.Require(b.Key != PublicKey{}, "on_chain_builder.key", "missing: set it to what `tollgate builder-key` printed")
	f.Require(!slices.ContainsFunc(r.Relays, func(m Member) bool { return m.SigningKey == b.Key }),
		"on_chain_builder.key", "is also a relay's signing key: make one of its own with `tollgate builder-key`")
	f.Require(len(b.URLs) > 0, "on_chain_builder.urls", `missing: list every URL that proposers are given, like ["https://relay.example"]`)
	for _, address := range b.URLs {
		requireURL(f, "on_chain_builder.urls", address)
	}
}

// CheckBuilderKey says why a relay that holds key, or nil, cannot act as the roster's on-chain builder.
func (r *Roster) CheckBuilderKey(key *eth.SecretKey) error {
	switch {
	case r.OnChainBuilder == nil:
		return errors.New("the roster has no [on_chain_builder]")
	case key == nil:
		return errors.New("builder_key_file is not set")
	case PublicKey(key.Public()) != r.OnChainBuilder.Key:
		return fmt.Errorf("builder_key_file holds the key of %s, which is not the roster's on-chain builder", key.Public())
	}
	return nil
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
