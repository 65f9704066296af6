package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

type builderPQRegisterCmd struct {
	Beacon    string         `required:"" placeholder:"URL" help:"A beacon node of the chain to register on."`
	PQKeyFile string         `name:"pq-key-file" default:"builder-pq-key.toml" help:"The key that 'tollgate builder-pq-key' made."`
	Contract  config.Address `env:"TOLLGATE_PQ_CONTRACT" placeholder:"ADDRESS" help:"The contract that takes builders' keys, if it is not where EIP-8483's draft puts it."`
}

func (c *builderPQRegisterCmd) Help() string {
	return "Prints a transaction as JSON, for the builder's withdrawal address to send. It sends nothing itself. " +
		"Run it again at any time to see whether the chain has the key."
}

func (c *builderPQRegisterCmd) Run(ctx context.Context) error {
	key, tree, err := config.LoadFinishedPQKey(c.PQKeyFile)
	if err != nil {
		return err
	}
	connecting, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	chain, err := beacon.Connect(connecting, []string{c.Beacon}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	tx, err := onchain.RegisterPQKey(ctx, chain, key, tree, cmp.Or(c.Contract, config.Address(eth.PQContract)))
	if err != nil {
		return err
	}
	if err := writeUsedLeaves(key, chain.Network()); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s\nUntil the contract that takes new deposits opens, Izar lets no builder add to its stake. So deposit enough before it.\n",
		describeRegistration(ctx, chain, key, tx))
	return json.NewEncoder(os.Stdout).Encode(tx)
}

func describeRegistration(ctx context.Context, chain *beacon.Client, key *config.PQKey, tx eth.Transaction) string {
	send := fmt.Sprintf("Send this transaction from the withdrawal address %s. The chain ignores it from any other.", tx.From)
	if network := chain.Network(); network.Epoch(network.SlotAt(time.Now())) < network.Current().Start(eth.Heze) {
		return "The contract keeps keys until Heze, and only then does the chain show them. " + send
	}
	switch found, err := chain.PQRegistration(ctx, auction.PublicKey(key.Builder)); {
	case err != nil:
		return fmt.Sprintf("Cannot tell whether the chain has this key already: %v\n%s", err, send)
	case found.Key == nil:
		return "The builder has no post-quantum key yet. " + send
	case *found.Key != key.Public:
		return fmt.Sprintf("The builder has another post-quantum key, %s, which this one would replace. %s", found.Key, send)
	}
	return "The chain has this key. There is no need to send the transaction again."
}

// writeUsedLeaves tells any other signer, in EIP-8559's format, to use no leaf. The proof has spent the first, and relays may spend any other.
func writeUsedLeaves(key *config.PQKey, network *eth.Network) error {
	type object = map[string]any
	last := strconv.FormatUint(1<<key.Height-1, 10)
	text, err := json.MarshalIndent(object{
		"metadata": object{"interchange_format_version": "6", "genesis_validators_root": network.GenesisValidatorsRoot.String()},
		"data": []object{{
			"pubkey": key.Public, "used_leaf_ranges": []object{{"first": "0", "last": last}}, "signed_blocks": []any{}, "signed_attestations": []any{},
		}},
	}, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(key.Beside(".leaves.json"), append(text, '\n'), 0o600)
}
