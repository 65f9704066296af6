package main

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/lab/load"
)

type loadCmd struct {
	clientFlags `embed:""`

	Region       string `help:"Bid and probe at this region's relays only. Default: all."`
	Shards       int    `default:"1" help:"Number of processes that split the region's builders."`
	Shard        int    `help:"Which of those this is, from 0. Of several, shard 0 runs only the probes."`
	Propose      bool   `help:"Also play the proposer, in place of a separate tollgate proposer."`
	StandardOnly bool   `help:"Use only whole-body bids and getHeader, as any relay serves them."`
}

func (c *loadCmd) Run(ctx context.Context) error {
	return c.play(ctx, func(config load.Config, chain load.Chain) error {
		config.Region, config.Shard, config.Shards = c.Region, c.Shard, c.Shards
		config.NoProposer, config.StandardOnly = !c.Propose, c.StandardOnly
		fork, err := chain.Network().ForkAt(config.FirstSlot)
		if err != nil {
			return err
		}
		prepared, err := load.Prepare(ctx, config, fork)
		if err != nil {
			return err
		}
		return prepared.Run(ctx, chain)
	})
}
