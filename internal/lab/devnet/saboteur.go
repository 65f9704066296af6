package devnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

const (
	// holdLimit bounds how long a client is held while its event's faults are applied.
	holdLimit = 200 * time.Millisecond
	// recoveryLimit bounds how long a random fault waits for the last one's relays.
	recoveryLimit = 10 * time.Second
)

// saboteur brings about a scenario's faults at their moments.
type saboteur struct {
	devnet *Devnet
	// The run covers these slots. A scenario counts first as slot 1.
	first, last auction.Slot

	mu      sync.Mutex
	waiting []*ambush
}

// ambush is a fault that waits for an event.
type ambush struct {
	on   scenario.Trigger
	slot auction.Slot // zero for any
	// sprung takes the event, and applied is closed once the fault is in force.
	sprung  chan cast
	applied chan struct{}
}

// run returns when every fault has ended, or ctx has.
func (s *saboteur) run(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	plan := s.devnet.Scenario
	for _, fault := range plan.Faults {
		if fault.Slot += s.first - 1; fault.Slot <= s.last {
			for _, strike := range fault.Strikes() {
				all.Go(func() { s.scheduled(ctx, &strike) })
			}
		}
	}
	if plan.RandomFaults.FromSlot == 0 {
		return
	}
	// A random fault impairs one region, so this many at once leave a majority.
	for worker := range (len(plan.Network.Regions) - 1) / 2 {
		all.Go(func() { s.random(ctx, worker) })
	}
}

func (s *saboteur) scheduled(ctx context.Context, fault *scenario.Fault) {
	network := s.devnet.network
	at := network.SlotStart(fault.Slot)
	switch {
	case fault.At != nil:
		at = at.Add(fault.At.Duration)
	case fault.On != "":
		at = network.SlotStart(fault.Slot - 1)
	}
	switch {
	case !wait.Until(ctx, at):
	case fault.InTurn:
		s.inTurn(ctx, *fault)
	case !s.strike(ctx, fault, network.SlotStart(fault.Slot+1)) && ctx.Err() == nil:
		fmt.Fprintf(s.devnet.Out, "  fault skipped: %s in slot %d, as no %s came\n", fault.Kind, fault.Slot, fault.On)
	}
}

// inTurn strikes a fault's relays one by one, as an operator is told to: each
// once no relay has copies left to repair. Running out of slots fails the run.
func (s *saboteur) inTurn(ctx context.Context, fault scenario.Fault) {
	d := s.devnet
	slots, cancel := context.WithDeadline(ctx, d.network.SlotStart(s.last))
	defer cancel()
	for _, r := range d.pick(fault.Relays, cast{}) {
		for !d.awaitRepair(slots) {
			if slots.Err() != nil {
				d.fail(fmt.Errorf("the slots ran out before it was %s's turn for a %s fault", r.Name, fault.Kind))
				return
			}
		}
		fault.Relays = []string{r.Name}
		s.strike(ctx, &fault, time.Time{})
	}
}

// random plays faults one after another. Only worker 0 destroys data, and only
// once repair has made good the last loss.
func (s *saboteur) random(ctx context.Context, worker int) {
	d := s.devnet
	settings, rng := &d.Scenario.RandomFaults, rand.New(rand.NewPCG(d.Seed, uint64(worker)))
	end := d.network.SlotStart(s.last)
	if !wait.Until(ctx, d.network.SlotStart(s.first+settings.FromSlot-2)) {
		return
	}
	for {
		fault, pause := settings.Draw(rng, &d.Scenario.Network)
		if !wait.For(ctx, pause) || time.Now().After(end) {
			return
		}
		if !fault.Kind.DestroysData() || worker == 0 && d.awaitRepair(ctx) {
			s.strike(ctx, &fault, end)
		}
	}
}

// strike plays a fault from start to recovery. It reports false if the fault's
// event did not come by the deadline.
func (s *saboteur) strike(ctx context.Context, fault *scenario.Fault, deadline time.Time) bool {
	a := &ambush{on: fault.On, slot: fault.Slot, sprung: make(chan cast, 1), applied: make(chan struct{})}
	c, ok := s.lieInWait(ctx, a, deadline)
	if !ok {
		return false
	}
	heal, err := s.devnet.breakWith(ctx, fault, c)
	close(a.applied)
	if err == nil && fault.For.Duration > 0 && wait.For(ctx, fault.For.Duration) {
		err = heal()
	}
	if err != nil && ctx.Err() == nil {
		s.devnet.fail(fmt.Errorf("%s fault: %w", fault.Kind, err))
	}
	recovery, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	_ = s.devnet.pick(fault.Relays, c).awaitReady(recovery) // the checker judges a slow recovery
	return true
}

func (s *saboteur) lieInWait(ctx context.Context, a *ambush, deadline time.Time) (cast, bool) {
	if a.on == "" {
		return cast{}, true
	}
	s.mu.Lock()
	s.waiting = append(s.waiting, a)
	s.mu.Unlock()
	select {
	case c := <-a.sprung:
		return c, true
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	s.take(func(other *ambush) bool { return other == a })
	return cast{}, false
}

// spring sets off the faults that wait for an event, and holds the client until
// they are in force, so that its next request meets them.
func (s *saboteur) spring(on scenario.Trigger, slot auction.Slot, c cast) {
	due := s.take(func(a *ambush) bool { return a.on == on && (a.slot == 0 || a.slot == slot) })
	for _, a := range due {
		a.sprung <- c
	}
	for _, a := range due {
		select {
		case <-a.applied:
		case <-time.After(holdLimit):
			return
		}
	}
}

func (s *saboteur) take(match func(*ambush) bool) (taken []*ambush) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = slices.DeleteFunc(s.waiting, func(a *ambush) bool {
		if match(a) {
			taken = append(taken, a)
			return true
		}
		return false
	})
	return taken
}

func (s *saboteur) onHeader(slot auction.Slot, serving, entry int) {
	if entry < 0 {
		entry = serving
	}
	s.spring(scenario.OnHeader, slot, cast{serving: s.devnet.relays[serving], entry: s.devnet.relays[entry]})
}

func (s *saboteur) onAck(slot auction.Slot, entry int) {
	s.spring(scenario.OnAck, slot, cast{entry: s.devnet.relays[entry]})
}

// awaitRepair reports whether every relay was soon ready with no copies left to restore.
func (d *Devnet) awaitRepair(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	return retry(ctx, func() error {
		return d.relays.together(func(r *Relay) error {
			status, err := r.admin.status(ctx)
			if err == nil && (!status.Ready || status.RepairPending > 0) {
				err = fmt.Errorf("relay %s is still recovering", r.Name)
			}
			return err
		})
	}) == nil
}
