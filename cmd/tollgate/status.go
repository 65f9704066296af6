package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type statusCmd struct {
	Config string `default:"tollgate.toml" help:"The relay's config file, which names its admin listener." placeholder:"FILE"`
	Admin  string `help:"The admin listener's address or URL, in place of a config file." placeholder:"HOST:PORT"`
	JSON   bool   `help:"Print JSON."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	if c.Admin == "" {
		settings, err := config.Load(c.Config)
		if err != nil {
			return fmt.Errorf("%w\nName the relay with --config or --admin", err)
		}
		c.Admin = settings.AdminListen
	}
	var s status.Status
	if err := status.Fetch(ctx, c.Admin, "/status", &s); err != nil {
		return fmt.Errorf("no relay answers at %s: start it, or check admin_listen (%w)", c.Admin, err)
	}
	if err := c.print(&s); err != nil {
		return err
	}
	if !s.Ready {
		return errors.New("the relay is not ready")
	}
	return nil
}

func (c *statusCmd) print(s *status.Status) error {
	if !c.JSON {
		return s.Write(os.Stdout)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(s)
}
