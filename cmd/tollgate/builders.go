package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type buildersCmd struct {
	Config string `default:"tollgate.toml" help:"The config file of any running relay." placeholder:"FILE"`

	Show      buildersShowCmd   `cmd:"" default:"withargs" help:"Show every builder's standing, and any relay that differs."`
	Add       buildersAddCmd    `cmd:"" help:"List a builder at every relay, or replace its terms."`
	Remove    buildersChangeCmd `cmd:"" help:"End a builder's listing at every relay."`
	Block     buildersBlockCmd  `cmd:"" help:"Refuse a builder's bids at every relay."`
	Unblock   buildersChangeCmd `cmd:"" help:"Lift every block on a builder."`
	Reinstate buildersChangeCmd `cmd:"" help:"Lift the suspension that followed a builder's invalid block."`
}

type buildersChangeCmd struct {
	Key config.PublicKey `arg:"" help:"The builder's public key."`
}

func (c *buildersChangeCmd) Run(ctx context.Context, cli *kong.Context, group *buildersCmd) error {
	return group.send(ctx, status.BuilderCommand{Action: cli.Selected().Name, Builder: config.Builder{Key: c.Key}})
}

type buildersBlockCmd struct {
	buildersChangeCmd
	Reason string `help:"Why, for the other operators."`
}

func (c *buildersBlockCmd) Run(ctx context.Context, group *buildersCmd) error {
	return group.send(ctx, status.BuilderCommand{Action: "block", Builder: config.Builder{Key: c.Key}, Reason: c.Reason})
}

type buildersAddCmd struct {
	buildersChangeCmd
	Name     string        `help:"What to call the builder."`
	MaxBid   *config.Ether `name:"max-bid-eth" placeholder:"ETH" help:"The most that it may bid at a relay with no simulator. The default is 1."`
	FirmBids bool          `help:"The builder has agreed that no bid of its can be cancelled."`
}

func (c *buildersAddCmd) Run(ctx context.Context, group *buildersCmd) error {
	builder := config.Builder{Name: c.Name, Key: c.Key, MaxBid: c.MaxBid, FirmBids: c.FirmBids}
	return group.send(ctx, status.BuilderCommand{Action: "add", Builder: builder})
}

func (c *buildersCmd) send(ctx context.Context, command status.BuilderCommand) error {
	var row status.BuilderRow
	if err := status.Change(ctx, c.Config, "/builders", command, &row); err != nil {
		return err
	}
	fmt.Println("A quorum has stored the change.")
	return status.WriteBuilders(os.Stdout, row)
}

type buildersShowCmd struct {
	Admin string `help:"The admin listener's address or URL, in place of a config file." placeholder:"HOST:PORT"`
	JSON  bool   `help:"Print JSON."`
}

func (c *buildersShowCmd) Run(ctx context.Context, group *buildersCmd) error {
	var report status.BuilderReport
	flags := reportFlags{Config: group.Config, Admin: c.Admin, JSON: c.JSON}
	if err := flags.show(ctx, "/builders", &report); err != nil || len(report.Differing) == 0 {
		return err
	}
	return errors.New("the relays' lists differ: if that lasts more than a few seconds, check their links with `tollgate doctor`")
}
