package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// Lanes are reconciled as registers are, so a relay that is fresh has every cut and replacement that a quorum had voted for.

// mergeInLane takes in a replaceable bid that most regions hold, or a cut.
func (g *Gossip) mergeInLane(step register.Step) (changed bool) {
	// A wrong clock must not keep a replaced bid on sale.
	step.VisibleAt = min(step.VisibleAt, visibility.LatestStamp(g.host.NetworkTime))
	return g.window.Parent(step.Bid.Key).Merge(step)
}

// MergeCut takes in a cut, and passes it on to this relay's followers.
func (g *Gossip) MergeCut(cut *auction.Bid, visibleAt time.Duration) {
	before := g.window.Unpledged(cut.Key)
	if !cut.IsCut() || cut.Key.Slot < g.window.Oldest() || !g.mergeInLane(g.stepOf(cut, visibleAt)) {
		return
	}
	g.sendDownstream(&message.Stored{Bid: *cut, VisibleAt: visibleAt})
	if !cut.IsCeiling() || !slices.Equal(before, g.window.Unpledged(cut.Key)) { // most ceilings end nothing
		g.host.WakeAt(g.host.Now) // the leader may fall, and a runner-up be wanted
	}
}

// MayTakeBids reports whether a slot has been announced, or is on sale and may have been at some other relay.
func (g *Gossip) MayTakeBids(slot auction.Slot) bool {
	return slot <= g.window.Newest() || slot <= g.host.SlotOnSale(g.host.NetworkTime) && g.mayOpen(slot)
}

// TellFollowers passes news of a lane on to them.
func (g *Gossip) TellFollowers(m message.Message) { g.sendDownstream(m) }

func (g *Gossip) knownLanes() (known []message.KnownLanes) {
	for _, p := range g.window.Parents() {
		switch {
		case len(p.Lanes)+len(p.Ceilings) == 0:
		case g.host.TooLate(p.Key.Slot):
			known = append(known, message.KnownLanes{Key: p.Key, Digest: new(p.Digest())})
		default:
			known = append(known, message.KnownLanes{Key: p.Key, Tops: p.Lanes.Summarize(), Unpledged: p.Unpledged.SummarizeUnder(p.Lanes), Ceilings: p.Ceilings.Summarize()})
		}
	}
	return known
}

// laneSteps returns those that the sender of a pull may lack.
func (g *Gossip) laneSteps(pull *message.Pull, depth register.Depth) (steps []message.Stored) {
	for _, p := range g.window.Parents() {
		var known message.KnownLanes
		if at := slices.IndexFunc(pull.Lanes, func(k message.KnownLanes) bool { return k.Key == p.Key }); at >= 0 {
			known = pull.Lanes[at]
		}
		if known.Digest != nil && *known.Digest == p.Digest() {
			continue
		}
		missing := p.Lanes.MissingFrom(known.Tops, depth)
		for _, step := range p.Unpledged.MissingFrom(slices.Concat(known.Unpledged, known.Tops), depth) {
			if !slices.ContainsFunc(missing, func(s register.Step) bool { return s.Bid == step.Bid }) {
				missing = append(missing, step)
			}
		}
		for _, step := range append(p.Ceilings.MissingFrom(known.Ceilings), missing...) {
			steps = append(steps, g.describeStep(step))
		}
	}
	return steps
}
