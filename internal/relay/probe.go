package relay

import (
	"context"
	"log/slog"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// ProbeLinks stands in for a relay that is not running, on its port and with its
// key, for long enough to measure the links to its peers.
func ProbeLinks(ctx context.Context, setup *config.Setup, network *eth.Network) ([]status.Link, error) {
	r := &Relay{setup: setup, network: network, log: slog.New(slog.DiscardHandler)}
	held := directory.OnDisk(setup)
	port, err := transport.Listen(r.transportConfig(held))
	if err != nil {
		return nil, err
	}
	calls := rpc.New(port)
	status.AnswerProbes(calls, time.Now)
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- port.Run(ctx) }()
	links := status.Probe(ctx, port, calls, time.Now, setup.Self.ID, held.Home.WithJoiners(setup.Roster))
	stop()
	return links, <-stopped
}
