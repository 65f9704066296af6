package main

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type foundCmd struct {
	Config string `default:"tollgate.toml" help:"The config file of a running voter on this machine." placeholder:"FILE"`
}

func (c *foundCmd) Help() string {
	return `Run this once, at any voter, when all the voters of a new network are running. ` +
		`Voters that all start within ten minutes of 'tollgate roster assemble' do not need it.

Never run it for a network that has run before and lost its disks, since a newer roster may be serving. See 'tollgate recover --help' instead.`
}

func (c *foundCmd) Run(ctx context.Context) error {
	if err := status.Change(ctx, c.Config, "/found", struct{}{}, &struct{}{}); err != nil {
		return err
	}
	fmt.Println("The network is founded, and serves from the second slot. Watch `tollgate status`.")
	return nil
}
