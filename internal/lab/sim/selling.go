package sim

import (
	"fmt"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// Sold is that no slot goes unsold while the faults leave a quorum.
const Sold Property = "sold"

const (
	// Seeds from sellingFrom on count what users lose under the faults of the scenario `selling`.
	sellingFrom  = 2 * turmoilFrom
	sellingSlots = 20
	// proposerPatience is how long a proposer waits for one relay before it asks the next too.
	proposerPatience = 200 * ms
)

const (
	slotsOnSale    = "sales: slots"
	slotsUnsold    = "sales: slots unsold"
	headersAsked   = "sales: headers asked for on the majority side"
	headersRefused = "sales: headers refused"
)

var sellingScenario = sync.OnceValue(func() *scenario.Scenario {
	s, err := scenario.Load("selling")
	if err != nil {
		panic(err)
	}
	return s
})

func sellingShape(voters int) shape {
	plan := sellingScenario()
	s := shape{
		slotDuration: plan.Chain.SlotLength.Duration, linkPercent: 100, drift: usualDrift, farLoss: plan.Network.Loss,
		reorgRate: plan.Chain.ReorgRate, gloasFrom: 1,
	}
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: voters, followers: voters / 3})
	}
	return s
}

// runSelling holds honest auctions while faults impair as many regions as can be spared.
func (w *world) runSelling() {
	w.startAll()
	for worker := range (len(w.regions) - 1) / 2 {
		w.at(0, saboteur{w, worker == 0}.next)
	}
	for slot := auction.Slot(1); slot <= sellingSlots; slot++ {
		w.planSale(slot)
		w.runUntil(w.slotStart(slot))
	}
	w.runFor(w.slotDuration)
}

func (w *world) planSale(slot auction.Slot) {
	start := w.slotStart(slot)
	w.at(start-w.slotDuration*5/6, func() { w.open(slot) })
	if w.chance(w.reorgRate) {
		w.at(start-w.between(600*ms, 2*time.Second), func() { w.reorg(w.newKey(slot)) })
	}
	for at := start - 2*time.Second; at < start+400*ms; at += w.upTo(max((start-at)/3, 100*ms)) {
		w.at(at, func() {
			w.offer(w.newBid(w.chain.head[slot], uint64(w.now/ms), 1+w.random.IntN(honestBuilders-1)), pick(w.dice, w.relays...))
		})
	}
	for at := start - time.Second; at < start+500*ms; at += w.upTo(400 * ms) {
		w.at(at, func() {
			for _, r := range w.relays {
				w.askToBuy(r, slot, func(host.Answer) {})
			}
		})
	}
	w.at(start, func() { w.buy(slot) })
}

// askToBuy counts a request if its relay has had a quorum in reach since 400 ms before, and its parent has stood.
func (w *world) askToBuy(r *relay, slot auction.Slot, heard func(host.Answer)) {
	key, askedAt := w.chain.head[slot], w.now
	w.query(r, headers.Query{Key: key, Moment: &askedAt, ToSign: true}, func(a host.Answer) {
		since := askedAt - staleLimit
		inReach := func(v *relay) bool { return v.runningSince(since) && w.linkedSince(r, v, since) }
		if inReach(r) && w.isQuorum(inReach) && key == w.chain.head[slot] {
			w.count(headersAsked)
			if a.Refusal != nil {
				w.count(headersRefused)
				w.count(fmt.Sprint(headersRefused, ": ", a.Refusal))
				w.logf("%v REFUSED on the majority side: %v", r, a.Refusal)
			}
		}
		heard(a)
	})
}

// buy asks one relay after another until it has a header. It then broadcasts its block, and sends it to any one relay.
func (w *world) buy(slot auction.Slot) {
	var (
		signed  *block
		askNext func()
	)
	untried := shuffled(w.dice, w.relays)
	askNext = func() {
		if signed != nil || len(untried) == 0 {
			return
		}
		r := untried[0]
		untried = untried[1:]
		w.after(proposerPatience, askNext)
		if !r.up() {
			askNext()
		}
		w.askToBuy(r, slot, func(a host.Answer) {
			if a.Bid == nil || signed != nil {
				askNext()
				return
			}
			w.noteServed(r.process, a.Bid)
			signed = w.sign(w.ledger.find(a.Bid))
			w.reach(moment{kind: headerServed, relay: r, bid: signed.bid})
			w.after(w.between(2*ms, 50*ms), func() {
				w.gossip(signed, 0)
				w.deliver(signed, pick(w.dice, w.relays...), false)
			})
		})
	}
	askNext()
	w.at(w.slotStart(slot)+w.payloadDue(slot), func() {
		if w.count(slotsOnSale); signed == nil || !signed.broadcast {
			w.count(slotsUnsold)
			w.violate(Sold, "slot %d went unsold; its proposer had a header: %t", slot, signed != nil)
		}
	})
}
