package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A follower always has a pull waiting at one of its sources. A source answers all of them at once, in a feed.
// That wakes each relay once, and need come only as often as the followers' freshness requires.

// feedWithin is the staleness from which followers get whatever makes their source fresher. It leaves a poll for each level of the tree.
const feedWithin = agreeWithin - 2*pollInterval

// feeding is a relay's part in that.
type feeding struct {
	// downstream are the followers that pull from this relay, and get its news pushed.
	downstream []subscriber
	// fedAt is the last feed, which made them fresh as of fedFreshAt.
	fedAt, fedFreshAt time.Duration
}

type subscriber struct {
	id       roster.RelayID
	pulledAt time.Duration
	// held is the latest of its pulls, if that waits for the next feed.
	held heldPull
}

// subscribe notes a pull from a follower of this region, and reports whether it is kept for the next feed.
func (g *Gossip) subscribe(from host.Route, pull *message.Pull) (held bool) {
	h := g.host
	member, _ := h.Roster.Member(from.Peer)
	if member.Voter || member.Region != h.Self.Region {
		return false
	}
	at := slices.IndexFunc(g.downstream, func(s subscriber) bool { return s.id == from.Peer })
	if at < 0 {
		at, g.downstream = len(g.downstream), append(g.downstream, subscriber{id: from.Peer})
	}
	s := &g.downstream[at]
	if s.pulledAt = h.Now; pull.Patient {
		s.held = heldPull{from: from, pull: pull, at: h.Now}
		h.WakeAt(max(g.feedDue(), h.Now))
	}
	return pull.Patient
}

// feedDue is a round after the last feed. It is sooner if this relay has become fresher, and its followers will need that.
func (g *Gossip) feedDue() time.Duration {
	due := g.fedAt + g.calmRound()
	switch {
	case g.FreshAt(noSlot-1) <= g.fedFreshAt:
		return due
	case g.host.Now-g.raisedAt < 2*burstGap: // the staler a relay, the sooner each step falls due and ends the dates before it
		return g.fedAt + pollInterval
	}
	return min(due, max(g.fedAt+pollInterval, g.fedFreshAt+feedWithin))
}

// feed answers the pulls that wait, if that is due.
func (g *Gossip) feed() {
	h := g.host
	if !slices.ContainsFunc(g.downstream, func(s subscriber) bool { return s.held.pull != nil }) || !h.Due(g.feedDue()) {
		return
	}
	g.fedAt, g.fedFreshAt = h.Now, g.FreshAt(noSlot-1)
	for i, s := range g.downstream {
		if g.downstream[i].held = (heldPull{}); s.held.pull != nil {
			g.replyToHeld(s.held, h.CatchingUp())
		}
	}
}

// namePushed leaves only the names of the steps that a follower lacked when it pulled. They have been pushed to it since, by two ways.
func namePushed(pull *message.Pull, state *message.State) {
	state.Steps = slices.DeleteFunc(state.Steps, func(s message.Stored) bool {
		pushed := !s.Bid.Replaceable() && slices.ContainsFunc(pull.Auctions, func(k message.Known) bool { return k.Key == s.Bid.Key })
		if pushed {
			state.Named = append(state.Named, register.StepName{ID: s.Bid.ID, VisibleAt: s.VisibleAt, Raises: s.Bid.Raises})
		}
		return pushed
	})
}

func (g *Gossip) sendDownstream(m message.Message) {
	g.downstream = slices.DeleteFunc(g.downstream, func(s subscriber) bool { return g.host.Now-s.pulledAt > subscription })
	var followers []roster.RelayID
	for _, s := range g.downstream {
		followers = append(followers, s.id)
	}
	g.host.Broadcast(followers, m)
}
