package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// subscriber is a follower that pulls from this relay.
type subscriber struct {
	id       roster.RelayID
	pulledAt time.Duration
}

func (g *Gossip) subscribe(from host.Route) {
	member, _ := g.host.Roster.Member(from.Peer)
	if member.Voter || member.Region != g.host.Self.Region {
		return
	}
	if at := slices.IndexFunc(g.downstream, func(s subscriber) bool { return s.id == from.Peer }); at >= 0 {
		g.downstream[at].pulledAt = g.host.Now
	} else {
		g.downstream = append(g.downstream, subscriber{id: from.Peer, pulledAt: g.host.Now})
	}
}

func (g *Gossip) sendDownstream(m message.Message) {
	g.downstream = slices.DeleteFunc(g.downstream, func(s subscriber) bool { return g.host.Now-s.pulledAt > subscription })
	var followers []roster.RelayID
	for _, s := range g.downstream {
		followers = append(followers, s.id)
	}
	g.host.Broadcast(followers, m)
}

// push passes a step that raised a register on to this relay's followers, and to the next voter of its region.
// So one voter that has all of a bid's receipts makes good the losses of the rest at once.
func (g *Gossip) push(step register.Step) {
	stored := g.describeStep(step)
	g.sendDownstream(&stored)
	if g.voter == nil {
		return
	}
	if next, found := g.voter.successor(); found {
		g.host.Send(host.Direct(next), &message.Raised{ID: step.Bid.StepID(), Raises: step.Bid.Raises, VisibleAt: step.VisibleAt, Holders: stored.Holders})
	}
}

// OnRaised merges a step that a neighbour has named, or pulls it if this voter has not heard of its bid.
func (g *Gossip) OnRaised(from host.Route, m *message.Raised) {
	if r := g.window.Record(m.ID); r != nil {
		g.Merge(r.Bid.Marked(m.Raises), m.VisibleAt, m.Holders)
	} else {
		g.host.Send(from, g.pullOf(from.Peer, register.AllSteps))
	}
}
