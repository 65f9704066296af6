package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// publishPatience is how long beacon nodes have before more are tried.
const publishPatience = 250 * time.Millisecond

// publication gets a claimed block broadcast. This relay's own beacon nodes go
// first. If they are slow, down, or reject it, perhaps because they lag, a peer
// in each region tries its own. Those may lag too, so it takes a quorum to refuse.
type publication struct {
	rounds    int
	nextRound time.Duration
	// rejectedBy lists the relays whose beacon nodes refused the block, and doubted
	// is set if a peer is among them.
	rejectedBy []roster.RelayID
	doubted    bool
	// awaited lists the relays that have yet to answer.
	awaited []roster.RelayID
	reason  string

	done   bool
	doneAt time.Duration
}

func (p *publication) rejects(id roster.RelayID) bool { return slices.Contains(p.rejectedBy, id) }

func (n *Node) publish(d *delivery) {
	p := &d.publication
	roundOver := p.rounds == 0 || n.due(p.nextRound)
	if n.roster.IsQuorum(p.rejects) && (roundOver || len(p.awaited) == 0) {
		n.failDelivery(d, auction.Refuse(auction.BlockRejected, "beacon nodes rejected the block: %s", p.reason))
		return
	}
	if !roundOver {
		return
	}
	p.nextRound = n.after(publishPatience)
	p.rounds++
	if !slices.Contains(p.awaited, n.self.ID) {
		p.awaited = append(p.awaited, n.self.ID)
		n.submit(direct(n.self.ID), d.search.bid, d.block.Root, d.block.Bytes)
	}
	if p.rounds > 1 || !n.feedConnected || n.rejectionOf(d.block.Root) != nil {
		for _, region := range n.peers.Nearest(n.now) {
			n.askRegionToPublish(d, region)
		}
	}
}

// askRegionToPublish asks the next of a region's voters or, for a block in doubt, enough to make a majority.
func (n *Node) askRegionToPublish(d *delivery, region roster.Region) {
	p := &d.publication
	able := n.peers.Lineup(region, peers.Lane{}, message.Publishes, n.now)
	able = slices.DeleteFunc(able, func(id roster.RelayID) bool { return id == n.self.ID || p.rejects(id) })
	wanted := 1
	if p.doubted {
		wanted = len(n.roster.Voters(region))/2 + 1 - n.roster.Count(region, p.rejects)
	}
	for i := range min(wanted, len(able)) {
		publisher := direct(able[(p.rounds+i)%len(able)])
		if p.rounds > 3 && p.rounds%2 == 0 {
			publisher = n.detour(publisher.peer)
		}
		p.awaited = append(p.awaited, publisher.peer)
		n.ship(publisher, d.search.bid.Ref(), &message.PublishFor{Root: d.block.Root, Block: d.block.Bytes}, Urgent)
	}
}

// Published reports how a Publish went.
func (n *Node) Published(now Time, publish Publish, verdict auction.Verdict, detail string) []Effect {
	n.begin(now)
	n.noteVerdict(publish.Root, verdict)
	for _, asker := range publish.askers {
		n.send(asker, &message.Published{Root: publish.Root, Verdict: verdict, Detail: detail})
	}
	return n.finish()
}

func (n *Node) onPublished(from roster.RelayID, m *message.Published) {
	for _, d := range n.deliveries {
		if p := &d.publication; d.block.Root == m.Root && p.rounds > 0 && !p.done && !d.finished {
			n.takeVerdict(d, from, m)
			n.advanceDelivery(d)
		}
	}
}

func (n *Node) takeVerdict(d *delivery, from roster.RelayID, m *message.Published) {
	p := &d.publication
	p.awaited = slices.DeleteFunc(p.awaited, func(id roster.RelayID) bool { return id == from })
	if m.Verdict == auction.Broadcast {
		p.done, p.doneAt = true, n.now
		n.emit(Delivered{Bid: d.search.bid})
		return
	}
	if m.Verdict == auction.Rejected && !p.rejects(from) {
		p.rejectedBy, p.reason = append(p.rejectedBy, from), m.Detail
		if from != n.self.ID && !p.doubted {
			p.doubted, p.nextRound = true, n.now
		}
	}
	if p.rounds == 1 && n.feedConnected && from == n.self.ID {
		p.nextRound = n.now
	}
}
