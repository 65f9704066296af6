package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type builderKeyCmd struct {
	KeyFile string `default:"builder-key.toml" help:"Where to keep the secret key. If it exists, its key is used."`
}

func (c *builderKeyCmd) Run() error {
	key, err := config.LoadBuilderKey(c.KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key = eth.GenerateKey()
		if err = config.CreateBuilderKey(c.KeyFile, key); err == nil {
			fmt.Fprintf(os.Stderr, "Wrote a new secret key to %s. Whoever has it can spend the builder's stake, so give it to relays only when the network is to use it.\n", c.KeyFile)
		}
	}
	if err != nil {
		return err
	}
	_, err = fmt.Printf("[on_chain_builder]\nkey = %q\nurls = [] # every URL that proposers are given, unless it is a relay's own `url`\n", key.Public())
	return err
}
