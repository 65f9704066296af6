package locate

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// FetchSlack is how much longer than its round trip a holder may take before the next is asked as well.
const FetchSlack = 70 * time.Millisecond

// Fetch brings a payload into this relay's memory.
type Fetch struct {
	Holders  hedge.Policy[host.Route]
	ReadBack bool
	// asked counts the tries in each region.
	asked map[roster.Region]int
	// refs are the payloads that have been asked for. sender has said that one will have come by sentBy.
	refs   []auction.Ref
	sender roster.RelayID
	sentBy time.Duration
	// Bid is set once its payload has come.
	Bid *auction.Bid
}

// Expect puts off the next try while a holder sends a large payload. Each further one would send it all over the same link.
func (f *Fetch) Expect(holder roster.RelayID, m *message.Sending, now time.Duration) {
	if by := now + m.Takes + m.Takes/4 + FetchSlack; m.Takes > 0 && by > f.sentBy && slices.Contains(f.refs, m.Ref) {
		f.sender, f.sentBy = holder, by
	}
}

// Leaving tells a fetch's asker how long its payload will take, if that is longer than it would wait. Payloads leave one after another.
func (d *Locator) Leaving(to host.Route, ref auction.Ref, takes time.Duration) {
	d.sendingUntil = max(d.sendingUntil, d.Now) + takes
	if takes = d.sendingUntil - d.Now; takes > FetchSlack && d.Level >= level.Facts {
		d.Send(to, &message.Sending{Ref: ref, Takes: takes})
	}
}

// FetchPayload asks the next holder of a wanted bid, if that is due. Only the first try rests
// on gossip, which may name holders that were cut off too lately for anyone to have noticed.
func (d *Locator) FetchPayload(f *Fetch, s *Search, wants func(*auction.Bid) bool) (holder host.Route, asked bool) {
	if f.sentBy != 0 && !d.Due(f.sentBy) && d.Peers.Able(f.sender, message.Answers, d.Now) {
		d.WakeAt(d.Now + FetchSlack)
		return holder, false
	}
	first := f.Holders.Tries() == 0
	copies := slices.DeleteFunc(slices.Clone(s.Copies), func(r Replica) bool { return !wants(r.Bid) })
	if first {
		copies = append(copies, s.Hints...)
	}
	for _, r := range copies {
		f.Holders.Add(r.Holder)
	}
	// What is wanted may have changed since a holder was added.
	for _, r := range s.Copies {
		if at := func(other Replica) bool { return other.Holder == r.Holder }; !slices.ContainsFunc(copies, at) && !slices.ContainsFunc(s.Hints, at) {
			f.Holders.Drop(r.Holder)
		}
	}
	cost := func(holder host.Route) time.Duration { return d.cost(f, s, holder) }
	if holder, asked = f.Holders.NextBy(d.Now, cost, d.Patience); asked {
		if first {
			f.asked = map[roster.Region]int{}
		}
		f.asked[d.Roster.RegionOf(holder.Peer)]++
		// A holder may have several bids for the block, and any one copy may be damaged.
		elsewhere := func(r Replica) bool { return r.Holder != holder }
		held := slices.DeleteFunc(copies, elsewhere)
		if len(held) == 0 {
			held = slices.DeleteFunc(slices.Clone(s.Hints), elsewhere)
		}
		ref := held[d.Random.IntN(len(held))].Bid.Ref()
		f.refs = append(f.refs, ref)
		d.Send(holder, &message.Fetch{Ref: ref, ReadBack: f.ReadBack})
	}
	for _, r := range s.Hints {
		if first && r.Holder != holder {
			f.Holders.Drop(r.Holder)
		}
	}
	if at, waiting := f.Holders.LateAt(); waiting {
		d.WakeAt(at)
	}
	return holder, asked
}

// cost ranks a holder by its distance, and by the signs that it has failed since it confirmed its copy. A second
// has room for only three distant tries, and holders fail together, so each silence counts against its whole region.
func (d *Locator) cost(f *Fetch, s *Search, holder host.Route) time.Duration {
	cost := d.Patience(holder) * time.Duration(1+f.asked[d.Roster.RegionOf(holder.Peer)])
	if holder.Hop != holder.Peer {
		cost += d.RoundTripTo(holder.Hop)
	}
	if at, confirmed := s.confirmedAt[holder]; confirmed {
		cost += max(d.Now-at-Retry, 0) // a sound holder confirms in every round
	}
	return cost
}

func (d *Locator) Patience(holder host.Route) time.Duration {
	if holder.Peer == d.Self.ID {
		return FetchSlack - 1 // before its neighbours
	}
	return d.RoundTripTo(holder.Peer) + FetchSlack + d.Queued()
}

// Queued is how long a payload may wait for cores. It has one hop to make, and goes ahead of bids.
func (d *Locator) Queued() time.Duration { return d.Peers.CoresBacklog() / 4 }
