package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// adminFlags name a relay's admin listener.
type adminFlags struct {
	Config string `default:"tollgate.toml" help:"The relay's config file, which names its admin listener." placeholder:"FILE"`
	Admin  string `help:"The admin listener's address or URL, in place of a config file." placeholder:"HOST:PORT"`
}

func (f *adminFlags) ask(call func(admin string) error) error {
	if f.Admin == "" {
		settings, err := config.Load(f.Config)
		if err != nil {
			return fmt.Errorf("%w\nName the relay with --config or --admin", err)
		}
		f.Admin = settings.AdminListen
	}
	return call(f.Admin)
}

// reportFlags are those of a command that prints a report from a relay's admin listener.
type reportFlags struct {
	adminFlags
	JSON bool `help:"Print JSON."`
}

func (f *reportFlags) show(ctx context.Context, path string, report interface{ Write(io.Writer) error }) error {
	return f.ask(func(admin string) error {
		if err := status.Fetch(ctx, admin, path, report); errors.Is(err, status.ErrRefused) {
			return err
		} else if err != nil {
			return fmt.Errorf("no relay answers at %s: start it, or check admin_listen (%w)", admin, err)
		}
		return printReport(report, f.JSON)
	})
}

func printReport(report interface{ Write(io.Writer) error }, asJSON bool) error {
	if !asJSON {
		return report.Write(os.Stdout)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}

type statusCmd struct {
	reportFlags
	All bool `help:"Ask every relay in the roster, through this one."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	if c.All {
		return c.showAll(ctx)
	}
	var s status.Status
	if err := c.show(ctx, "/status", &s); err != nil || s.Ready {
		return err
	}
	return errors.New("the relay is not ready")
}

func (c *statusCmd) showAll(ctx context.Context) error {
	var coop status.Coop
	if err := c.show(ctx, "/relays", &coop); err != nil || coop.Ready() == len(coop) {
		return err
	}
	return errors.New("not every relay is ready")
}

type slotCmd struct {
	Slot *auction.Slot `arg:"" optional:"" help:"The slot's number. Without it, the latest slots are listed."`
	reportFlags
}

func (c *slotCmd) Run(ctx context.Context) error {
	if c.Slot == nil {
		return c.show(ctx, "/slots", new(slots.Stories))
	}
	return c.show(ctx, fmt.Sprint("/slots/", *c.Slot), new(slots.Story))
}
