package sim

import (
	"reflect"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A race is one auction in which bids rise fast and every relay is asked again and again. Other
// runs compare winners once a slot.

const (
	// One seed in raceEvery is a race.
	raceEvery = 20
	raceSlot  = 2
	// raceTime is how long the bids rise for, up to the slot's start.
	raceTime = 500 * ms
)

// A hurdle is set up at the start of a run, and is no excuse for two winners in its race.
type hurdle struct {
	name string
	set  func(w *world, start time.Duration)
}

func allHurdles() []hurdle {
	during := func(f fault) hurdle {
		return hurdle{f.name, func(w *world, start time.Duration) {
			w.at(start+w.between(-raceTime, raceTime), func() { f.strike(w, w.someRelays(), w.upTo(raceTime)) })
		}}
	}
	return []hurdle{
		{"old cut", (*world).cutButForABridge},
		{"news of bids lost", (*world).loseNews},
		{"paused twice", (*world).pauseTwice},
		during(stopping(crash)),
		during(fault{"pause", toEach((*world).pause)}),
		during(fault{"starvation", toEach((*world).starve)}),
		during(fault{"slow disk", toEach((*world).slowDisk)}),
	}
}

// failLinks has links fail some times while the bids rise, on top of the hurdles.
func (w *world) failLinks(start time.Duration) {
	for range pick(w.dice, 0, 1, 3) {
		strike := pick(w.dice, (*world).partition, (*world).cutOneWay,
			func(w *world, victims group, span time.Duration) { w.congest(victims, w.between(20*ms, 200*ms), span) },
			func(w *world, _ group, span time.Duration) { w.storm(weather{loss: pick(w.dice, 0.2, 0.4, 0.6)}, span) })
		w.at(start+w.upTo(raceTime), func() {
			w.count("hurdle: links fail")
			strike(w, w.someRelays(), w.upTo(raceTime))
		})
	}
}

// cutButForABridge leaves some regions with only detours to some relays.
func (w *world) cutButForABridge(start time.Duration) {
	cutOff, others, bridge := w.minorityOfRegions(shuffled(w.dice, w.relays)), pick(w.dice, everyone, w.someRelays()), pick(w.dice, w.relays...)
	near := func(r *relay) bool { return cutOff(r) && r != bridge }
	far := func(r *relay) bool { return others(r) && !cutOff(r) && r != bridge }
	w.cut(near, far, 2*start)
	w.cut(far, near, 2*start)
}

// loseNews leaves gossip to carry most bids.
func (w *world) loseNews(start time.Duration) {
	w.storm(weather{loss: pick(w.dice, 0.3, 0.7), kinds: []reflect.Type{reflect.TypeFor[*message.Valid]()}}, 2*start)
}

// pauseTwice has some relays forget their peers' clocks, sleep through the first new readings, and wake in the race.
func (w *world) pauseTwice(start time.Duration) {
	wake, nap := start+w.upTo(raceTime), w.between(100*ms, 450*ms)
	for _, r := range w.list(w.someRelays()) {
		if first := wake - nap - w.upTo(20*ms) - w.now; w.chance(0.5) {
			w.pause(r, first)
		} else {
			w.stop(r, crash, first)
		}
		w.at(wake-nap, func() { w.pause(r, nap) })
	}
}

func (w *world) runRace() {
	w.startAll()
	w.runUntil(-warmUp / 2)
	end := w.slotStart(raceSlot)
	start := end - raceTime
	for _, h := range shuffled(w.dice, allHurdles())[:pick(w.dice, 1, 2, 2, 3)] {
		w.count("hurdle: " + h.name)
		h.set(w, start)
	}
	w.runUntil(w.slotStart(raceSlot - 1))
	key := w.open(raceSlot)
	for range pick(w.dice, 5, 15, 40) {
		w.at(start+w.upTo(raceTime), func() { w.bidAtRandom(raceSlot) })
	}
	for range 20 {
		w.at(start+100*ms+w.upTo(raceTime+100*ms), func() { w.poll(everyone, key, func(*relay, host.Answer) {}) })
	}
	w.failLinks(start)
	w.runUntil(end + staleLimit)
}
