// Command age times audits, moves of seats and refills on relays that have a long history. See journal/age.md.
//
//	age -dir DIR [flags] seed      writes a history
//	age -dir DIR [flags] restart   times the first audit of it, a restart of each voter, and the move of a dead voter's seat
//	age -dir DIR [flags] refill    plays a scenario while one voter's lost history is restored
//	age -dir DIR [flags] intact    plays it with nothing lost
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

var (
	dir         = flag.String("dir", "", "the folder for the history and the relays")
	binary      = flag.String("relay", "tollgate", "the relays' program")
	name        = flag.String("scenario", "gloas", "the scenario")
	settings    = flag.String("set", "", "changes to it, with spaces between them")
	seedFlag    = flag.Uint64("seed", 1, "the scenario's seed")
	regions     = flag.Int("regions", 5, "3 or 5, with a voter in each")
	slots       = flag.Uint64("slots", 6000, "slots of history")
	bids        = flag.Int("bids", 500, "bids in each")
	pieces      = flag.Int("pieces", 0, "transactions of 500 bytes in each bid, of which a tenth are new")
	headerBytes = flag.Int("header", 1<<20, "cuts each header short, so that the indexes are small and the ledgers stay empty")
)

func main() {
	flag.Parse()
	run := func() error { return play(context.Background(), flag.Arg(0)) }
	if flag.Arg(0) == "seed" {
		run = seed
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

type network struct {
	*devnet.Devnet
	voters []*devnet.Relay
}

func play(ctx context.Context, mode string) (err error) {
	set := append(strings.Fields(*settings), "chain.slot_length=12s", "chain.reorg_rate=0")
	if mode == "restart" {
		set = append(set, "network.relays_per_region=2", "relay.replace_after=8s")
	}
	s, err := scenario.Load(*name, set...)
	if err != nil {
		return err
	}
	s.Chain.Mainnet, s.Network.Regions = true, s.Network.Regions[:*regions] // only that chain has a past
	plan, err := chain.NewPlan(s.Chain, *seedFlag, time.Now())
	if err != nil {
		return err
	}
	begins := plan.Network().SlotAt(time.Now().Add(2*time.Second)) + 1
	root, err := os.MkdirTemp(*dir, "run-")
	if err != nil {
		return err
	}
	d, err := devnet.New(ctx, devnet.Options{
		Scenario: s, Seed: *seedFlag, BeginsIn: begins, BeginsAt: plan.Network().SlotStart(begins),
		Binary: *binary, Dir: root, Recorder: history.InMemory(), Out: io.Discard,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close(), d.RemoveData()) }()
	n := network{d, slices.DeleteFunc(slices.Clone(d.Relays()), func(r *devnet.Relay) bool { return !r.Voter })}
	if mode == "restart" {
		return n.restart(ctx)
	}
	for voter := range n.voters {
		if voter > 0 || mode == "intact" {
			err = errors.Join(err, n.install(voter))
		}
	}
	if err != nil {
		return err
	}
	if err := d.Play(func() error { go n.watchRefill(ctx); return nil }); err != nil {
		return err
	}
	figures := report.Build(d.Recorder.History())
	fmt.Print(figures)
	printReads(d.Recorder.History())
	return figures.Err()
}

// printReads shows what the refill costs builders who read their bids back.
func printReads(h *history.History) {
	var took []time.Duration
	failed := 0
	for _, read := range h.ReadBacks {
		if read.Outcome == history.OK {
			took = append(took, read.Answered.Sub(read.Sent).Round(time.Millisecond))
		} else if !read.Stranger {
			failed++
		}
	}
	if slices.Sort(took); len(took) > 0 {
		fmt.Printf("reads: %d failed; %d took %v at the median and %v at most\n", failed, len(took), took[len(took)/2], took[len(took)-1])
	}
}

func (n network) install(voter int) error {
	return install(voter, filepath.Join(n.Dir, n.voters[voter].Name, "data", "bids"))
}

func statusOf(ctx context.Context, relay *devnet.Relay) (s status.Status) {
	_ = status.Fetch(ctx, relay.AdminURL(), "/status", &s) // it may be down
	return s
}

// await prints how long it takes until some relays are all as wanted.
func await(ctx context.Context, what string, start time.Time, relays []*devnet.Relay, wanted func(status.Status) bool) {
	for slices.ContainsFunc(relays, func(r *devnet.Relay) bool { return !wanted(statusOf(ctx, r)) }) {
		time.Sleep(50 * time.Millisecond)
	}
	fmt.Printf("%s: %.1f s\n", what, time.Since(start).Seconds())
}

func isAudited(s status.Status) bool { return s.Started && s.RepairPending == 0 }

func (n network) restart(ctx context.Context) error {
	if err := n.Start(); err != nil {
		return err
	}
	await(ctx, "empty disks", time.Now(), n.voters, isAudited)
	time.Sleep(2 * time.Second)
	start, err := n.Break(ctx, scenario.Fault{Kind: scenario.Kill, Relays: n.Scenario.Network.Regions})
	if err != nil {
		return err
	}
	for voter := range n.voters {
		if _, none := os.Stat(seedOf(voter)); none == nil {
			err = errors.Join(err, n.install(voter))
		}
	}
	if err := errors.Join(err, start()); err != nil {
		return err
	}
	await(ctx, "the first audit", time.Now(), n.voters, isAudited)
	for _, voter := range n.voters {
		began := time.Now()
		if err := n.bounce(ctx, voter); err != nil {
			return err
		}
		await(ctx, "a restart of "+voter.Name, began, []*devnet.Relay{voter}, isAudited)
	}
	// A move takes effect at a slot's start, so each run kills at the same point of one.
	clock := n.Plan.Network()
	wait.Until(ctx, clock.SlotStart(clock.SlotAt(time.Now())+3))
	began := time.Now()
	_, err = n.Break(ctx, scenario.Fault{Kind: scenario.Kill, Relays: []string{n.voters[0].Name}})
	if err := errors.Join(err, n.bounce(ctx, n.voters[1])); err != nil {
		return err
	}
	await(ctx, "a dead voter's seat, with another voter restarted", began, n.Relays()[1:2], func(s status.Status) bool { return s.Voter })
	return nil
}

func (n network) bounce(ctx context.Context, relay *devnet.Relay) error {
	start, err := n.Break(ctx, scenario.Fault{Kind: scenario.Kill, Relays: []string{relay.Name}})
	if err != nil {
		return err
	}
	return start()
}

func (n network) watchRefill(ctx context.Context) {
	before := make([]uint64, len(n.voters))
	for i, voter := range n.voters {
		before[i] = statusOf(ctx, voter).Refill.FetchedBytes
	}
	for range wait.Every(ctx, 12*time.Second) {
		var rates []string
		for i, voter := range n.voters {
			fetched := statusOf(ctx, voter).Refill.FetchedBytes
			rates, before[i] = append(rates, fmt.Sprint((fetched-before[i])*8/12e6)), fetched
		}
		s := statusOf(ctx, n.voters[0])
		fmt.Printf("refill: Mbit/s into each voter %v; %d pending, for %.0f s\n", rates, s.RepairPending, s.Refill.SecondsLeft)
	}
}
