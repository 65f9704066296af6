package devnet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/engine"
	"github.com/tollgate-relay/tollgate/internal/lab/load"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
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

// openSimulators serves the scenario's simulator in each region, unless there is an outside one.
func (d *Devnet) openSimulators() error {
	if d.Simulator != "" || d.Scenario.Relay.SimulatorDelay.Duration == 0 && !d.Scenario.Chain.HasStake() && !d.Undeposited {
		return nil
	}
	for region := range d.Scenario.Network.Regions {
		simulator, err := d.newSimulator(time.Duration(min(region, 1)) * d.Scenario.Relay.SimulatorLag.Duration)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", loopback(0))
		if err != nil {
			return err
		}
		d.simulators = append(d.simulators, "http://"+listener.Addr().String())
		d.serve(func(ctx context.Context) error { return chain.Serve(ctx, listener, simulator) })
	}
	return nil
}

func (d *Devnet) newSimulator(lag time.Duration) (http.Handler, error) {
	if d.engine != nil {
		return d.engine.Simulator()
	}
	settings := d.Scenario.Relay
	return chain.Simulator{
		Delay: settings.SimulatorDelay.Duration + lag, Capacity: chain.NewCapacity(settings.SimulatorCapacity), Network: d.simulated.Load, Lists: settings.SimulatorLists,
		Plan: func() *chain.Plan {
			if d.simulated.Load() == nil { // which is stored after the plan is made
				return nil
			}
			return d.Plan
		},
	}, nil
}

func (d *Devnet) openEngine() (err error) {
	switch gas := d.Scenario.Chain.ExecutedGas; {
	case gas == 0:
	case d.Beacon != "":
		err = errors.New("chain.executed_gas needs the scripted chain: leave out --beacon")
	default:
		d.engine, err = engine.New(gas, d.Seed)
	}
	return err
}

// simulatorIn returns the setting for a region's relays.
func (d *Devnet) simulatorIn(region roster.Region) string {
	if d.simulators == nil {
		return cmp.Or(d.Simulator, config.NoSimulator)
	}
	return d.simulators[region]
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
	if d.Plan, err = chain.NewPlanFrom(d.Scenario.Chain, d.Seed, cmp.Or(d.Genesis, genesis), genesis); err != nil {
		return err
	}
	d.Plan.SetBuilder(d.BuilderKey.Public(), !d.Undeposited)
	d.Plan.RegisterTestKey(d.Scenario.Slots)
	d.fundSpare()
	if d.chain = load.Scripted(d.Plan); d.engine != nil {
		d.Plan.Execute(d.engine)
		d.chain = load.Executed(d.Plan, d.engine)
	}
	for i, f := range d.feeds {
		f.server = chain.NewServer(d.Plan, chain.ServerOptions{Region: d.Scenario.Network.Regions[i], Place: i, Recorder: d.Recorder})
		d.serve(func(ctx context.Context) error { return f.server.Serve(ctx, f.listener) })
	}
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
