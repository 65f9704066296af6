package main

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/testbed/load"
)

type proposerCmd struct {
	clientFlags `embed:""`
}

func (c *proposerCmd) Run(ctx context.Context) error {
	return c.play(ctx, func(config load.Config, chain load.Chain) error { return load.Propose(ctx, config, chain) })
}
