package devnet

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
)

// prepareTime is what the load is given to prepare for an outside chain, which does not wait.
const prepareTime = 5 * time.Second

// forever is more slots than any devnet lives for.
const forever = 100_000_000

// Play starts the network, calls ready, and runs the scenario's load and faults
// to their end. The recorder then holds the run's history.
func (d *Devnet) Play(ready func() error) error {
	s := &saboteur{devnet: d, first: d.firstScripted()}
	start := sync.OnceValue(func() error {
		fmt.Fprintln(d.Out, "Waiting for the relays to be ready.")
		if err := d.Start(); err != nil {
			return err
		}
		err := ready()
		last := d.first + auction.Slot(d.Scenario.Slots) - 1
		fmt.Fprintf(d.Out, "Playing slots %d to %d, of %v each. That takes about %v.\n",
			d.first, last, d.network.SlotDuration, time.Until(d.network.SlotStart(last+1)).Round(time.Second))
		return err
	})
	// The load takes a while to prepare, so the scripted chain starts after it.
	fork, err := eth.ParseFork(d.Scenario.Chain.Fork)
	if d.Beacon != "" {
		if err := start(); err != nil {
			return err
		}
		s.first = d.first
		fork, err = d.network.ForkAt(s.first)
	}
	if err != nil {
		return err
	}
	s.last = s.first + auction.Slot(d.Scenario.Slots) - 1
	clients, err := load.Prepare(d.alive, d.loadConfig(s), fork)
	if err != nil {
		return d.explain(err)
	}
	if err := start(); err != nil {
		return err
	}
	return d.during(s, func(ctx context.Context) error { return clients.Run(ctx, d.chain) }, d.operate, d.changeTerms)
}

// Idle keeps a started network up for outside clients, with the scenario's
// faults but no load. Zero slots means until it is interrupted.
func (d *Devnet) Idle(slots int) error {
	s := &saboteur{devnet: d, first: d.network.SlotAt(time.Now()) + 1}
	s.last = s.first + auction.Slot(cmp.Or(slots, forever)) - 1
	return d.during(s, func(ctx context.Context) error {
		wait.Until(ctx, d.network.SlotStart(s.last+1)) // an interrupt is the usual end
		return nil
	})
}

// during samples the relays and plays the faults and any other parts for as long as the work lasts.
func (d *Devnet) during(s *saboteur, work func(context.Context) error, parts ...func(context.Context)) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(d.alive)
	defer cancel()
	for _, part := range append(parts, d.sampler().Run, s.run, d.reportStalls) {
		background.Go(func() { part(ctx) })
	}
	if err := work(ctx); err != nil {
		return d.explain(err)
	}
	return nil
}

func (d *Devnet) sampler() *Sampler {
	return &Sampler{
		Relays:   each(d.relays, func(r *Relay) *Admin { return r.admin }),
		Network:  d.network,
		Traffic:  &d.Scenario.Traffic,
		Recorder: d.Recorder,
	}
}

func (d *Devnet) loadConfig(s *saboteur) load.Config {
	return load.Config{
		Traffic: d.Scenario.Traffic,
		Seed:    d.Seed,
		Relays: each(d.relays, func(r *Relay) load.Relay {
			return load.Relay{Name: r.Name, Region: r.RegionName, URL: r.URL}
		}),
		FirstSlot: s.first,
		Slots:     d.Scenario.Slots,
		Retention: d.Scenario.ReadableFor(),
		Delay:     d.Scenario.Network.Delay,
		Recorder:  d.Recorder,
		Hooks: load.Hooks{
			Gossip:   d.gossip(),
			OnHeader: s.onHeader,
			OnAck:    s.onAck,
			OnSlotDone: func(slot auction.Slot) {
				fmt.Fprintln(d.Out, report.SlotLine(d.Recorder.History(), uint64(slot)))
			},
			OnLastSlotDone: func() {
				d.sampler().readAll(d.alive, true)
				fmt.Fprintln(d.Out, "Reading the saved bids back from other relays.")
			},
		},
	}
}

// WriteEndpoints writes the relays' URLs to a file, one a line.
func (d *Devnet) WriteEndpoints(path string) error {
	return writeLines(path, each(d.relays, func(r *Relay) string { return r.URL }))
}

// LinkStats returns what the shaper has done so far.
func (d *Devnet) LinkStats() shaper.Stats { return d.shaper.Stats() }
