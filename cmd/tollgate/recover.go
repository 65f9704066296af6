package main

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type recoverCmd struct {
	Config    string   `default:"tollgate.toml" help:"The config file of a running voter on this machine." placeholder:"FILE"`
	Without   []string `required:"" xor:"why" help:"The voters that are gone, as the status names them." placeholder:"NAME"`
	LostDisks bool     `required:"" xor:"why" help:"No voter is gone, but the status says that a quorum has lost its disks."`
}

func (c *recoverCmd) Help() string {
	return `A voter whose disk is empty or a copy waits until a quorum vouches for it, or every voter has replied. ` +
		`This command tells the voters that are waiting now to do without those that you name. One run at any voter is enough.

If a quorum has lost or restored its disks, the voters wait for this command even when all have replied.

Repair likewise waits for a present or former voter that may have the last copy of a bid. Naming it gives up those bids.

First make sure that the named voters are switched off, and ask every member whether the roster has been replaced. ` +
		`If it has, install the newest roster instead: a voter that is only out of reach may be serving under it.

The command refuses if a relay of the roster that the data folders know has a later one installed. docs/recovery.md says how to go on under that one.`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if err := status.Change(ctx, c.Config, "/recover", c.Without, &struct{}{}); err != nil {
		return err
	}
	fmt.Println("The voters go on once all the others have replied. Watch `tollgate status`.")
	return nil
}
