package load

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/forge"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// Load is a run that is ready to start.
type Load struct {
	config *Config
	source traffic.Source
	keys   []*eth.SecretKey // of the builders
	first  *batch
}

// Prepare does the work for the first slot that does not depend on the genesis
// time. It takes seconds, and contacts no relay. Fork is the first slot's.
func Prepare(ctx context.Context, config Config, fork eth.Fork) (*Load, error) {
	checked, err := config.checked()
	if err != nil {
		return nil, err
	}
	l := &Load{config: checked}
	if l.source, err = traffic.NewSource(checked.Traffic, checked.Relays, checked.Seed, checked.FirstSlot); err != nil {
		return nil, err
	}
	for i := range checked.Traffic.AllBuilders() {
		l.keys = append(l.keys, ethtest.Builder(i))
	}
	if l.first, err = l.draft(ctx, checked.FirstSlot, fork, forge.Crew{}); err != nil {
		return nil, err
	}
	return l, nil
}

// run is a Load under way.
type run struct {
	*Load
	chain    Chain
	streams  *streams
	gateways sync.Map // from route to Relay
	prober   *prober
	proposer *proposer // nil if another process proposes
	saved    *savedBids

	postersMu sync.Mutex
	posters   map[route]*http.Client
}

// Run plays every slot and then reads the saved bids back. Call it once, when
// the relays are up. What the relays answer is never an error here.
func (l *Load) Run(ctx context.Context, chain Chain) error {
	config := l.config
	client := newRelayClient(chain.Network())
	r := &run{
		Load:    l,
		chain:   chain,
		streams: &streams{config: config, links: map[route]*link{}},
		posters: map[route]*http.Client{},
		prober:  &prober{config: config, chain: chain, client: client, relays: probedRelays(config)},
		saved:   newSavedBids(config),
	}
	defer r.closePosters()
	defer client.close()
	if !config.NoProposer {
		r.proposer = newProposer(config, chain)
		defer r.proposer.client.close()
	}
	if err := r.playSlots(ctx); err != nil {
		return err
	}
	if done := config.Hooks.OnLastSlotDone; done != nil {
		done()
	}
	r.saved.readBack(ctx, chain.Network())
	if x, is := chain.(executed); is && ctx.Err() == nil {
		x.Await(x.Slot(config.lastSlot() + 1).Final()) // so that the last winner is executed too
	}
	return ctx.Err()
}

func (r *run) playSlots(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	defer r.streams.tasks.Wait()
	connected, disconnect := context.WithCancel(ctx)
	defer disconnect()
	if !r.config.StandardOnly {
		for _, relay := range r.prober.relays {
			background.Go(func() { watch(connected, r.config.Relays[relay], r.config) })
		}
	}
	if r.proposer != nil {
		background.Go(func() { r.proposer.register(connected) })
	}

	slots, ctx := errgroup.WithContext(connected)
	// Slots are made ready two ahead, so that a heavy one can use the time that a light one leaves.
	batches := make(chan *batch)
	slots.Go(func() error {
		defer close(batches)
		for slot := r.config.FirstSlot; slot <= r.config.lastSlot(); slot++ {
			b, err := r.ready(ctx, connected, slot)
			if err != nil {
				return err
			}
			select {
			case batches <- b:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	slots.Go(func() error {
		for b := range batches {
			if !wait.Until(ctx, r.opening(b)) {
				return ctx.Err()
			}
			slots.Go(func() error { return r.play(ctx, b) })
		}
		return nil
	})
	return slots.Wait()
}

// opening returns a moment shortly before a slot's first request.
func (r *run) opening(b *batch) time.Time {
	network := r.chain.Network()
	burstStart, _ := r.config.burst(b.slot)
	return network.SlotStart(b.slot).Add(min(-network.SlotDuration, burstStart-collectAhead))
}

// play runs one slot's builders, probes and proposer.
func (r *run) play(ctx context.Context, b *batch) error {
	if x, is := r.chain.(executed); is {
		if err := x.build(ctx, r, b); err != nil {
			return fmt.Errorf("build slot %d's blocks: %w", b.slot, err)
		}
	}
	bidding := newBidding(r, b)
	burstStart, burstEnd := r.config.burst(b.slot)
	var clients sync.WaitGroup
	clients.Go(func() { pauseCollector(ctx, bidding.start.Add(burstStart), bidding.start.Add(burstEnd)) })
	clients.Go(func() { r.prober.run(ctx, b.slot, bidding.settled) })
	if r.proposer != nil {
		clients.Go(func() { r.proposer.propose(ctx, b.slot, bidding.entryOf) })
	}
	bidding.play(ctx)
	clients.Wait()
	if done := r.config.Hooks.OnSlotDone; done != nil && ctx.Err() == nil {
		done(b.slot)
	}
	return nil
}

// Propose plays the proposer alone.
func Propose(ctx context.Context, config Config, chain Chain) error {
	checked, err := config.checked()
	if err != nil {
		return err
	}
	p := newProposer(checked, chain)
	defer p.client.close()
	var background, slots sync.WaitGroup
	defer background.Wait()
	registering, stop := context.WithCancel(ctx)
	defer stop()
	background.Go(func() { p.register(registering) })
	for slot := checked.FirstSlot; slot <= checked.lastSlot() && wait.Until(ctx, chain.Network().SlotStart(slot-1)); slot++ {
		slots.Go(func() { p.propose(ctx, slot, func(auction.Hash) int { return -1 }) })
	}
	slots.Wait()
	return ctx.Err()
}
