package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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
func (n *Node) onCopy(from host.Route, order *message.Copy, cargo Cargo) {
	l, r := n.learn(cargo.Bid)
	if l != nil && r.launched && !r.stored && n.Roster.RegionOf(order.Entry) == n.Self.Region && slices.Contains(order.Leads, n.Self.ID) {
		// The lead in a bid's own region is its gate.
		l.gate.Launched(admission.Passage{
			ID: cargo.Bid.ID, NewBytes: cargo.NewBytes, Transfer: n.transferTime(cargo.NewBytes),
			Due: r.launchedAt + n.Peers.MajorityRoundTrip(n.Now),
		})
	}
	if len(order.Leads) == 0 {
		n.duties = append(n.duties, &duty{bid: cargo.Bid, order: order, lead: from.Peer, started: n.Now})
		n.Emit(Keep{Bid: cargo.Bid})
		return
	}
	// Shipments leave in order, and the farthest has the least time to spare.
	for _, lead := range slices.Backward(order.Leads) {
		if lead == n.Self.ID {
			n.lead(order, cargo.Bid)
		} else {
			onward := &message.Copy{Entry: order.Entry, Leads: []roster.RelayID{lead}, Bytes: order.Bytes}
			n.SendPayload(host.Direct(lead), cargo.Bid.Ref(), onward, host.Normal)
		}
	}
}

func (n *Node) lead(order *message.Copy, bid *auction.Bid) {
	leading := func(d *duty) bool { return d.lead == n.Self.ID && d.bid.ID == bid.ID && d.order.Entry == order.Entry }
	if slices.ContainsFunc(n.duties, leading) {
		return
	}
	d := &duty{bid: bid, order: order, lead: n.Self.ID, started: n.Now}
	n.duties = append(n.duties, d)
	n.recruit(d, n.Roster.Copies(n.Self.Region))
}

// recruit asks more of the region's voters to hold a payload, this one first.
func (n *Node) recruit(d *duty, more int) {
	d.widenAt = n.After(holderSlack + n.transferTime(d.order.Bytes))
	lane := peers.Lane{Slot: d.bid.Key.Slot, Entry: n.Roster.RegionOf(d.order.Entry)}
	lineup := n.Peers.Lineup(n.Self.Region, lane, message.Holds, n.Now)
	if at := slices.Index(lineup, n.Self.ID); at > 0 {
		lineup[0], lineup[at] = lineup[at], lineup[0]
	}
	for _, holder := range lineup {
		if more == 0 || slices.Contains(d.asked, holder) {
			continue
		}
		more--
		d.asked = append(d.asked, holder)
		if holder == n.Self.ID {
			n.Emit(Keep{Bid: d.bid})
		} else {
			n.SendPayload(host.Direct(holder), d.bid.Ref(), &message.Copy{Entry: d.order.Entry, Bytes: d.order.Bytes}, host.Normal)
		}
	}
}

func (n *Node) kept(id auction.Hash, synced bool) {
	held := &message.Held{ID: id, Synced: synced}
	n.duties = slices.DeleteFunc(n.duties, func(d *duty) bool {
		if d.bid.ID != id || d.lead == n.Self.ID {
			return false
		}
		n.Send(host.Direct(d.lead), held)
		return true
	})
	n.onHeld(n.Self.ID, held)
}

// Holders returns the voters that seem able to hold payloads, region by region, nearest first.
func (n *Node) Holders(now Time) (holders [][]roster.RelayID) {
	for _, region := range n.Peers.Nearest(now.Mono) {
		if able := n.Peers.Lineup(region, peers.Lane{}, message.Holds, now.Mono); len(able) > 0 {
			holders = append(holders, able)
		}
	}
	return holders
}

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
		if len(d.holding) < n.Roster.Copies(n.Self.Region) {
			// A holder is slow only beside the others. If all are, more copies make it worse.
			if took := n.Now - d.started; n.Now+took > d.widenAt {
				d.widenAt = n.After(took)
			}
			return false
		}
		n.issueReceipt(d)
		return true
	})
}

func (n *Node) issueReceipt(d *duty) {
	receipt := &message.Receipt{Slot: d.bid.Key.Slot, ID: d.bid.ID, Receipt: register.Receipt{
		Region:     n.Self.Region,
		Holders:    d.holding,
		Everywhere: n.NetworkTime + min(n.Peers.Reach(n.Now), maxReach) + revealMargin,
	}}
	n.Broadcast(n.Roster.AllVoters(), receipt)
	if entry, known := n.Roster.Member(d.order.Entry); known && !entry.Voter {
		n.Send(host.Direct(entry.ID), receipt)
	}
}

func (n *Node) tickDuties() {
	n.duties = slices.DeleteFunc(n.duties, func(d *duty) bool {
		l := n.findLot(d.bid.Key)
		// Those not yet asked are a minority, so they are no use until one of the others has synced.
		if d.lead == n.Self.ID && n.Due(d.widenAt) && len(d.holding) > 0 && (l == nil || !l.Outbids(&d.bid.Rank)) {
			more := n.Roster.Copies(n.Self.Region) - len(d.holding)
			if l != nil && n.overtaken(l, d.bid) {
				more = 1 // enough to get round one slow disk
			}
			n.recruit(d, more)
		}
		return n.Due(d.started + dutyLimit)
	})
}
