package gossip

import (
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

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
		g.pullMissed(from)
	}
}
