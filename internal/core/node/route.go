package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// unwrap handles a message that is for this relay, and passes on one that is not.
func (n *Node) unwrap(hop roster.RelayID, m message.Message, payload *auction.Bid) {
	from, to := host.Direct(hop), n.Self.ID
	via, wrapped := m.(*message.Via)
	if wrapped {
		from.Peer, to, m = via.From, via.To, via.Inner
	}
	if _, known := n.Roster.Member(from.Peer); !known {
		return
	}
	switch {
	case to == n.Self.ID && payload == nil:
		n.handle(from, m)
	case to == n.Self.ID:
		n.handlePayload(from, m, payload)
	case payload == nil:
		n.Send(host.Direct(to), via)
	default:
		n.SendPayload(host.Direct(to), payload.Ref(), via, host.UrgencyOf(m))
	}
}
