package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/relay"
	"github.com/tollgate-relay/tollgate/internal/web"
)

type relayCmd struct {
	Config   string     `default:"tollgate.toml" help:"The relay's config file." placeholder:"FILE"`
	LogLevel slog.Level `default:"info" env:"TOLLGATE_LOG_LEVEL" help:"One of debug, info, warn and error."`
}

func (c *relayCmd) Run(ctx context.Context) error {
	setup, err := config.LoadSetup(c.Config)
	if err != nil {
		return err
	}
	if err := web.CheckFileLimit(); err != nil {
		return err
	}
	heap.SampleSeldom()
	heap.PreferHugePages()
	heap.Limit()
	cores.Claim(setup.RelaysOnMachine())
	log := serverLog(c.LogLevel)
	for {
		err = relay.Run(ctx, setup, version(), log)
		if !errors.Is(err, relay.ErrRestart) {
			return err
		}
		log.Info("restarting", "because", err)
		if setup, err = config.LoadSetup(c.Config); err != nil {
			return err
		}
	}
}
