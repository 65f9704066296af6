package main

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/lab/load"
)

type proposerCmd struct {
	clientFlags `embed:""`

	Region string `help:"Propose only in this region's share of the slots, through its relays. Default: every slot and relay."`
}

func (c *proposerCmd) Run(ctx context.Context) error {
	return c.play(ctx, func(config load.Config, chain load.Chain) error {
		config.Region = c.Region
		return load.Propose(ctx, config, chain)
	})
}
