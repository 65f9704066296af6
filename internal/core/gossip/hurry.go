package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A region's voters take turns to pull from afar, so between them they have words that are only a few
// milliseconds old. Sharing those all the time would double gossip. A relay fetches them when a proposer asks.

const (
	// A relay that waits for proof polls this often at first. It slows to the second if the wait is long or its
	// polls go unanswered, as the cause may be want of CPU. Over long links its peers speak up when they have proof.
	hurryInterval, slowestHurry = 5 * time.Millisecond, 20 * time.Millisecond
	// wantLimit is how long a pull waits for proof. Its sender has asked again by then.
	wantLimit = 2 * slowestHurry
)

// Hurry seeks proof of a moment, and arranges a tick for when it is worth calling again.
func (g *Gossip) Hurry(moment time.Duration) {
	h := g.host
	if v := g.voter; v != nil {
		// What it lacks is probably on its way.
		if v.noteRequest(); v.beating && h.Now > v.heardBy && !h.Due(h.Now+moment+2*wordBeat-h.NetworkTime) {
			return
		}
	}
	wait := min(max((h.NetworkTime-moment)/3, h.Peers.Reach(h.Now)/3, hurryInterval), slowestHurry)
	if g.polledSince() < g.hurriedAt {
		wait = slowestHurry
	}
	wait += min(h.Peers.Queueing(), longestRound)
	first := g.Visibility.Proves(g.wanted) && h.Due(g.wantedAt+2*hurryInterval) || h.Now >= g.wantedAt+wantLimit
	if first {
		g.wanted, g.wantedAt = moment, h.Now
	} else if !h.Due(g.hurriedAt + wait) {
		return
	}
	g.hurriedAt = h.Now
	h.WakeAt(h.Now + slowestHurry)
	if g.voter != nil {
		g.voter.hurry(moment, first)
	} else {
		g.follower.hurry(moment, first)
	}
}

// polledSince returns the instant as of which this relay has the news of those that it polls.
func (g *Gossip) polledSince() time.Duration {
	if g.voter == nil {
		heardAt, _ := g.follower.latest()
		return max(heardAt, g.follower.standIn.heardAt)
	}
	g.countOwnReply()
	return g.freshness.Region(g.host.Self.Region, noSlot-1)
}

func (g *Gossip) pullFor(moment time.Duration, from host.Route) {
	if !g.mayPull(from) {
		return
	}
	pull := g.pullOf(from.Peer, g.depthFor(from.Peer))
	pull.Patient, pull.Wants = pull.Depth == register.TopStep, &moment
	g.host.Send(from, pull)
}

// hurry first asks every neighbour to say when it has proof, since news from afar may come to any of them.
// It also pulls from the nearest regions, if they can answer at once, or if their words are
// behind in a calm. Rounds are then so far apart that the next could take longer than a proposer waits.
func (v *voter) hurry(moment time.Duration, first bool) {
	h := v.host
	reach := h.Peers.Reach(h.Now)
	fromAfar := first && reach > shortestRound/2
	for _, id := range v.neighbours {
		if fromAfar && v.linked(id) {
			v.pullFor(moment, host.Direct(id))
		}
	}
	if !fromAfar || v.polledSince()+reach < h.Now { // the region's own words may have run out
		v.pollNeighbours()
	}
	behind, nearest := v.calm() && !v.Visibility.Words().Reach(message.MilliOf(min(moment, h.NetworkTime))), h.Peers.Nearest(h.Now)
	for _, region := range nearest[:min(len(nearest), h.Roster.Majority())] {
		p, roundTrip := &v.partners[region], h.Peers.RoundTrip(region)
		if region != h.Self.Region && (behind || roundTrip < shortestRound/2) && h.Now-p.hurriedAt > roundTrip {
			p.hurriedAt = h.Now
			v.pullFor(moment, host.Direct(v.anyOf(v.votersUp(region))))
		}
	}
}

// awaited reports whether, in a burst with no pushes, proof needs a region whose words have too little lead left to last until the next.
func (v *voter) awaited(region roster.Region) bool {
	h := v.host
	roundTrip := h.Peers.RoundTrip(region)
	return !v.beating && v.asked() && h.Now < v.burstUntil && roundTrip <= h.Peers.MajorityRoundTrip(h.Now) && h.Peers.ReachFrom(region, h.Now)-roundTrip/2 < shortestRound
}

// hurry asks a second hub only if the first is slow, since a whole crowd may be asking at once.
func (f *follower) hurry(moment time.Duration, first bool) {
	for _, s := range f.inUse() {
		if !first || s.id == f.feeder().id || f.host.Roster.Votes(s.id) {
			f.pullFor(moment, host.Direct(s.id))
		}
	}
	if f.hasStandIn() {
		f.pullFor(moment, host.Direct(f.standIn.id))
	}
}

// awaitProof keeps a pull until the moment that it wants is proved.
func (g *Gossip) awaitProof(from host.Route, pull *message.Pull) {
	g.wanting = append(slices.DeleteFunc(g.wanting, func(p heldPull) bool { return p.from == from }), heldPull{from: from, pull: pull, at: g.host.Now})
	g.AnswerProved()
}

// AnswerProved answers the peers whose moments are proved. Call it whenever one may have been.
func (g *Gossip) AnswerProved() {
	if len(g.wanting) == 0 {
		return
	}
	g.Visibility.Speak()
	g.wanting = slices.DeleteFunc(g.wanting, func(p heldPull) bool {
		if g.Visibility.Proves(*p.pull.Wants) || g.host.Due(p.at+wantLimit) {
			g.replyToHeld(p, g.host.HeldUpWithin(0)) // any event comes here, and only some read the feed first
			return true
		}
		if !g.host.Roster.Votes(p.from.Peer) { // voters would keep each other asking
			g.Hurry(*p.pull.Wants)
		}
		return false
	})
}
