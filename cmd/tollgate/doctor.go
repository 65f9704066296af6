package main

import (
	"context"
	"os"

	"github.com/tollgate-relay/tollgate/internal/ops/doctor"
)

type doctorCmd struct {
	Config string `default:"tollgate.toml" help:"The relay's config file." placeholder:"FILE"`
}

func (c *doctorCmd) Run(ctx context.Context) error { return doctor.Examine(ctx, c.Config, os.Stdout) }
