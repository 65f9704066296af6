// Command simulate runs the protocol in the deterministic simulator.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/lab/sim"
)

// failuresShown is how many failing seeds are listed for each property.
const failuresShown = 5

type sweepCmd struct {
	Seeds   string       `default:"0:1000" help:"Seeds to run, as FIRST:END. END is not included."`
	Every   uint64       `default:"1" help:"Step between seeds. Those that end in 9 change the roster."`
	Workers int          `default:"${cores}" help:"Seeds to run at once."`
	Until   sim.Property `help:"Stop at the first violation of this property, such as P2-fresh."`
}

func (c *sweepCmd) Run() error {
	var first, end uint64
	if _, err := fmt.Sscanf(c.Seeds, "%d:%d", &first, &end); err != nil || first >= end || c.Workers < 1 || c.Every < 1 {
		return errors.New("give a range of seeds and at least one worker, such as --seeds 0:1000 --workers 4")
	}
	sim.CollectSeldom()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	started, ran, failed := time.Now(), 0, 0
	counts, failures := map[string]int{}, map[sim.Property][]failure{}
	sim.Sweep(ctx, first, end, c.Every, c.Workers, func(result sim.Result) {
		ran++
		failed += min(len(result.Violations), 1)
		for what, n := range result.Counts {
			counts[what] += n
		}
		for _, v := range result.Violations {
			failures[v.Property] = append(failures[v.Property], failure{result.Seed, v})
			if v.Property == c.Until {
				stop()
			}
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%12d  %s\n", counts[what], what)
	}
	for _, property := range slices.Sorted(maps.Keys(failures)) {
		printFailures(property, failures[property])
	}
	fmt.Printf("%d seeds from %d in %v, %d failed\n", ran, first, time.Since(started).Round(time.Second/10), failed)
	if failed > 0 {
		return errors.New("to see what happened, run: simulate replay SEED")
	}
	return nil
}

type failure struct {
	seed uint64
	sim.Violation
}

func printFailures(property sim.Property, failures []failure) {
	slices.SortFunc(failures, func(a, b failure) int { return cmp.Compare(a.seed, b.seed) })
	fmt.Printf("%s failed in %d seeds\n", property, len(failures))
	for _, f := range failures[:min(len(failures), failuresShown)] {
		fmt.Printf("  seed %d: %v\n", f.seed, f.Violation)
	}
}

type replayCmd struct {
	Seed   uint64 `arg:""`
	Gossip bool   `help:"Also show every pull, reply and probe."`
}

func (c *replayCmd) Run() error {
	if result := sim.Run(c.Seed, sim.Trace{Writer: os.Stdout, Gossip: c.Gossip}); len(result.Violations) > 0 {
		return errors.New(result.Violations[0].String())
	}
	return nil
}

type kestrelCmd struct {
	Scenario   string        `default:"kestrel" help:"The scenario whose traffic is played."`
	Set        []string      `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of its traffic, its stake or its simulators' delay."`
	Relays     []int         `default:"40" help:"Sizes of network to measure, in multiples of 5."`
	Slots      int           `default:"8" help:"Slots to measure."`
	Skip       uint64        `help:"Slots of the traffic to leave out first."`
	Simulation time.Duration `help:"The longest that a block simulator takes. By default each run takes the scenario's relay.simulator_delay."`
	Outages    bool          `help:"Have each region in turn die in the middle of a burst."`
	Fast       bool          `help:"Model relays that share one large machine, and not small machines of their own."`
	Tenants    bool          `help:"Have other tenants stall the machines, a tenth of them for 30 to 65% of the time."`
	Mbit       int           `help:"Slow each interface to this rate."`
	CoreShare  int           `help:"Have so many relays share the cores that one should have."`
	Sync       time.Duration `help:"Have each sync take this long."`
	VolumeMB   int           `name:"volume-mb" help:"Have all the disks together write only so many MB a second."`
	Seed       uint64        `default:"1"`
}

func (c *kestrelCmd) Run() error {
	const regions = 5
	s, err := scenario.Load(c.Scenario, c.Set...)
	if err != nil {
		return err
	}
	fmt.Println("        bid-to-everywhere, ms                                     header, ms  messages/s, mean (busiest)")
	fmt.Println("relays  p50  p90  p99  final  missed  uploads  far MB  agreement   p50  p99   voter        follower")
	for _, relays := range c.Relays {
		if relays < regions || relays%regions != 0 {
			return fmt.Errorf("%d relays do not fill %d equal regions", relays, regions)
		}
		trial := sim.Trial{Traffic: s.Traffic, RelaysPerRegion: relays / regions, Slots: max(c.Slots, 1), Loss: s.Network.Loss, Simulation: c.Simulation, Outages: c.Outages, Seed: c.Seed}
		trial.AccessLists, trial.Fast, trial.Tenants, trial.Skip = s.Chain.HasGloas(), c.Fast, c.Tenants, auction.Slot(c.Skip)
		if trial.Staked = s.Chain.HasStake(); c.Simulation == 0 {
			trial.Simulation, trial.EvenRuns = s.Relay.SimulatorDelay.Duration, true
		}
		trial.Shortage = sim.Shortage{Mbit: c.Mbit, CoreShare: c.CoreShare, Sync: c.Sync, VolumeMB: c.VolumeMB}
		f, err := trial.Run()
		if err != nil {
			return err
		}
		fmt.Printf("%6d %4d %4d %4d  %5d  %6d  %7d  %6d  %9.3f  %4d %4d   %4.0f (%4.0f)  %4.0f (%4.0f)\n", f.Relays, f.Median.Milliseconds(), f.P90.Milliseconds(), f.P99.Milliseconds(),
			f.Final.Milliseconds(), f.Missed, f.Uploads, f.FarBytes/1e6, f.Agreement, f.Wait.Milliseconds(), f.WaitP99.Milliseconds(), f.Voter, f.BusiestVoter, f.Follower, f.BusiestFollower)
		if s.Traffic.Replacing {
			fmt.Print(&f.Replacing)
		} else if c.Tenants {
			fmt.Printf("middle %4d %9d\n", f.Middle.Milliseconds(), f.MiddleP99.Milliseconds())
		}
		if len(f.Violations) > 0 {
			return errors.New(f.Violations[0].String())
		}
	}
	return nil
}

func main() {
	var commands struct {
		Sweep   sweepCmd   `cmd:"" default:"withargs" help:"Run a range of seeds, and count what they exercised."`
		Replay  replayCmd  `cmd:"" help:"Run one seed, and print its trace."`
		Kestrel kestrelCmd `cmd:"" help:"Measure a healthy five-region network under a scenario's traffic, on machines that pay for their work."`
	}
	cli := kong.Parse(&commands, kong.Name("simulate"), kong.Vars{"cores": fmt.Sprint(runtime.GOMAXPROCS(0))})
	cli.FatalIfErrorf(cli.Run())
}
