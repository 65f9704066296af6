package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Seeds from standbysFrom up to pledgingFrom have bids on standby, and so do those as far beyond each other range's start.
const standbysFrom = pledgingFrom / 2

// standbysOf chooses among a bid's relays as the Go client does. Its builder has sent them no bid for some time.
func (w *world) standbysOf(b *bid, entries []*relay, idle time.Duration) (standbys []*relay) {
	ways := make([]stream.Way, len(entries))
	for i, r := range entries {
		if r.up() {
			ways[i] = stream.Way{Lead: r.process.lead, Idle: idle}
		}
		if b.origin != nil && b.origin.Region != r.Region {
			ways[i].RoundTrip = 2 * w.oneWay(b.origin.Region, r.Region)
		}
	}
	for i, standsBy := range stream.Standbys(ways) {
		if standsBy {
			standbys = append(standbys, entries[i])
		}
	}
	return standbys
}

// planStandbys has a builder send each bid to three relays. Now and then one gets it late, spoilt or not at all.
func (w *world) planStandbys(slot auction.Slot, from, to time.Duration) {
	entries := []*relay{pick(w.dice, w.relays...), pick(w.dice, w.relays...), pick(w.dice, w.relays...)}
	for at := from; at < to; at += w.upTo(400 * ms) {
		w.at(at, func() {
			b := w.newBid(w.chain.head[slot], w.price(slot), 1)
			b.standbys = w.standbysOf(b, entries, time.Second)
			for _, r := range entries {
				switch w.random.IntN(10) {
				case 0:
				case 1:
					w.after(w.upTo(200*ms), func() { w.offer(b, r) })
				case 2:
					spoilt := w.spoil(b)
					spoilt.standbys = b.standbys
					w.offer(spoilt, r)
				default:
					w.offer(b, r)
				}
			}
		})
	}
}
