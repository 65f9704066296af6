package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type signTermsCmd struct {
	Network            string             `required:"" placeholder:"NAME" help:"The co-op's name, as its relays' home page gives it."`
	GenesisForkVersion string             `default:"0x00000000" placeholder:"HEX" help:"The chain's. The default is mainnet's."`
	TrustedBuilders    []config.PublicKey `placeholder:"KEY" help:"Take bids only from these builders."`
	DisableOptimistic  bool               `help:"Take only bids that have been simulated."`
	Filtering          bool               `help:"Take only blocks that avoid the co-op's list of addresses."`
	Keystore           []string           `sep:"none" placeholder:"FILE|FOLDER" help:"Sign with this EIP-2335 keystore, or with each keystore*.json in this folder. It may be repeated."`
	PasswordFile       string             `placeholder:"FILE" help:"The file with the keystores' password."`
}

func (c *signTermsCmd) Help() string {
	return "Give keystores, or one validator's secret key in VALIDATOR_KEY or on standard input. The command uses no network. " +
		"Post each line that it prints to /relay/v1/proposer/signed_terms at any relay."
}

func (c *signTermsCmd) Run() error {
	var chain eth.Network
	if err := hexutil.UnmarshalFixedText("--genesis-fork-version", []byte(c.GenesisForkVersion), chain.GenesisVersion[:]); err != nil {
		return fmt.Errorf("--genesis-fork-version needs 0x and 8 hex digits: %w", err)
	} else if len(c.TrustedBuilders) > eth.MaxTrustedBuilders {
		return fmt.Errorf("--trusted-builders takes at most %d keys", eth.MaxTrustedBuilders)
	}
	keys, err := c.keys()
	if err != nil {
		return err
	}
	terms := eth.Terms{SimulatedOnly: c.DisableOptimistic, Filtered: c.Filtering}
	for _, builder := range c.TrustedBuilders {
		terms.Builders = append(terms.Builders, auction.PublicKey(builder))
	}
	now := uint64(time.Now().UnixMilli()) //nolint:gosec // it is after 1970
	for _, key := range keys {
		if err := json.NewEncoder(os.Stdout).Encode(eth.SignedTerms{Terms: terms, Network: c.Network, Timestamp: now}.Signed(&chain, key)); err != nil {
			return err
		}
	}
	return nil
}

func (c *signTermsCmd) keys() ([]*eth.SecretKey, error) {
	if (len(c.Keystore) == 0) != (c.PasswordFile == "") {
		return nil, errors.New("--keystore and --password-file go together")
	} else if len(c.Keystore) > 0 {
		return openKeystores(c.Keystore, c.PasswordFile)
	}
	key, err := readSecretKey("validator", "VALIDATOR_KEY")
	return []*eth.SecretKey{key}, err
}
