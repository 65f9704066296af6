package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/message"
	"github.com/tollgate-relay/tollgate/internal/protocol/peers"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
)

// publishPatience is how long beacon nodes have before more are tried.
const publishPatience = 250 * time.Millisecond

// publication gets a claimed block broadcast. This relay's own beacon nodes go
// first. If they are slow, down, or reject it, perhaps because they lag, a peer
// in each region tries its own.
type publication struct {
	rounds    int
	nextRound time.Duration
	// rejectedIn lists the regions whose beacon nodes refused the block.
	rejectedIn []roster.Region
	// awaited lists the relays that have yet to answer.
	awaited []roster.RelayID
	reason  string

	done   bool
	doneAt time.Duration
}

func (n *Node) publish(d *delivery) {
	p := &d.publication
	if p.rounds > 0 && !n.due(p.nextRound) {
		return
	}
	p.nextRound = n.after(publishPatience)
	p.rounds++
	if !slices.Contains(p.awaited, n.self.ID) {
		p.awaited = append(p.awaited, n.self.ID)
		n.emit(Publish{Bid: d.search.bid, Root: d.block.Root, Block: d.block.Bytes, asker: direct(n.self.ID)})
	}
	if p.rounds > 1 || !n.feedConnected {
		n.askPeersToPublish(d)
	}
}

func (n *Node) askPeersToPublish(d *delivery) {
	p := &d.publication
	for _, region := range n.peers.Nearest(n.now) {
		able := n.peers.Lineup(region, peers.Lane{}, message.Publishes, n.now)
		able = slices.DeleteFunc(able, func(id roster.RelayID) bool { return id == n.self.ID })
		if len(able) == 0 || slices.Contains(p.rejectedIn, region) {
			continue
		}
		publisher := direct(able[p.rounds%len(able)])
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
	n.send(publish.asker, &message.Published{Root: publish.Root, Verdict: verdict, Detail: detail})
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
	switch m.Verdict {
	case auction.Broadcast:
		p.done, p.doneAt = true, n.now
		n.emit(Delivered{Bid: d.search.bid})
		return
	case auction.Rejected:
		p.rejectedIn, p.reason = append(p.rejectedIn, n.roster.RegionOf(from)), m.Detail
	case auction.Unreachable:
	}
	if p.rounds == 1 && n.feedConnected {
		p.nextRound = n.now
	} else if len(p.awaited) == 0 && n.roster.MostRegions(func(r roster.Region) bool { return slices.Contains(p.rejectedIn, r) }) {
		n.failDelivery(d, auction.Refuse(auction.BlockRejected, "beacon nodes rejected the block: %s", p.reason))
	}
}
