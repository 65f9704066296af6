package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"text/tabwriter"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type devnetCmd struct {
	scenarioFlags
	Slots uint    `placeholder:"N" help:"How many slots to run, in place of the scenario's number."`
	Seed  *uint64 `placeholder:"N" help:"The seed of the chain, traffic and faults. Random by default."`

	Report    string `placeholder:"FILE" help:"Write the figures and the verdict as JSON."`
	Details   bool   `help:"Print every figure and rule. A scenario with targets, or a violation, does so anyway."`
	Slowest   uint   `placeholder:"N" help:"Print the details with this many of the slowest best bids."`
	History   string `placeholder:"FILE" help:"Write every request and answer, for 'tollgate check'."`
	Endpoints string `placeholder:"FILE" help:"Write the relays' URLs, one a line, once they are ready."`
	Keep      bool   `help:"Keep the relays' logs and settings even if all goes well."`

	NoLoad     bool               `help:"Run no builders or proposer, and stay up for outside clients."`
	Beacon     string             `placeholder:"URL" help:"Use this beacon node in place of the scripted chain."`
	Simulator  string             `placeholder:"URL" help:"Have this block simulator validate bids."`
	Relay      string             `type:"existingfile" placeholder:"FILE" help:"Run the relays from this tollgate program, such as another version."`
	Builder    []config.PublicKey `placeholder:"KEY" help:"Also list this builder in the roster. May be repeated."`
	BuilderKey string             `placeholder:"FILE" help:"Rehearse Gloas with this on-chain builder's key. With --no-load, the chain waits for its deposit."`
}

func (c *devnetCmd) Run(ctx context.Context) error {
	options, err := c.options()
	if err != nil {
		return err
	}
	if options.Recorder, err = history.NewRecorder(history.Options{Path: c.History, Keep: !c.NoLoad}); err != nil {
		return err
	}
	if options.Dir, err = os.MkdirTemp("", "tollgate-devnet-"); err != nil {
		return err
	}
	err = errors.Join(c.run(ctx, options), options.Recorder.Close())
	if errors.Is(err, context.Canceled) {
		err = errInterrupted
	}
	if err == nil && !c.NoLoad {
		err = interruptibly(ctx, 0, func() error { return c.judge(options.Recorder.History()) })
	}
	if c.Keep || err != nil && !errors.Is(err, errInterrupted) {
		fmt.Fprintln(os.Stderr, "The relays' logs are in", options.Dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(options.Dir))
}

var (
	errInterrupted = errors.New("interrupted before the run ended")
	errTooBusy     = errors.New("the machine was too busy for the load, so the run is void: free some cores, or lower traffic.burst_rate with --set")
)

func (c *devnetCmd) options() (o devnet.Options, err error) {
	if c.NoLoad && c.Report != "" {
		return o, errors.New("--report needs the load: leave out --no-load, or judge your own history with `tollgate check`")
	}
	o = devnet.Options{Seed: rand.Uint64N(1e9), Beacon: c.Beacon, Simulator: c.Simulator, Builders: c.Builder, Out: os.Stdout}
	if c.Seed != nil {
		o.Seed = *c.Seed
	}
	if o.Scenario, err = c.load(); err != nil {
		return o, err
	}
	o.Scenario.Slots = cmp.Or(int(c.Slots), o.Scenario.Slots)
	if c.BuilderKey != "" {
		if !o.Scenario.Chain.HasGloas() {
			return o, errors.New("--builder-key needs a chain with Gloas: add --scenario gloas-stake")
		}
		if o.BuilderKey, err = config.LoadBuilderKey(c.BuilderKey); err != nil {
			return o, err
		}
		o.Undeposited = c.NoLoad && c.Beacon == ""
	}
	if o.Binary = c.Relay; o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	return o, err
}

func (c *devnetCmd) run(ctx context.Context, options devnet.Options) (err error) {
	d, err := devnet.New(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(cmp.Or(d.Close(), err), d.RemoveData()) }()
	fmt.Printf("Starting scenario %s with seed %d: %d relays in %d regions.\n",
		d.Scenario.Name, d.Seed, len(d.Relays()), len(d.Scenario.Network.Regions))
	if c.NoLoad {
		return c.idle(d)
	}
	play := func() error { return d.Play(func() error { return c.announce(d) }) }
	if err := interruptibly(ctx, windDown, play); err != nil {
		return err
	}
	links := d.LinkStats()
	fmt.Printf("\nThe links carried %d packets, %s late at p99. They dropped %d at full queues, and %d for want of CPU.\n\n",
		links.Packets, links.LatenessP99, links.Congested, links.Overflow)
	return nil
}

func (c *devnetCmd) idle(d *devnet.Devnet) error {
	if err := d.Start(); err != nil {
		return err
	}
	if err := c.announce(d); err != nil {
		return err
	}
	fmt.Printf("The relays sign with %s\nTheir files are in %s\nPress Ctrl-C to stop.\n",
		auction.PublicKey(d.Roster.Relays[0].SigningKey), d.Dir)
	if d.Undeposited {
		fmt.Printf("\nNo relay is ready until the builder is active. Deposit for it with:\n"+
			"  tollgate builder-deposit --key-file %s --beacon %[2]s --withdrawal-address ADDRESS | curl -d @- %[2]s/deposit\n"+
			"To bid stake, deposit again with --amount-eth, and in %[3]s approve a roster with withdrawal_address, wallet and max_stake_bid_eth, as docs/gloas.md says.\n", c.BuilderKey, d.BeaconURL(0), d.Dir)
	}
	return d.Idle(int(c.Slots))
}

// announce says where to find the first relay of each region.
func (c *devnetCmd) announce(d *devnet.Devnet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nrelay\tAPI\tlive page and metrics\tbeacon node")
	for i, r := range d.Relays() {
		if i == 0 || d.Relays()[i-1].Region != r.Region {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", r.Name, r.URL, r.AdminURL(), d.BeaconURL(r.Region))
		}
	}
	fmt.Fprintln(table)
	if err := table.Flush(); err != nil || c.Endpoints == "" {
		return err
	}
	return d.WriteEndpoints(c.Endpoints)
}

func (c *devnetCmd) judge(h *history.History) error {
	figures := report.Build(h)
	if c.Slowest > 0 {
		figures.ListSlowest(int(c.Slowest))
	}
	if c.Details || c.Slowest > 0 || len(figures.Targets) > 0 || figures.Violations > 0 {
		fmt.Print(figures)
	} else {
		fmt.Print(figures.Summary())
	}
	if c.Report != "" {
		if err := figures.WriteFile(c.Report); err != nil {
			return err
		}
	}
	if figures.Void {
		return errors.Join(errTooBusy, figures.Err())
	}
	return figures.Err()
}
