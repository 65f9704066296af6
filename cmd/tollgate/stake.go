package main

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type resumeStakeCmd struct {
	Config string `default:"tollgate.toml" help:"The config file of any running relay." placeholder:"FILE"`
}

func (c *resumeStakeCmd) Help() string {
	return "After a missed payload, no relay bids from the stake until this is run at one of them. " +
		"Find the cause first, with 'tollgate slot': each time that you resume, one more bid can be lost. " +
		"It also accepts any block that took stake and that no relay sold, which ends stake_strayed."
}

func (c *resumeStakeCmd) Run(ctx context.Context) error {
	var stake onchain.Stake
	if err := status.Change(ctx, c.Config, "/stake/resume", struct{}{}, &stake); err != nil {
		return err
	}
	if stake.Resumed {
		fmt.Printf("Missed payloads up to slot %d are accepted.\n", stake.Missed)
	}
	if stake.Accepted > 0 {
		fmt.Printf("Blocks that took stake and that no relay sold are accepted, as far as they have been reported. The latest is that of slot %d.\n", stake.Accepted)
	}
	fmt.Printf("A quorum has stored that the stake may be bid. It is %s.\n", status.DescribeStake(stake))
	return nil
}
