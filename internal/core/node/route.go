package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// route is a way to a peer. Replies go back the way the question came.
type route struct {
	peer roster.RelayID
	// hop is the peer itself, or a relay that passes messages on to it.
	hop roster.RelayID
}

func direct(peer roster.RelayID) route { return route{peer: peer, hop: peer} }

// detour returns a route through a random voter. Retries use it, since a silent
// peer may be alive behind a dead link.
func (n *Node) detour(peer roster.RelayID) route {
	voters := n.roster.AllVoters()
	for range 4 {
		hop := voters[n.random.IntN(len(voters))]
		if peer != n.self.ID && hop != n.self.ID && hop != peer && n.peers.Able(hop, message.Answers, n.now) {
			return route{peer: peer, hop: hop}
		}
	}
	return direct(peer)
}

func (n *Node) wrap(to route, m message.Message) message.Message {
	if to.hop == to.peer {
		return m
	}
	return &message.Via{From: n.self.ID, To: to.peer, Inner: m}
}

func (n *Node) send(to route, m message.Message) {
	n.broadcast([]roster.RelayID{to.hop}, n.wrap(to, m))
}

func (n *Node) broadcast(to []roster.RelayID, m message.Message) {
	if at := slices.Index(to, n.self.ID); at >= 0 {
		n.loopback = append(n.loopback, m)
		to = slices.Concat(to[:at], to[at+1:])
	}
	if len(to) > 0 {
		n.emit(Send{To: to, Message: m})
	}
}

// canvass sends a question to the voters that have not answered it. A retry
// also tries a detour to each.
func (n *Node) canvass(m message.Message, answered func(roster.RelayID) bool, retry bool) {
	silent := slices.DeleteFunc(slices.Clone(n.roster.AllVoters()), answered)
	n.broadcast(silent, m)
	if !retry {
		return
	}
	for _, voter := range silent {
		if way := n.detour(voter); way.hop != voter {
			n.send(way, m)
		}
	}
}

func (n *Node) ship(to route, ref auction.Ref, m message.Message, urgency Urgency) {
	n.emit(Ship{To: to.hop, Ref: ref, Message: n.wrap(to, m), Urgency: urgency})
}

// unwrap handles a message that is for this relay, and passes on one that is not.
func (n *Node) unwrap(hop roster.RelayID, m message.Message, cargo *Cargo) {
	from, to := direct(hop), n.self.ID
	via, wrapped := m.(*message.Via)
	if wrapped {
		from.peer, to, m = via.From, via.To, via.Inner
	}
	if _, known := n.roster.Member(from.peer); !known {
		return
	}
	switch {
	case to == n.self.ID && cargo == nil:
		n.handle(from, m)
	case to == n.self.ID:
		n.handleCargo(from, m, *cargo)
	case cargo == nil:
		n.send(direct(to), via)
	default:
		n.ship(direct(to), cargo.Bid.Ref(), via, Urgent)
	}
}

func (n *Node) roundTripTo(peer roster.RelayID) time.Duration {
	return n.peers.RoundTrip(n.roster.RegionOf(peer))
}
