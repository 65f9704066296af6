package devnet

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/load"
)

// feed is one region's scripted beacon node.
type feed struct {
	listener net.Listener
	server   *chain.Server
}

// BeaconURL returns the beacon node that a region's relays follow.
func (d *Devnet) BeaconURL(region roster.Region) string {
	if d.Beacon != "" {
		return d.Beacon
	}
	return "http://" + d.feeds[region].listener.Addr().String()
}

func (d *Devnet) openFeeds() error {
	if d.Beacon != "" {
		return nil
	}
	for range d.Scenario.Network.Regions {
		listener, err := net.Listen("tcp", loopback(0))
		if err != nil {
			return err
		}
		d.feeds = append(d.feeds, &feed{listener: listener})
	}
	return nil
}

// openSimulator serves the scenario's mock simulator, unless there is an outside one.
func (d *Devnet) openSimulator() error {
	mock := chain.Simulator{Delay: d.Scenario.Relay.SimulatorDelay.Duration, Network: d.simulated.Load}
	if d.Simulator != "" || mock.Delay == 0 && !d.Scenario.Chain.HasStake() && !d.Undeposited {
		return nil
	}
	listener, err := net.Listen("tcp", loopback(0))
	if err != nil {
		return err
	}
	d.Simulator = "http://" + listener.Addr().String()
	d.serve(func(ctx context.Context) error { return mock.Serve(ctx, listener) })
	return nil
}

// startChain starts the scripted chain at genesis, or follows the outside one.
func (d *Devnet) startChain(genesis time.Time) (err error) {
	if d.Beacon != "" {
		d.chain, err = load.Follow(d.alive, d.Beacon, slog.Default())
	} else {
		err = d.startScript(genesis)
	}
	if err == nil {
		d.network = d.chain.Network()
		d.simulated.Store(d.network)
	}
	return err
}

func (d *Devnet) startScript(genesis time.Time) (err error) {
	if d.Plan, err = chain.NewPlan(d.Scenario.Chain, d.Seed, genesis); err != nil {
		return err
	}
	d.Plan.SetBuilder(d.BuilderKey.Public(), !d.Undeposited)
	for i, f := range d.feeds {
		f.server = chain.NewServer(d.Plan, chain.ServerOptions{Region: d.Scenario.Network.Regions[i], Place: i, Recorder: d.Recorder})
		d.serve(func(ctx context.Context) error { return f.server.Serve(ctx, f.listener) })
	}
	d.chain = load.Scripted(d.Plan)
	return nil
}

// Feed returns a region's scripted beacon node.
func (d *Devnet) Feed(region int) *chain.Server { return d.feeds[region].server }

// gossip returns the way for a proposer to reach the scripted nodes, or nil on an outside chain.
func (d *Devnet) gossip() func(ethtest.BeaconBlock) time.Duration {
	if d.Beacon != "" {
		return nil
	}
	return func(block ethtest.BeaconBlock) time.Duration { return d.Plan.Gossip(block) } // the plan is made later
}
