package sim

import (
	"reflect"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	chaosTime    = 4 * time.Second
	longestFault = 3 * time.Second
)

// chaos is the state of the first act.
type chaos struct {
	// Each run turns on only some faults and plots. With all of them at once,
	// little would ever get far enough to go wrong.
	faults []fault
	plots  []plot
	// plotsLeft and nextPlot ration the plots.
	plotsLeft int
	nextPlot  time.Duration
	// hunted lists the bids that a plot means to strike again once they are acknowledged.
	hunted []*bid
	// ambushes each spring at the next moment of their kind.
	ambushes []plot

	// Random faults spare the last record of an event: see lastcopy.go. A run that rewinds may turn clocks back.
	sparesLastRecord, rewinds bool

	harms []*harm
	over  bool

	// struck marks the start of every harm, and changed its end too. The rest last while any relay is so troubled.
	struck, changed, degraded, skewed, delayed trouble
	furthestAhead                              time.Duration
}

// fault is a kind of harm, done to a group for a span.
type fault struct {
	name   string
	strike func(w *world, victims group, span time.Duration)
}

func toEach(harm func(*world, *relay, time.Duration)) func(*world, group, time.Duration) {
	return func(w *world, victims group, span time.Duration) {
		for _, r := range w.list(victims) {
			harm(w, r, span+w.upTo(span/10))
		}
	}
}

func stopping(how damage) fault {
	return fault{string(how), toEach(func(w *world, r *relay, span time.Duration) { w.stop(r, how, span) })}
}

func storming(name string, forecast func(*world) weather) fault {
	return fault{name, func(w *world, _ group, span time.Duration) { w.storm(forecast(w), span) }}
}

func allFaults() []fault {
	return []fault{
		stopping(crash), stopping(powerLoss), stopping(wipe), stopping(rollBack), stopping(snapshot),
		{"pause", toEach((*world).pause)},
		{"starvation", toEach((*world).starve)},
		{"slow disk", toEach((*world).slowDisk)},
		{"failing disk", toEach((*world).failDisk)},
		{"corrupt record", toEach((*world).corrupt)},
		{"lagging feed", toEach((*world).lagFeed)},
		{"stalled feed", toEach((*world).stallFeed)},
		{"broken event stream", toEach((*world).breakStream)},
		{"blocks denied", toEach((*world).denyBlocks)},
		{"partition", (*world).partition},
		{"partial partition", func(w *world, victims group, span time.Duration) {
			far := w.someRelays()
			w.cut(victims, far, span)
			w.cut(far, victims, span)
		}},
		{"one-way partition", (*world).cutOneWay},
		{"congested links", func(w *world, victims group, span time.Duration) {
			w.congest(pick(w.dice, victims, w.pickCore()), w.between(50*ms, 1500*ms), longestFault-span)
		}},
		{"clock step", func(w *world, victims group, span time.Duration) {
			by := pick(w.dice, 5*ms, 50*ms, 500*ms, 2*time.Second)
			by = pick(w.dice, by, -by)
			for _, r := range w.list(victims) {
				w.stepClock(r, by, 2*span)
			}
		}},
		storming("loss", func(w *world) weather { return weather{loss: pick(w.dice, 0.03, 0.2, 0.6)} }),
		storming("duplication", func(w *world) weather {
			return weather{duplication: 0.3, delay: 0.3, longestDelay: pick(w.dice, 10*ms, time.Second)}
		}),
		storming("reordering and delay", func(w *world) weather {
			return weather{delay: pick(w.dice, 0.1, 0.5, 1), longestDelay: pick(w.dice, 20*ms, 500*ms, longestFault)}
		}),
		storming("one kind of message lost or late", (*world).pickyWeather),
	}
}

// pickyWeather hits only some kinds of message, so that the protocol must do without them.
func (w *world) pickyWeather() weather {
	sky := pick(w.dice, weather{loss: 0.6}, weather{loss: 0.9}, weather{delay: 0.7, longestDelay: 2 * time.Second})
	for range 2 {
		sky.kinds = append(sky.kinds, reflect.TypeOf(pick[any](w.dice,
			&message.Receipt{}, &message.Receipt{}, &message.Valid{}, &message.Vote{}, &message.State{}, &message.Copy{},
			&message.Persisted{}, &message.Said{}, &message.Grant{}, &message.Claim{}, &message.ClaimVote{}, &message.Located{}, &message.Fetched{},
		)))
	}
	return sky
}

// someRelays picks a relay, a region, a minority of regions, a bare quorum, a scattering or everyone.
func (w *world) someRelays() group {
	one := pick(w.dice, w.relays...)
	share := pick(w.dice, 0.25, 0.5)
	return pick(w.dice,
		only(one), only(one), only(one),
		func(r *relay) bool { return r.Region == one.Region },
		w.minorityOfRegions(shuffled(w.dice, w.relays)),
		only(w.list(func(*relay) bool { return w.chance(share) })...),
		pick(w.dice, w.pickCore(), everyone),
	)
}

// minorityOfRegions returns as many whole regions as can be spared, taking those of the given relays first.
func (w *world) minorityOfRegions(first []*relay) group {
	chosen := map[roster.Region]bool{}
	for _, r := range first {
		if len(chosen) < (len(w.regions)-1)/2 {
			chosen[r.Region] = true
		}
	}
	return func(r *relay) bool { return chosen[r.Region] }
}

func (w *world) someSpan() time.Duration {
	return w.between(ms, pick(w.dice, 100*ms, 700*ms, 700*ms, longestFault))
}

func (w *world) strike(victims group) {
	if len(w.chaos.faults) > 0 {
		f := pick(w.dice, w.chaos.faults...)
		w.count("fault: " + f.name)
		f.strike(w, victims, w.someSpan())
	}
}

// runChaos holds auctions while faults strike, at random and at the worst moments.
func (w *world) runChaos() {
	c := &w.chaos
	c.sparesLastRecord, c.rewinds = true, w.chance(0.7)
	c.faults = shuffled(w.dice, allFaults())[:pick(w.dice, 1, 1, 2, 3, 5, 10)]
	c.plots, c.plotsLeft = shuffled(w.dice, allPlots())[:pick(w.dice, 0, 1, 1, 2)], 4
	for range pick(w.dice, 0, 1, 2, 4, 8) {
		w.at(w.between(-warmUp/2, chaosTime), func() { w.strike(w.someRelays()) })
	}
	last := w.slotOnSale(chaosTime - w.slotDuration/2)
	for slot := auction.Slot(1); slot <= last; slot++ {
		w.planSlot(slot)
	}
	if w.chainGoesOn {
		w.at(w.slotStart(last+1)-staleLimit, func() { w.open(last + 1) })
	}
	end := w.slotStart(last) + 1200*ms
	for at := time.Duration(0); at < end; at += w.upTo(40 * ms) {
		w.at(at, func() { w.probe(pick(w.dice, w.relays...)) })
	}
	for range readBacks {
		w.at(w.upTo(end), w.readBackAtRandom)
	}
	w.runUntil(end)
	c.over = true
}

func (w *world) planSlot(slot auction.Slot) {
	opensAt := w.planChain(slot)
	askAt := w.slotStart(slot) + pick(w.dice, 0, w.between(-w.slotDuration/4, w.slotDuration/8))
	w.planBids(slot, opensAt, askAt)
	w.at(askAt, func() { w.propose(slot) })
}
