package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

type builderExitCmd struct {
	Beacon    string           `required:"" placeholder:"URL" help:"A beacon node of the builder's chain."`
	Builder   config.PublicKey `required:"" placeholder:"KEY" help:"The builder's public key, as the roster had it."`
	PQKeyFile string           `name:"pq-key-file" placeholder:"FILE" help:"The builder's post-quantum key, from Izar on."`
	Fee       *config.Ether    `name:"fee-eth" placeholder:"ETH" help:"What to pay the exit contract, which keeps all of it. The default is 0.001. The transaction reverts if the contract's fee is higher."`
}

func (c *builderExitCmd) Help() string {
	return "Prints a transaction as JSON, for the builder's withdrawal address to send. It sends nothing itself. An exit cannot be undone, " +
		"so move the network to another builder first. The chain drops an exit while the builder has debts, so run this again until it says that the builder has exited."
}

func (c *builderExitCmd) Run(ctx context.Context) (err error) {
	fee := eth.ExitFee
	if c.Fee != nil {
		if fee = c.Fee.Gwei(); fee == 0 || fee > 1e9 { // it was perhaps written in gwei
			return errors.New("--fee-eth is from 0.000000001 to 1")
		}
	}
	var pq *config.PQKey
	if c.PQKeyFile != "" {
		if pq, err = config.LoadPQKey(c.PQKeyFile); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	chain, err := beacon.Connect(ctx, []string{c.Beacon}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	tx, builder, err := onchain.Exit(ctx, chain, auction.PublicKey(c.Builder), pq, fee)
	if err != nil {
		return err
	}
	balance, owner := config.InEther(builder.Balance), config.Address(builder.WithdrawalAddress)
	if network := chain.Network(); tx == nil {
		due := network.SlotStart(auction.Slot(builder.Withdrawable * network.SlotsPerEpoch)).UTC().Format(time.DateTime)
		fmt.Fprintf(os.Stderr, "Builder %d has exited, so its key can bid no more. The %s ETH that it has left go to %s from epoch %d, at %s UTC.\n",
			builder.Index, balance, owner, builder.Withdrawable, due)
		return nil
	}
	fmt.Fprintf(os.Stderr, "Builder %d is active, with %s ETH. Send this transaction from %s to exit it for good. A network that still bids as this builder then sells nothing.\n"+
		"It pays a fee of %s ETH. If it reverts, the contract's queue is crowded: run this again with a higher --fee-eth.\n",
		builder.Index, balance, owner, config.InEther(fee))
	return json.NewEncoder(os.Stdout).Encode(tx)
}
