package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/changeover"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// changeOverReach bounds the wait for a beacon node, and changeOverAhead how far off a slot can be and not be a slip of the finger.
const changeOverReach, changeOverAhead = 10 * time.Second, 7 * 24 * time.Hour

type changeOverCmd struct {
	Config string       `default:"tollgate.toml" help:"The config file of a running relay on this machine." placeholder:"FILE"`
	Slot   auction.Slot `help:"The slot from which the relay may change over, which the members have agreed. Without it: the next." placeholder:"N"`
}

func (c *changeOverCmd) Help() string {
	return `Run this from the new program, beside a relay of v0.6.0 or v0.6.1. It checks that the new release can start on the relay's files, and notes in the data folder whose roster files match. ` +
		`It succeeds at the moment at which the relay can be restarted with no block lost, so let the shell do that at once:

    ./tollgate change-over --slot N && mv tollgate /usr/local/bin/ && systemctl restart tollgate

docs/upgrades.md has all the steps.`
}

func (c *changeOverCmd) Run(ctx context.Context) error {
	setup, err := config.LoadSetup(c.Config)
	if err != nil {
		return fmt.Errorf("the new release would not start: %w", err)
	}
	settings := setup.Relay
	connecting, cancel := context.WithTimeout(ctx, changeOverReach)
	defer cancel()
	nodes, err := beacon.Connect(connecting, settings.BeaconNodes, slog.New(slog.DiscardHandler))
	if err != nil {
		return fmt.Errorf("the new release would not start, since it can use no beacon node: %w", err)
	}
	network := nodes.Network()
	if c.Slot > network.SlotAt(time.Now().Add(changeOverAhead)) {
		return fmt.Errorf("slot %d is over a week away: the chain is in slot %d", c.Slot, network.SlotAt(time.Now()))
	}
	job := changeover.Job{
		Network: network, Slot: c.Slot, Drain: settings.Drain.Duration, Out: os.Stdout,
		Fetch: func(ctx context.Context) (s changeover.Status, err error) {
			err = status.Fetch(ctx, settings.AdminListen, "/status", &s)
			return s, err
		},
		Buyers: func(ctx context.Context) ([]auction.Slot, error) {
			return changeover.Buyers(ctx, settings.Listen, settings.TLSCert != "", settings.Proxies())
		},
		Roster:         func() (*config.Roster, error) { return config.LoadRoster(settings.Roster) },
		Note:           func(n policy.Note) error { return n.Save(settings.DataDir) },
		SeesCheckpoint: func() bool { return datadir.HasCheckpoint(settings.DataDir, setup.Self.PeerKey[:]) },
	}
	return job.Run(ctx)
}
