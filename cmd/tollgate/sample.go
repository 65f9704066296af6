package main

import (
	"context"
	"log/slog"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type sampleCmd struct {
	scenarioFlags
	History string   `required:"" placeholder:"FILE" help:"The history file to write."`
	Configs []string `arg:"" help:"The config files of this machine's relays."`
}

func (c *sampleCmd) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	sampler := devnet.Sampler{Traffic: &s.Traffic}
	var beaconNodes []string
	for _, path := range c.Configs {
		relay, err := config.Load(path)
		if err != nil {
			return err
		}
		sampler.Relays = append(sampler.Relays, devnet.NewAdmin(relay.Name, relay.AdminListen))
		beaconNodes = relay.BeaconNodes
	}
	node, err := beacon.Connect(ctx, beaconNodes, slog.Default())
	if err != nil {
		return err
	}
	sampler.Network = node.Network()
	if sampler.Recorder, err = history.NewRecorder(history.Options{Path: c.History}); err != nil {
		return err
	}
	sampler.Run(ctx)
	return sampler.Recorder.Close()
}
