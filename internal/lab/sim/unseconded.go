package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// BestSold says that bids which cannot be sold keep out none that can.
const BestSold Property = "best-sold"

const (
	// Seeds from dissentFrom up to twice that have simulators that disagree for good.
	dissentFrom = 10_000_000_000
	// dissentLimit is how long before the proposer asks a sound bid must come, as among hostile senders.
	dissentLimit = 1200 * ms
	// firstDissenter is the first of the listed builders whose stake only one region passes.
	firstDissenter = 100
)

// dissent is an auction in which some builders raise stake that only their own region's simulator passes, and others bid less.
type dissent struct {
	// builders take turns, one each beat. With descending their values fall.
	builders   int
	beat       time.Duration
	descending bool
	entry      *relay
	// The sound bids come at rivalsAt, each rivalsBeat.
	rivalsAt   *relay
	rivalsBeat time.Duration
	// These say which of the two are replaceable, and whether the sound ones take stake.
	replaces, rivalsReplace, rivalsStake bool
}

func dissentShape(d dice) shape {
	s := shape{slotDuration: 6 * time.Second, linkPercent: pick(d, 10, 50, 100), gloasFrom: 1, simulation: pick(d, 20*ms, 100*ms)}
	for _, site := range d.random.Perm(len(kestrelRoundTrips))[:pick(d, 3, 5)] {
		s.regions = append(s.regions, region{site: site, voters: pick(d, 1, 3), followers: pick(d, 0, 1)})
	}
	return s
}

func (w *world) runDissent() {
	w.startAll()
	w.runUntil(0)
	entry := pick(w.dice, w.relays...)
	w.playDissent(dissent{
		builders: pick(w.dice, 1, 2, 3, 40), beat: pick(w.dice, 20*ms, 60*ms, 200*ms), descending: w.chance(0.2), entry: entry,
		rivalsAt: pick(w.dice, entry, pick(w.dice, w.relays...)), rivalsBeat: pick(w.dice, 90*ms, 500*ms),
		replaces: w.chance(0.4), rivalsReplace: w.chance(0.4), rivalsStake: w.chance(0.7),
	})
}

func (w *world) playDissent(d dissent) {
	key := w.open(1)
	w.runFor(settleTime)
	end := w.now + 4*time.Second
	for at, turn := w.now, 0; at < end; at, turn = at+d.beat, turn+1 {
		w.at(at, func() {
			wei := 2000 + turn
			if d.descending {
				wei = 2000 - turn
			}
			b := w.newBid(key, uint64(wei), firstDissenter+turn%d.builders)
			if b.staked, b.foolsOnly = true, roster.Regions(0).With(d.entry.Region); d.replaces {
				w.sequence(b)
			}
			w.offer(b, d.entry)
		})
	}
	var sound []*bid
	for at := w.now + 300*ms; at < end-dissentLimit; at += d.rivalsBeat {
		w.at(at, func() {
			b := w.newBid(key, uint64(1+len(sound)), 1+len(sound)%2)
			if b.staked, sound = d.rivalsStake, append(sound, b); d.rivalsReplace {
				w.sequence(b)
			}
			w.offer(b, d.rivalsAt)
		})
	}
	w.runUntil(end)
	best := sound[len(sound)-1]
	for _, r := range w.relays {
		w.query(r, headers.Query{Key: key, ToSign: true}, func(a host.Answer) {
			if w.count("checked: the best bid that can be sold"); w.ledger.find(a.Bid) != best {
				w.violate(BestSold, "%v gave %v and not %v, under %+v", r, w.outcome(a), best, d)
			}
		})
	}
	w.runFor(4 * time.Second)
	if d.rivalsReplace { // a busy simulator leaves a bid that its builder has followed
		sound = sound[len(sound)-2:]
	}
	turnedAway := func(b *bid) bool {
		return b.refusal != nil && (b.refusal.Code == auction.Unavailable || b.refusal.Code == auction.Overloaded)
	}
	if at := slices.IndexFunc(sound, turnedAway); at >= 0 {
		w.violate(BestSold, "%v was refused with %v, under %+v", sound[at], sound[at].refusal, d)
	}
}
