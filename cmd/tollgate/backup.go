package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/ops/backup"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type backupCmd struct {
	To     string `arg:"" help:"The folder to make." placeholder:"DIR"`
	Config string `default:"tollgate.toml" help:"The config file of a running relay on this machine." placeholder:"FILE"`
	Since  string `help:"An earlier backup on the same file system. The slots that it has are linked, and not copied again." placeholder:"DIR"`
	Speed  uint16 `default:"100" help:"The most to read, in MB/s, so that bids do not wait for the disk."`
}

func (c *backupCmd) Help() string {
	return `The backup has all that the relay had stored when the command began. To restore it, stop the relay and copy the backup to where its data folder was. ` +
		`Back up the TOML files too, and keep all of it secret.`
}

func (c *backupCmd) Run(ctx context.Context) error {
	if c.Speed == 0 {
		return errors.New("--speed must be above 0")
	}
	settings, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	job := backup.Job{
		DataDir: settings.DataDir, To: c.To, Since: c.Since, Pace: pace.New(int64(c.Speed)*1e6, nil),
		Snapshot: func() error {
			wait.For(ctx, timetable.Settling) // so that each slot which had closed gets its record
			return status.Change(ctx, c.Config, "/snapshot", struct{}{}, &struct{}{})
		},
	}
	if err := job.Run(ctx); err != nil {
		return err
	}
	fmt.Printf("%s is backed up in %s: %.1f MB copied, and %.1f MB linked.\n", settings.Name, c.To, float64(job.Copied)/1e6, float64(job.Linked)/1e6)
	return nil
}
