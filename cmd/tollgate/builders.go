package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type buildersCmd struct {
	Config string `default:"tollgate.toml" help:"The config file of any running relay." placeholder:"FILE"`

	Show      buildersShowCmd   `cmd:"" default:"withargs" help:"Show every builder's standing, and any relay that differs."`
	Add       buildersAddCmd    `cmd:"" help:"List a builder at every relay, or replace its terms."`
	Remove    buildersChangeCmd `cmd:"" help:"End a builder's listing at every relay."`
	Block     buildersBlockCmd  `cmd:"" help:"Refuse a builder's bids at every relay."`
	Unblock   buildersChangeCmd `cmd:"" help:"Lift every block on a builder."`
	Reinstate buildersChangeCmd `cmd:"" help:"Lift the suspension that followed a builder's invalid block."`
}

type buildersChangeCmd struct {
	Key config.PublicKey `arg:"" help:"The builder's public key."`
}

func (c *buildersChangeCmd) Run(ctx context.Context, cli *kong.Context, group *buildersCmd) error {
	return group.send(ctx, status.BuilderCommand{Action: cli.Selected().Name, Builder: config.Builder{Key: c.Key}})
}

type buildersBlockCmd struct {
	buildersChangeCmd
	Reason string `help:"Why, for the other operators."`
}

func (c *buildersBlockCmd) Run(ctx context.Context, group *buildersCmd) error {
	return group.send(ctx, status.BuilderCommand{Action: "block", Builder: config.Builder{Key: c.Key}, Reason: c.Reason})
}

type buildersAddCmd struct {
	buildersChangeCmd
	Name     string        `help:"What to call the builder."`
	MaxBid   *config.Ether `name:"max-bid-eth" placeholder:"ETH" help:"The most that it may bid at a relay with no simulator. The default is 1."`
	FirmBids bool          `help:"The builder has agreed that no bid of its can be cancelled."`
}

func (c *buildersAddCmd) Run(ctx context.Context, group *buildersCmd) error {
	builder := config.Builder{Name: c.Name, Key: c.Key, MaxBid: c.MaxBid, FirmBids: c.FirmBids}
	return group.send(ctx, status.BuilderCommand{Action: "add", Builder: builder})
}

func (c *buildersCmd) send(ctx context.Context, command status.BuilderCommand) error {
	var row status.BuilderRow
	if err := status.Change(ctx, c.Config, "/builders", command, &row); err != nil {
		return err
	}
	fmt.Println("A quorum has stored the change.")
	return writeBuilders(os.Stdout, row)
}

type buildersShowCmd struct {
	JSON bool `help:"Print JSON."`
}

func (c *buildersShowCmd) Run(ctx context.Context, group *buildersCmd) error {
	settings, err := config.Load(group.Config)
	if err != nil {
		return err
	}
	var report status.BuilderReport
	if err := status.Fetch(ctx, settings.AdminListen, "/builders", &report); err != nil {
		return fmt.Errorf("no started relay answers at %s: %w", settings.AdminListen, err)
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		err = writeReport(os.Stdout, report)
	}
	if err == nil && len(report.Differing) > 0 {
		err = errors.New("the relays' lists differ: if that lasts more than a few seconds, check their links with `tollgate doctor`")
	}
	return err
}

func writeReport(out io.Writer, report status.BuilderReport) error {
	if err := writeBuilders(out, report.Builders...); err != nil {
		return err
	}
	fmt.Fprintln(out)
	for _, difference := range report.Differences {
		fmt.Fprintln(out, "NOTE:", difference)
	}
	if len(report.Differing) > 0 {
		fmt.Fprintln(out, "DIFFERENT at:", strings.Join(report.Differing, ", "))
	}
	if len(report.Silent) > 0 {
		fmt.Fprintln(out, "NO ANSWER from:", strings.Join(report.Silent, ", "))
	}
	if len(report.Differing)+len(report.Silent) == 0 {
		fmt.Fprintln(out, "Every relay has this list.")
	}
	return nil
}

func writeBuilders(out io.Writer, rows ...status.BuilderRow) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "KEY\tNAME\tSTANDING")
	for _, row := range rows {
		var standing []string
		if len(row.Blocks) > 0 {
			standing = append(standing, "BLOCKED: "+strings.Join(row.Blocks, ", "))
		}
		if len(row.Suspensions) > 0 {
			standing = append(standing, "SUSPENDED: "+strings.Join(row.Suspensions, ", "))
		}
		if row.Listed {
			standing = append(standing, fmt.Sprintf("listed, up to %s ETH unsimulated", row.MaxBid))
		}
		if row.FirmBids {
			standing = append(standing, "accepts firm bids")
		}
		fmt.Fprintf(w, "%#x\t%s\t%s\n", row.Key[:], row.Name, cmp.Or(strings.Join(standing, "; "), "not listed"))
	}
	return w.Flush()
}
