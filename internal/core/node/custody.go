package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// revealMargin is how much longer than its link a receipt may take to reach
	// the last relay: jitter, a hop or two inside the region, and one repair by a poll.
	revealMargin = 15 * time.Millisecond
	// maxReach keeps one distant region from holding back the reveal for the rest.
	maxReach = 150 * time.Millisecond
	// holderSlack is how long a holder may take before another is asked as well.
	holderSlack = 50 * time.Millisecond
	dutyLimit   = 3 * time.Second
)

// duty is a payload that this relay has been asked to hold. A lead also finds the
// region's other holders and issues the receipt; they only report to their lead.
type duty struct {
	bid   *auction.Bid
	order *message.Copy
	// lead is this relay's own id if it leads.
	lead roster.RelayID
	// asked lists the holders that have been asked, and holding those that have synced.
	asked, holding   []roster.RelayID
	started, widenAt time.Duration
}

// onCopy plays one of three parts, by the order's leads: with none this relay
// holds the payload, as one of them it leads, and for the others it is the carrier.
func (n *Node) onCopy(from route, order *message.Copy, cargo Cargo) {
	l, r := n.learn(cargo.Bid)
	if l != nil && r.launched && !r.stored && n.roster.RegionOf(order.Entry) == n.self.Region && slices.Contains(order.Leads, n.self.ID) {
		// The lead in a bid's own region is its gate.
		l.gate.Launched(admission.Passage{
			ID: cargo.Bid.ID, NewBytes: cargo.NewBytes, Transfer: n.transferTime(cargo.NewBytes),
			Due: r.launchedAt + n.peers.MajorityRoundTrip(n.now),
		})
	}
	if len(order.Leads) == 0 {
		n.duties = append(n.duties, &duty{bid: cargo.Bid, order: order, lead: from.peer, started: n.now})
		n.emit(Keep{Bid: cargo.Bid})
		return
	}
	// Shipments leave in order, and the farthest has the least time to spare.
	for _, lead := range slices.Backward(order.Leads) {
		if lead == n.self.ID {
			n.lead(order, cargo.Bid)
		} else {
			onward := &message.Copy{Entry: order.Entry, Leads: []roster.RelayID{lead}, Bytes: order.Bytes}
			n.ship(direct(lead), cargo.Bid.Ref(), onward, Normal)
		}
	}
}

func (n *Node) lead(order *message.Copy, bid *auction.Bid) {
	leading := func(d *duty) bool { return d.lead == n.self.ID && d.bid.ID == bid.ID && d.order.Entry == order.Entry }
	if slices.ContainsFunc(n.duties, leading) {
		return
	}
	d := &duty{bid: bid, order: order, lead: n.self.ID, started: n.now}
	n.duties = append(n.duties, d)
	n.recruit(d, n.roster.Copies(n.self.Region))
}

// recruit asks more of the region's voters to hold a payload, this one first.
func (n *Node) recruit(d *duty, more int) {
	d.widenAt = n.after(holderSlack + n.transferTime(d.order.Bytes))
	lane := peers.Lane{Slot: d.bid.Key.Slot, Entry: n.roster.RegionOf(d.order.Entry)}
	lineup := n.peers.Lineup(n.self.Region, lane, message.Holds, n.now)
	if at := slices.Index(lineup, n.self.ID); at > 0 {
		lineup[0], lineup[at] = lineup[at], lineup[0]
	}
	for _, holder := range lineup {
		if more == 0 || slices.Contains(d.asked, holder) {
			continue
		}
		more--
		d.asked = append(d.asked, holder)
		if holder == n.self.ID {
			n.emit(Keep{Bid: d.bid})
		} else {
			n.ship(direct(holder), d.bid.Ref(), &message.Copy{Entry: d.order.Entry, Bytes: d.order.Bytes}, Normal)
		}
	}
}

// Kept reports how a Keep went.
func (n *Node) Kept(now Time, id auction.Hash, synced bool) []Effect {
	n.begin(now)
	held := &message.Held{ID: id, Synced: synced}
	n.duties = slices.DeleteFunc(n.duties, func(d *duty) bool {
		if d.bid.ID != id || d.lead == n.self.ID {
			return false
		}
		n.send(direct(d.lead), held)
		return true
	})
	n.onHeld(n.self.ID, held)
	return n.finish()
}

// Holders returns the voters that seem able to hold payloads, region by region, nearest first.
func (n *Node) Holders(now Time) (holders [][]roster.RelayID) {
	for _, region := range n.peers.Nearest(now.Mono) {
		if able := n.peers.Lineup(region, peers.Lane{}, message.Holds, now.Mono); len(able) > 0 {
			holders = append(holders, able)
		}
	}
	return holders
}

// SetWritable says whether the disk has room for payloads, so that peers pick other holders if not.
func (n *Node) SetWritable(writable bool) { n.writable = writable }

func (n *Node) onHeld(holder roster.RelayID, held *message.Held) {
	n.duties = slices.DeleteFunc(n.duties, func(d *duty) bool {
		if d.bid.ID != held.ID || !slices.Contains(d.asked, holder) || slices.Contains(d.holding, holder) {
			return false
		}
		if !held.Synced {
			n.recruit(d, 1)
			return false
		}
		d.holding = append(d.holding, holder)
		if len(d.holding) < n.roster.Copies(n.self.Region) {
			// A holder is slow only beside the others. If all are, more copies make it worse.
			if took := n.now - d.started; n.now+took > d.widenAt {
				d.widenAt = n.after(took)
			}
			return false
		}
		n.issueReceipt(d)
		return true
	})
}

func (n *Node) issueReceipt(d *duty) {
	receipt := &message.Receipt{Slot: d.bid.Key.Slot, ID: d.bid.ID, Receipt: register.Receipt{
		Region:     n.self.Region,
		Holders:    d.holding,
		Everywhere: n.networkTime + min(n.peers.Reach(n.now), maxReach) + revealMargin,
	}}
	n.broadcast(n.roster.AllVoters(), receipt)
	if entry, known := n.roster.Member(d.order.Entry); known && !entry.Voter {
		n.send(direct(entry.ID), receipt)
	}
}

func (n *Node) tickDuties() {
	n.duties = slices.DeleteFunc(n.duties, func(d *duty) bool {
		l := n.findLot(d.bid.Key)
		// Those not yet asked are a minority, so they are no use until one of the others has synced.
		if d.lead == n.self.ID && n.due(d.widenAt) && len(d.holding) > 0 && (l == nil || !l.outbids(&d.bid.Rank)) {
			more := n.roster.Copies(n.self.Region) - len(d.holding)
			if l != nil && n.overtaken(l, d.bid) {
				more = 1 // enough to get round one slow disk
			}
			n.recruit(d, more)
		}
		return n.due(d.started + dutyLimit)
	})
}
