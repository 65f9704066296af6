package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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
	roundOver := p.rounds == 0 || n.Due(p.nextRound)
	if n.Roster.IsQuorum(p.rejects) && (roundOver || len(p.awaited) == 0) {
		n.failDelivery(d, auction.Refuse(auction.BlockRejected, "beacon nodes rejected the block: %s", p.reason))
		return
	}
	if !roundOver {
		return
	}
	p.nextRound = n.After(publishPatience)
	p.rounds++
	if !slices.Contains(p.awaited, n.Self.ID) {
		p.awaited = append(p.awaited, n.Self.ID)
		n.submit(host.Direct(n.Self.ID), d.search.bid, d.block.Root, d.block.Bytes)
	}
	if p.rounds > 1 || !n.feedConnected || n.rejectionOf(d.block.Root) != nil {
		for _, region := range n.Peers.Nearest(n.Now) {
			n.askRegionToPublish(d, region)
		}
	}
}

// askRegionToPublish asks the next of a region's voters or, for a block in doubt, enough to make a majority.
func (n *Node) askRegionToPublish(d *delivery, region roster.Region) {
	p := &d.publication
	able := n.Peers.Lineup(region, peers.Lane{}, message.Publishes, n.Now)
	able = slices.DeleteFunc(able, func(id roster.RelayID) bool { return id == n.Self.ID || p.rejects(id) })
	wanted := 1
	if p.doubted {
		wanted = len(n.Roster.Voters(region))/2 + 1 - n.Roster.Count(region, p.rejects)
	}
	for i := range min(wanted, len(able)) {
		publisher := host.Direct(able[(p.rounds+i)%len(able)])
		if p.rounds > 3 && p.rounds%2 == 0 {
			publisher = n.Detour(publisher.Peer)
		}
		p.awaited = append(p.awaited, publisher.Peer)
		n.SendPayload(publisher, d.search.bid.Ref(), &message.PublishFor{Root: d.block.Root, Block: d.block.Bytes}, host.Urgent)
	}
}

func (n *Node) published(publish Publish, verdict auction.Verdict, detail string) {
	n.noteVerdict(publish.Root, verdict)
	for _, asker := range publish.askers {
		n.Send(asker, &message.Published{Root: publish.Root, Verdict: verdict, Detail: detail})
	}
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
		p.done, p.doneAt = true, n.Now
		n.Emit(Delivered{Bid: d.search.bid})
		return
	}
	if m.Verdict == auction.Rejected && !p.rejects(from) {
		p.rejectedBy, p.reason = append(p.rejectedBy, from), m.Detail
		if from != n.Self.ID && !p.doubted {
			p.doubted, p.nextRound = true, n.Now
		}
	}
	if p.rounds == 1 && n.feedConnected && from == n.Self.ID {
		p.nextRound = n.Now
	}
}
