package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// genesisDelay gives relays time to connect before the first auction opens.
const genesisDelay = 5 * time.Second

type chainCmd struct {
	Scenario string   `required:"" placeholder:"NAME|FILE" help:"Scenario whose chain to play."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Change one setting of the scenario."`
	Seed     uint64   `default:"1" help:"Seed of the chain. Every machine of a run needs the same."`
	Genesis  int64    `placeholder:"UNIX-SECONDS" help:"Start of the chain. Every machine of a run needs the same. Default: 5 s from now."`
	Region   string   `help:"Region whose beacon node this is. Default: the scenario's first."`
	Listen   string   `default:"127.0.0.1:5052" help:"Address of the Beacon API."`
	History  string   `type:"path" placeholder:"FILE" help:"Record the chain's events and published blocks in this file."`

	BuilderKey      string        `placeholder:"FILE" help:"Have the on-chain builder with this key active from Gloas on."`
	SimulatorListen string        `placeholder:"ADDRESS" help:"Also run a mock block simulator at this address."`
	SimulatorDelay  time.Duration `default:"50ms" help:"Time that the mock simulator takes for a block."`
}

func (c *chainCmd) Run(ctx context.Context) (err error) {
	s, err := scenario.Load(c.Scenario, c.Set...)
	if err != nil {
		return err
	}
	if s.Chain.ExecutedGas > 0 {
		return errors.New("chain.executed_gas needs the chain and the builders in one process: use `tollgate devnet`")
	}
	region := cmp.Or(c.Region, s.Network.Regions[0])
	if !slices.Contains(s.Network.Regions, region) {
		return fmt.Errorf("the scenario has no region %q: use one of %s", region, strings.Join(s.Network.Regions, ", "))
	}
	genesis := cmp.Or(c.Genesis, time.Now().Add(genesisDelay).Unix())
	plan, err := chain.NewPlan(s.Chain, c.Seed, time.Unix(genesis, 0))
	if err != nil {
		return err
	}
	recorder, err := history.NewRecorder(history.Options{Path: c.History})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	if c.BuilderKey != "" {
		key, err := config.LoadBuilderKey(c.BuilderKey)
		if err != nil {
			return err
		}
		plan.SetBuilder(key.Public(), true)
	}
	plan.RegisterTestKey(s.Slots)
	fmt.Printf("chain of %s: --seed %d --genesis %d\n", region, c.Seed, genesis)
	node := chain.NewServer(plan, chain.ServerOptions{Region: region, Place: slices.Index(s.Network.Regions, region), Recorder: recorder})
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return listenAndServe(ctx, "beacon node", c.Listen, node.Serve) })
	if c.SimulatorListen != "" {
		simulator := chain.Simulator{Delay: c.SimulatorDelay, Capacity: chain.NewCapacity(s.Relay.SimulatorCapacity), Network: plan.Network, Plan: func() *chain.Plan { return plan }, Lists: s.Relay.SimulatorLists}
		servers.Go(func() error { return listenAndServe(ctx, "block simulator", c.SimulatorListen, simulator.Serve) })
	}
	return servers.Wait()
}

func listenAndServe(ctx context.Context, name, address string, serve func(context.Context, net.Listener) error) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("start the %s: %w", name, err)
	}
	fmt.Printf("%s at http://%s\n", name, listener.Addr())
	return serve(ctx, listener)
}
