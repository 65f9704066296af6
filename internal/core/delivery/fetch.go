package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// fetchSlack is how much longer than its round trip a holder may take before the next is asked as well.
const fetchSlack = 70 * time.Millisecond

// fetch brings a payload into this relay's memory.
type fetch struct {
	holders  hedge.Policy[host.Route]
	readBack bool
	// asked counts the tries in each region.
	asked map[roster.Region]int
	// bid is set once its payload has come.
	bid *auction.Bid
}

// fetchPayload asks the next holder of a wanted bid, if that is due. Only the first try rests
// on gossip, which may name holders that were cut off too lately for anyone to have noticed.
func (d *Deliverer) fetchPayload(f *fetch, s *search, wants func(*auction.Bid) bool) (holder host.Route, asked bool) {
	first := f.holders.Tries() == 0
	copies := slices.DeleteFunc(slices.Clone(s.copies), func(r replica) bool { return !wants(r.bid) })
	if first {
		copies = append(copies, s.hints...)
	}
	for _, r := range copies {
		f.holders.Add(r.holder)
	}
	// What is wanted may have changed since a holder was added.
	for _, r := range s.copies {
		if at := func(other replica) bool { return other.holder == r.holder }; !slices.ContainsFunc(copies, at) && !slices.ContainsFunc(s.hints, at) {
			f.holders.Drop(r.holder)
		}
	}
	cost := func(holder host.Route) time.Duration { return d.cost(f, s, holder) }
	if holder, asked = f.holders.NextBy(d.Now, cost, d.patience); asked {
		if first {
			f.asked = map[roster.Region]int{}
		}
		f.asked[d.Roster.RegionOf(holder.Peer)]++
		// A holder may have several bids for the block, and any one copy may be damaged.
		elsewhere := func(r replica) bool { return r.holder != holder }
		held := slices.DeleteFunc(copies, elsewhere)
		if len(held) == 0 {
			held = slices.DeleteFunc(slices.Clone(s.hints), elsewhere)
		}
		d.Send(holder, &message.Fetch{Ref: held[d.Random.IntN(len(held))].bid.Ref(), ReadBack: f.readBack})
	}
	for _, r := range s.hints {
		if first && r.holder != holder {
			f.holders.Drop(r.holder)
		}
	}
	if at, waiting := f.holders.LateAt(); waiting {
		d.WakeAt(at)
	}
	return holder, asked
}

// cost ranks a holder by its distance, and by the signs that it has failed since it confirmed its copy. A second
// has room for only three distant tries, and holders fail together, so each silence counts against its whole region.
func (d *Deliverer) cost(f *fetch, s *search, holder host.Route) time.Duration {
	cost := d.patience(holder) * time.Duration(1+f.asked[d.Roster.RegionOf(holder.Peer)])
	if holder.Hop != holder.Peer {
		cost += d.RoundTripTo(holder.Hop)
	}
	if at, confirmed := s.confirmedAt[holder]; confirmed {
		cost += max(d.Now-at-locateRetry, 0) // a sound holder confirms in every round
	}
	return cost
}

func (d *Deliverer) patience(holder host.Route) time.Duration {
	if holder.Peer == d.Self.ID {
		return fetchSlack - 1 // before its neighbours
	}
	return d.RoundTripTo(holder.Peer) + fetchSlack + d.queued()
}

// queued is how long a payload may wait for cores. It has one hop to make, and goes ahead of bids.
func (d *Deliverer) queued() time.Duration { return d.Peers.CoresBacklog() / 4 }

// fetchAgain is for a block whose payload has not stayed in memory while it waited.
func (d *Deliverer) fetchAgain(root auction.Hash) {
	for _, b := range d.blocks {
		if b.Root == root && !b.publication.done {
			b.fetch = fetch{}
			d.WakeAt(d.Now)
		}
	}
}

func (d *Deliverer) onFetched(bid *auction.Bid) {
	for _, b := range d.blocks {
		if b.fetch.bid == nil && b.canUse(bid) {
			b.fetch.bid = bid
			d.Emit(Pin{Bid: bid, Block: b.Bytes})
		}
	}
	for _, r := range d.readBacks {
		if r.isChosen(bid) {
			r.fetch.bid = bid
		}
	}
}
