package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBidsAreSavedThoughEverySyncTakesTwoSeconds(t *testing.T) {
	t.Parallel()
	s := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: 3, followers: 1})
	}
	for _, simulation := range []time.Duration{0, 100 * ms} {
		w := newWorld(s, newDice(0), Trace{})
		w.simulation = simulation
		w.startAll()
		w.runUntil(0)
		key := w.open(1)
		w.runFor(200 * ms)
		for _, r := range w.relays {
			w.slowDisk(r, 20*time.Second)
			r.disk.syncTime, r.disk.busyUntil = 2*time.Second, w.now+1500*ms
		}
		b := w.newBid(key, 1, 1)
		w.offer(b, w.relays[0])
		w.runFor(9 * time.Second)
		require.True(t, b.acked(), "with a simulation of %v it was answered %v", simulation, b.refusal)
		require.Empty(t, w.violations)
	}
}
