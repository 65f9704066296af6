package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
)

type checkCmd struct {
	Files   []string `arg:"" name:"file" type:"existingfile" help:"History files of one run."`
	Report  string   `placeholder:"FILE" help:"Also write the figures and the verdict there, as JSON."`
	Slowest uint     `default:"8" placeholder:"N" help:"List this many of the slowest best bids, with what is known of each."`
}

func (c *checkCmd) Run(ctx context.Context) error { return interruptibly(ctx, 0, c.judge) }

func (c *checkCmd) judge() error {
	h, err := history.ReadFiles(c.Files...)
	if err != nil {
		return err
	}
	if len(h.Run.Relays) == 0 || h.Run.SlotDuration <= 0 {
		return errors.New(`the history has no "run" record with the relays and the slot length: add the file that holds it`)
	}
	result := report.Build(h)
	result.ListSlowest(int(c.Slowest))
	fmt.Print(result)
	if c.Report != "" {
		err = result.WriteFile(c.Report)
	}
	return errors.Join(err, result.Err())
}
