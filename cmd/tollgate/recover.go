package main

import (
	"context"
	"fmt"
	"net/url"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

type recoverCmd struct {
	Config  string   `default:"tollgate.toml" help:"The config file of a running voter on this machine." placeholder:"FILE"`
	Without []string `required:"" help:"The voters that are gone, as the status names them." placeholder:"NAME"`
}

func (c *recoverCmd) Help() string {
	return `A voter whose disk is empty or a copy waits until a quorum vouches for it, or every voter has replied. ` +
		`This command tells the voters that are waiting now to do without those that you name. One run at any voter is enough.

First make sure that the named voters are switched off, and ask every member whether the roster has been replaced. ` +
		`If it has, install the newest roster instead: a voter that is only out of reach may be serving under it.`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	run, err := datadir.ReadRun(settings.DataDir)
	if err != nil {
		return fmt.Errorf("%w\nRun this command as the relay's user", err)
	}
	if err := status.Post(ctx, settings.AdminListen, "/recover?"+url.Values{"without": c.Without}.Encode(), run); err != nil {
		return err
	}
	fmt.Println("The voters go on once all the others have replied. Watch `tollgate status`.")
	return nil
}
