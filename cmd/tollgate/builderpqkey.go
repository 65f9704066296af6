package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

const (
	mainnetID = 1
	// savePeriod is the most work that a crash loses.
	savePeriod = 10 * time.Second
)

type builderPQKeyCmd struct {
	ChainID   uint64 `placeholder:"ID" help:"The chain that a new key is for: 1 for mainnet, 560048 for Hoodi, 1337 for the devnet."`
	KeyFile   string `default:"builder-key.toml" help:"The builder that a new key is for, as 'tollgate builder-key' made it."`
	PQKeyFile string `name:"pq-key-file" default:"builder-pq-key.toml" help:"Where to keep the secret. If it exists, its work is taken up again."`
	Height    int    `placeholder:"32" help:"A new key has 2^height signatures. Lower it, as far as 13, only to rehearse."`
}

func (c *builderPQKeyCmd) Help() string {
	return "It needs no network, uses every core, and takes hours. Stop it at any time, and run it again to go on."
}

func (c *builderPQKeyCmd) Run(ctx context.Context) error {
	key, err := config.LoadPQKey(c.PQKeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = c.create()
	}
	if err != nil {
		return err
	}
	if cmp.Or(c.ChainID, key.ChainID) != key.ChainID || cmp.Or(c.Height, key.Height) != key.Height {
		return fmt.Errorf("%s has a key of height %d for chain %d: name another file with --pq-key-file", c.PQKeyFile, key.Height, key.ChainID)
	}
	if builder, err := config.LoadBuilderKey(c.KeyFile); err == nil && config.PublicKey(builder.Public()) != key.Builder {
		return fmt.Errorf("%s was made for another builder than that of %s: name another file with --pq-key-file", c.PQKeyFile, c.KeyFile)
	}
	if err := grow(ctx, key); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "The key is finished. Back up both %s and %s, and then run `tollgate builder-pq-register`.\n", c.PQKeyFile, key.TreePath())
	_, err = fmt.Println(key.Public)
	return err
}

func (c *builderPQKeyCmd) create() (*config.PQKey, error) {
	height := cmp.Or(c.Height, xmss.MaxHeight)
	if c.ChainID == 0 {
		return nil, errors.New("a new key is for one chain: name it with --chain-id, such as 1 for mainnet")
	} else if c.ChainID == mainnetID && height != xmss.MaxHeight {
		return nil, errors.New("on mainnet leave out --height: a key that runs out of signatures cannot be replaced after Izar")
	}
	builder, err := config.LoadBuilderKey(c.KeyFile)
	if err != nil {
		return nil, err
	}
	key, err := config.CreatePQKey(c.PQKeyFile, height, c.ChainID, config.PublicKey(builder.Public()))
	if err == nil {
		fmt.Fprintf(os.Stderr, "Wrote a new secret to %s, for builder %s on chain %d.\n", c.PQKeyFile, builder.Public(), c.ChainID)
	}
	return key, err
}

// grow finishes the key's tree, and saves and reports its progress.
func grow(ctx context.Context, key *config.PQKey) error {
	tree, err := key.Tree()
	if err != nil {
		return err
	}
	before, all := tree.Progress()
	began, saved := time.Now(), time.Time{}
	for done := before; done < all; {
		tree.Grow(ctx)
		if done, _ = tree.Progress(); done == all || ctx.Err() == nil && time.Since(saved) < savePeriod {
			continue
		}
		if err := key.Save(tree); err != nil {
			return err
		}
		share := 100 * float64(done) / float64(all)
		if saved = time.Now(); ctx.Err() != nil {
			return fmt.Errorf("stopped with %.2f%% of the key built and saved: run the command again to go on", share)
		}
		left := time.Since(began) / time.Duration(done-before) * time.Duration(all-done)
		fmt.Fprintf(os.Stderr, "%.2f%% built and saved, with about %s to go.\n", share, left.Round(time.Second))
	}
	return key.Save(tree)
}
