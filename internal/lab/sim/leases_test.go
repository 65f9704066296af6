package sim

import (
	"flag"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

var leaseSeeds = flag.Uint64("lease-seeds", 50, "how many seeds TestNoLeafSignsTwice runs")

// sweepLeases plays seeds on every core until one breaks a promise, and counts the leaves that were spent.
func sweepLeases(t *testing.T, seeds uint64, play func(seed uint64) *world) int {
	t.Helper()
	var next atomic.Uint64
	var spent atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1) - 1; seed < seeds && !t.Failed(); seed = next.Add(1) - 1 {
				w := play(seed)
				spent.Add(int64(w.counts["checked: leaves spent"]))
				for _, v := range w.violations {
					t.Errorf("seed %d: %v", seed, v)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds spent %d leaves", seeds, spent.Load())
	return int(spent.Load())
}

func TestNoLeafSignsTwice(t *testing.T) {
	t.Parallel()
	spent := sweepLeases(t, *leaseSeeds, func(seed uint64) *world {
		w := &world{dice: newDice(seed), counts: map[string]int{}}
		w.play(w.runLeases)
		return w
	})
	assert.Greater(t, spent, 100*int(*leaseSeeds))
}

// leaseBeside runs leases in each of a world's processes, on its real rosters, clocks and links.
func (w *world) leaseBeside() {
	s, running, machines := w.newSigners(newDice(w.random.Uint64())), map[*process]*signer{}, map[*signer]*relay{}
	s.greedy, s.life.Leaves = true, 1<<32
	s.route = func(_ *signer, to roster.RelayID) []*signer {
		if found := running[w.relays[to].process]; found != nil {
			return []*signer{found}
		}
		return nil
	}
	s.delay = func(from, to *signer) (time.Duration, bool) {
		return w.latency(machines[from], machines[to]), w.linkedSince(machines[from], machines[to], w.now)
	}
	var tick func()
	tick = func() {
		for _, r := range w.list((*relay).up) {
			p := r.process
			if running[p] == nil {
				running[p] = &signer{Keeper: s.newKeeper(r.ID, p.node.LeaseTerm), run: p.run, reading: func() leases.Reading {
					return leases.Reading{Mono: r.clocks().Mono, Clock: r.clocks().Wall, Chain: w.slotOnSale(w.now)}
				}}
				machines[running[p]] = r
			}
			if !p.paused.active() {
				s.tend(running[p])
			}
		}
		if w.now < w.slotStart(2*changeSlots) {
			w.after(leaseTick, tick)
		}
	}
	w.at(0, tick)
}

// The rosters change by the real protocol here, amid wipes, restores and rival files.
func TestLeasesFollowRealRosterChanges(t *testing.T) {
	t.Parallel()
	spent := sweepLeases(t, *leaseSeeds/5, func(seed uint64) *world {
		dice := newDice(seed)
		w := newWorld(changeShape(dice), dice, Trace{})
		w.leaseBeside()
		w.play(func() { w.runChange(seed%5 == 0) })
		return w
	})
	assert.Positive(t, spent)
}

// The fewer regions are up, the fewer leaves can be leased, and the more often voters ask for the same one.
func TestEveryVoterOfALargeRosterHasLeavesWhileRegionsAreDown(t *testing.T) {
	t.Parallel()
	sweepLeases(t, *leaseSeeds/5, func(seed uint64) *world {
		w := &world{dice: newDice(seed), counts: map[string]int{}}
		w.slotDuration = 4 * time.Second
		s, regions := w.newLeaseWorld(), pick[roster.Region](w.dice, 3, 5, 5, 7, roster.MaxRegions)
		s.life.Leaves = 1 << 32
		for _, m := range s.machines {
			m.process = nil
		}
		members := rostertest.Voters(slices.Repeat([]int{roster.MaxVotersPerRegion}, int(regions))...)
		s.machines, s.reigns[0].Members = nil, members
		for _, region := range w.random.Perm(int(regions))[:members.Majority()] {
			for _, id := range members.Voters(roster.Region(region)) {
				s.machines = append(s.machines, &leaseMachine{Member: roster.Member{ID: id}, knows: 1})
				s.start(s.machines[len(s.machines)-1])
			}
		}
		const slot = 3
		w.runUntil(w.slotStart(slot) - time.Second)
		for _, m := range shuffled(w.dice, s.machines)[:14] {
			s.expect(s.sign(m.process, slot, false), m, slot, "a bid")
			w.runFor(100 * ms)
		}
		for _, m := range s.machines {
			s.expect(s.signFromReserve(m.process, slot, 1), m, slot, "an envelope")
		}
		return w
	})
}
