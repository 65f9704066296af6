package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
)

type checkCmd struct {
	Files   []string `arg:"" name:"file" type:"existingfile" help:"History files of one run."`
	Report  string   `xor:"report" placeholder:"FILE" help:"Also write the figures and the verdict there, as JSON."`
	Slowest uint     `default:"8" placeholder:"N" help:"List this many of the slowest best bids, with what is known of each."`

	NoExcuses bool          `xor:"report" help:"Go by each promise's plain words, and print the time without service in place of the figures. Exits with 1 for a wrong answer, 3 for only late or absent ones, and 2 for bad input."`
	Faults    string        `placeholder:"FILE" help:"With --no-excuses: faults that no program recorded, one a line, as KIND START END RELAYS [OTHERS]."`
	Slack     time.Duration `default:"1s" help:"How far the times in that file may be out."`
	Examples  uint16        `default:"3" placeholder:"N" help:"With --no-excuses: explain this many violations of each rule, up to 20, and this many outages."`
}

func (c *checkCmd) Run(ctx context.Context) error { return interruptibly(ctx, 0, c.judge) }

func (c *checkCmd) audit() error {
	audit, err := check.Files{Histories: c.Files, Faults: c.Faults, Slack: c.Slack}.Audit(stderr)
	if err != nil {
		return exitError{err, check.BadInput}
	}
	if fmt.Print(audit.Text(int(c.Examples))); audit.Violations > 0 {
		return exitError{fmt.Errorf("violations of the promises: %d", audit.Violations), audit.ExitStatus()}
	}
	return nil
}

func (c *checkCmd) judge() error {
	if c.NoExcuses {
		return c.audit()
	} else if c.Faults != "" {
		return errors.New("--faults needs --no-excuses")
	}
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
