package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var leaseSeeds = flag.Uint64("lease-seeds", 50, "how many seeds TestNoLeafSignsTwice runs")

func requireKept(t *testing.T, w *world, seed uint64) {
	t.Helper()
	for _, v := range w.violations {
		require.Fail(t, "a promise was broken", "seed %d: %v", seed, v)
	}
}

func TestNoLeafSignsTwice(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *leaseSeeds {
		w := &world{dice: newDice(seed), counts: counts}
		w.play(w.runLeases)
		requireKept(t, w, seed)
	}
	t.Log(counts)
	assert.Greater(t, counts["checked: leaves spent"], 100*int(*leaseSeeds))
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
	spent := 0
	for seed := range *leaseSeeds / 5 {
		dice := newDice(seed)
		w := newWorld(changeShape(dice), dice, Trace{})
		w.leaseBeside()
		w.play(func() { w.runChange(seed%5 == 0) })
		requireKept(t, w, seed)
		spent += w.counts["checked: leaves spent"]
	}
	t.Log(spent, "leaves were spent")
	assert.Positive(t, spent)
}
