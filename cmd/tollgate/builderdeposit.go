package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

type builderDepositCmd struct {
	Beacon            string       `required:"" placeholder:"URL" help:"A beacon node of the chain to deposit on."`
	WithdrawalAddress string       `placeholder:"ADDRESS" help:"The only account that can exit the builder and receive its stake. The first deposit fixes it for good. It must be the roster's. With no roster, it must have its checksum."`
	Roster            string       `placeholder:"FILE" help:"The roster that names the withdrawal address. The default is roster.toml, if there is one."`
	Amount            config.Ether `name:"amount-eth" default:"1" help:"How much to deposit. A first deposit is 1 ETH, which cannot be bid."`
	KeyFile           string       `default:"builder-key.toml" help:"The key that 'tollgate builder-key' made."`
}

func (c *builderDepositCmd) Help() string {
	return "Prints a transaction as JSON, for any wallet to send. It sends nothing itself. " +
		"Run it again at any time to see whether the builder is active, or to add to the stake."
}

func (c *builderDepositCmd) Run(ctx context.Context) error {
	key, err := config.LoadBuilderKey(c.KeyFile)
	if err != nil {
		return err
	}
	owner, err := c.owner()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	chain, err := beacon.Connect(ctx, []string{c.Beacon}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	tx, builder, err := onchain.Deposit(ctx, chain, key, owner, c.Amount)
	if err != nil {
		return err
	}
	if builder.Status == beacon.Unknown {
		fmt.Fprintf(os.Stderr, "The chain has no builder with this key. This transaction deposits %s ETH on chain %d, for %s to withdraw.\n"+
			"Send it once. Then run this again, to see that the chain has that owner and to add the stake.\n", c.Amount, tx.ChainID, owner)
	} else {
		fmt.Fprintf(os.Stderr, "Builder %d is %s, with %s ETH for %s to withdraw. Send this transaction only to add %s ETH.\n",
			builder.Index, builder.Status, config.InEther(builder.Balance), owner, c.Amount)
	}
	return json.NewEncoder(os.Stdout).Encode(tx)
}

func (c *builderDepositCmd) owner() (config.Address, error) {
	path := cmp.Or(c.Roster, "roster.toml")
	if _, err := os.Stat(path); c.Roster == "" && errors.Is(err, fs.ErrNotExist) {
		return onchain.Owner(c.WithdrawalAddress, nil)
	}
	r, err := config.LoadRoster(path)
	if err != nil {
		return config.Address{}, err
	}
	return onchain.Owner(c.WithdrawalAddress, r.OnChainBuilder)
}
