package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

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
	Reinstate buildersChangeCmd `cmd:"" help:"Lift the suspension, and the hold on collateral, that followed a builder's invalid block."`
}

type buildersChangeCmd struct {
	Builder string `arg:"" help:"The builder's public key, or the name under which it is listed."`
}

func (c *buildersChangeCmd) Run(ctx context.Context, cli *kong.Context, group *buildersCmd) error {
	return c.change(ctx, group, status.BuilderCommand{Action: cli.Selected().Name})
}

func (c *buildersChangeCmd) change(ctx context.Context, group *buildersCmd, command status.BuilderCommand) (err error) {
	if command.Builder.Key.UnmarshalText([]byte(c.Builder)) != nil {
		if command.Builder.Key, err = group.keyOf(ctx, c.Builder); err != nil {
			return err
		}
	}
	return group.send(ctx, command)
}

// keyOf finds the one builder that is listed under a name.
func (c *buildersCmd) keyOf(ctx context.Context, name string) (key config.PublicKey, err error) {
	settings, err := config.Load(c.Config)
	if err != nil {
		return key, err
	}
	var report status.BuilderReport
	if err := status.Fetch(ctx, settings.AdminListen, "/builders", &report); err != nil {
		return key, err
	}
	named := slices.DeleteFunc(report.Builders, func(row status.BuilderRow) bool { return name == "" || row.Name != name })
	if len(named) != 1 {
		return key, fmt.Errorf("%q is not a key, and %d builders are listed under that name: `tollgate builders` shows their keys", name, len(named))
	}
	return named[0].Key, nil
}

type buildersBlockCmd struct {
	buildersChangeCmd
	Reason string `help:"Why, for the other operators."`
}

func (c *buildersBlockCmd) Run(ctx context.Context, group *buildersCmd) error {
	return c.change(ctx, group, status.BuilderCommand{Action: "block", Reason: c.Reason})
}

type buildersAddCmd struct {
	Key        config.PublicKey `arg:"" help:"The builder's public key."`
	Name       string           `help:"What to call the builder."`
	MaxBid     *config.Ether    `name:"max-bid-eth" placeholder:"ETH" help:"The most that it may bid at a relay with no simulator. The default is 1."`
	FirmBids   bool             `help:"The builder has agreed that no bid of its can be cancelled."`
	FirmBefore config.Lead      `placeholder:"TIME" help:"The builder has agreed that its bids are firm from this long before their slot, such as 1s, so that they can be gossiped."`
	Collateral *config.Ether    `name:"collateral-eth" placeholder:"ETH" help:"What the builder has lodged with the co-op. Its bids up to this are served before they are simulated. None by default."`
}

func (c *buildersAddCmd) Run(ctx context.Context, group *buildersCmd) error {
	builder := config.Builder{Name: c.Name, Key: c.Key, MaxBid: c.MaxBid, FirmBids: c.FirmBids, FirmBefore: c.FirmBefore, Collateral: c.Collateral}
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
	flags := reportFlags{adminFlags{Config: group.Config, Admin: c.Admin}, c.JSON}
	if err := flags.show(ctx, "/builders", &report); err != nil || len(report.Differing) == 0 {
		return err
	}
	return errors.New("the relays' lists differ: if that lasts more than a few seconds, check their links with `tollgate doctor`")
}
