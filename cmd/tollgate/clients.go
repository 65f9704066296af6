package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// clientFlags are what the load and proposer commands have in common.
type clientFlags struct {
	scenarioFlags `embed:""`

	Seed       uint64 `default:"1" help:"Seed of the run. Every machine of a run needs the same."`
	Genesis    int64  `xor:"chain" placeholder:"UNIX-SECONDS" help:"Start of the scripted chain, as given to tollgate chain. Give this or --beacon."`
	Beacon     string `xor:"chain" placeholder:"URL" help:"Follow this beacon node in place of the scripted chain."`
	BuilderKey string `placeholder:"FILE" help:"With --beacon, expect bids from the on-chain builder with this key, as given to tollgate chain."`
	Endpoints  string `required:"" type:"existingfile" placeholder:"FILE" help:"The relays, one a line: URL [REGION [NAME]]."`
	History    string `required:"" type:"path" placeholder:"FILE" help:"Record every request and answer in this file."`

	FirstSlot        uint64        `help:"First slot to play. Default: the first whose auction has not opened."`
	Slots            int           `help:"Number of slots. Default: the scenario's."`
	ClockUncertainty time.Duration `help:"Most that the clocks of two recording machines differ by."`
}

// Validate stands in for the tag "required", with which the usage line would ask for both flags.
func (c *clientFlags) Validate() error {
	if c.Genesis == 0 && c.Beacon == "" {
		return errors.New("give --genesis or --beacon")
	}
	return nil
}

// play sets a run up, and hands it to the clients.
func (c *clientFlags) play(ctx context.Context, clients func(load.Config, load.Chain) error) (err error) {
	s, err := c.load()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	s.Slots = cmp.Or(c.Slots, s.Slots)
	config := load.Config{Traffic: s.Traffic, Seed: c.Seed, Slots: s.Slots, Logger: logger}
	config.Retention = s.ReadableFor()
	config.Hooks.OnSlotDone = func(slot auction.Slot) { logger.Info("slot done", "slot", slot) }
	if config.Relays, err = c.relays(s); err != nil {
		return err
	}
	followed, err := c.chain(ctx, s, logger)
	if err != nil {
		return err
	}
	config.FirstSlot = auction.Slot(c.FirstSlot)
	if network := followed.Network(); c.FirstSlot == 0 && time.Now().After(network.GenesisTime) {
		config.FirstSlot = network.SlotAt(time.Now()) + 2
		logger.Info("the chain has started already", "first_slot", config.FirstSlot)
	}
	config.FirstSlot = max(config.FirstSlot, 1)

	if config.Recorder, err = history.NewRecorder(history.Options{Path: c.History}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, config.Recorder.Close()) }()
	config.Recorder.Record(c.describe(s, &config, followed))
	return clients(config, followed)
}

func (c *clientFlags) relays(s *scenario.Scenario) ([]load.Relay, error) {
	text, err := os.ReadFile(c.Endpoints)
	if err != nil {
		return nil, err
	}
	var planned []load.Relay
	for _, relay := range s.Network.Relays() {
		planned = append(planned, load.Relay{Name: relay.Name, Region: relay.RegionName})
	}
	relays, err := load.ParseEndpoints(string(text), planned)
	if err != nil {
		return nil, fmt.Errorf("endpoints file %s: %w", c.Endpoints, err)
	}
	return relays, nil
}

func (c *clientFlags) chain(ctx context.Context, s *scenario.Scenario, logger *slog.Logger) (load.Chain, error) {
	if c.Beacon != "" {
		return c.follow(ctx, logger)
	}
	// A plan is played out slot by slot, so a mistyped time would fill the memory.
	const oldest = 7 * 24 * time.Hour
	genesis := time.Unix(c.Genesis, 0)
	if time.Since(genesis).Abs() > oldest {
		return nil, fmt.Errorf("--genesis %d is %s: give the Unix seconds that tollgate chain printed", c.Genesis, genesis.UTC().Format(time.DateTime))
	}
	plan, err := chain.NewPlan(s.Chain, c.Seed, genesis)
	if err != nil {
		return nil, err
	}
	return load.Scripted(plan), nil
}

func (c *clientFlags) describe(s *scenario.Scenario, config *load.Config, followed load.Chain) history.Run {
	run := s.Describe(c.Seed, followed.Network(), config.FirstSlot)
	planned := run.Relays
	run.Relays, run.ClockUncertainty, run.OutsideChain = nil, c.ClockUncertainty, c.Beacon != ""
	for _, relay := range config.Relays {
		follower := slices.ContainsFunc(planned, func(p history.Relay) bool { return p.Name == relay.Name && !p.Voter })
		run.Relays = append(run.Relays, history.Relay{Name: relay.Name, Region: relay.Region, Voter: !follower})
	}
	return run
}

func (c *clientFlags) follow(ctx context.Context, logger *slog.Logger) (load.Chain, error) {
	followed, err := load.Follow(ctx, c.Beacon, logger)
	if err != nil || c.BuilderKey == "" {
		return followed, err
	}
	key, err := config.LoadBuilderKey(c.BuilderKey)
	if err != nil {
		return nil, err
	}
	return withBuilder{followed, key.Public()}, nil
}

// withBuilder is a chain whose on-chain builder is not the usual test one.
type withBuilder struct {
	load.Chain
	key auction.PublicKey
}

func (c withBuilder) BuilderKeys(auction.Slot) ethtest.BuilderKeys { return ethtest.OnlyBuilder(c.key) }
