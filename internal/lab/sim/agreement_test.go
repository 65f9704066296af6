//go:build experiment

package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// TestAgreement measures 1,200 rounds in bursts, on 40 relays that are late in various ways.
func TestAgreement(*testing.T) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, c := range []struct {
		name             string
		voters           int
		loss             float64
		delay, stallEach time.Duration
	}{
		{"healthy: 10% of messages up to 3 ms late", 7, 0.005, 3 * ms, 0},
		{"3% loss", 7, 0.03, 3 * ms, 0},
		{"3% loss, one voter a region", 1, 0.03, 3 * ms, 0},
		{"healthy, one voter a region", 1, 0.005, 3 * ms, 0},
		{"overloaded: 10% up to 20 ms late", 7, 0.005, 20 * ms, 0},
		{"each relay stalls up to 20 ms, twice a second", 7, 0.005, 3 * ms, 500 * ms},
	} {
		all.Go(func() {
			s := shape{slotDuration: 2 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: c.loss}
			for site := range kestrelRoundTrips {
				s.regions = append(s.regions, region{site: site, voters: c.voters, followers: 1})
			}
			w := newWorld(s, newDice(1), Trace{})
			m := &meter{world: w, slots: 40, reached: map[*bid]int{}, sent: make([]int, len(w.relays))}
			w.ledger.onLeading = m.noteLeading
			w.net.weather = weather{delay: 0.1, longestDelay: c.delay}
			w.startAll()
			var waits []time.Duration
			rounds, split := 0, 0
			for slot := auction.Slot(1); slot <= 40; slot++ {
				for _, r := range w.relays {
					if c.stallEach > 0 {
						w.at(w.slotStart(slot)-w.upTo(c.stallEach), func() { w.pause(r, w.upTo(20*ms)) })
					}
				}
				for range 30 {
					w.at(w.slotStart(slot)-w.upTo(300*ms), func() {
						asOf, winners := w.now, map[*bid]bool{}
						for _, r := range w.relays {
							w.after(w.between(ms/5, ms), func() {
								asked, paused := w.now, r.paused.active()
								w.askHeader(r, w.chain.head[slot], &asOf, func(a host.Answer) {
									if winners[w.ledger.find(a.Bid)] = true; !paused {
										waits = append(waits, w.now-asked)
									}
								})
							})
						}
						w.after(200*ms, func() { rounds, split = rounds+1, split+min(len(winners)-1, 1) })
					})
				}
				m.runSlot(slot)
			}
			slices.Sort(waits)
			none, _ := slices.BinarySearch(waits, 1)
			f := m.figures()
			fmt.Printf("%-48s agreed %6.2f%%  waited %4.1f%%, p99 %2d ms  everywhere %d / %d ms\n", c.name, 100-100*float64(split)/float64(rounds),
				100-100*float64(none)/float64(len(waits)), waits[len(waits)*99/100]/ms, f.Median/ms, f.P99/ms)
		})
	}
}
