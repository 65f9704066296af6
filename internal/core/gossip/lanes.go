package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// Lanes are reconciled as registers are, so a relay that is fresh has every cut and replacement that a quorum had voted for.
// A reply has the live lanes that have changed since its sender's last, but for those that the pull names.
// The other lanes, and the ceilings, go by their batches (window/batches.go). So both follow the news, and not the number of builders.

// peerLag is how much later than this relay a peer may get a step, and still not send it back.
const peerLag = 250 * time.Millisecond

// lanesHeard is the latest reply of a peer's that has been merged.
type lanesHeard struct {
	written *message.Stamp
	askedAt time.Duration
}

// laneGossip is what that needs besides the window.
type laneGossip struct {
	// adopted counts the ceilings that came in no batch.
	adopted    uint64
	lanesHeard map[roster.RelayID]lanesHeard
	kept       kept
	// large are the latest large replies.
	large []largeReply
}

// mergeInLane takes in a replaceable bid that most regions hold, or a cut.
func (g *Gossip) mergeInLane(step register.Step) (changed bool) {
	// A wrong clock must not keep a replaced bid on sale.
	step.VisibleAt = min(step.VisibleAt, visibility.LatestStamp(g.host.NetworkTime))
	step.MergedAt = g.host.Now
	return g.window.Parent(step.Bid.Key).Merge(step)
}

// MergeCuts takes in batches, and passes the new ones on to this relay's followers.
func (g *Gossip) MergeCuts(m *message.Batches) {
	if m.Key.Slot < g.window.Oldest() {
		return
	}
	p, news := g.window.Parent(m.Key), &message.Batches{Key: m.Key}
	step := g.stepOf(&auction.Bid{Key: m.Key}, 0)
	step.Batched = true
	for _, batch := range m.Batches {
		if !p.AddBatch(batch) {
			continue
		}
		news.Batches = append(news.Batches, batch)
		for _, cut := range batch.Cuts {
			step.Bid, step.VisibleAt = cut.On(m.Key), cut.VisibleAt
			g.mergeCut(step)
		}
	}
	if len(news.Batches) > 0 {
		g.sendDownstream(news)
	}
}

// mergeLooseCut takes in a cut from a live lane, or from the checkpoint of a release that had no batches.
func (g *Gossip) mergeLooseCut(m *message.Stored) {
	switch cut := new(m.Bid); {
	case cut.IsCeiling(): // no pull would name it
		g.adopted++
		batch := message.Batch{Origin: ^g.host.Boot, Number: g.adopted, Cuts: []message.Cut{message.CutOf(cut, m.VisibleAt)}}
		g.MergeCuts(&message.Batches{Key: cut.Key, Batches: []message.Batch{batch}})
	case cut.Key.Slot >= g.window.Oldest() && g.mergeCut(g.stepOf(cut, m.VisibleAt)):
		g.sendDownstream(&message.Stored{Bid: *cut, VisibleAt: m.VisibleAt})
	}
}

func (g *Gossip) mergeCut(step register.Step) (changed bool) {
	cut := step.Bid
	before := g.window.Unpledged(cut.Key).For(cut)
	if !cut.IsCut() || !g.mergeInLane(step) {
		return false
	}
	if !cut.IsCeiling() || cut.IsFailure() || before != g.window.Unpledged(cut.Key).For(cut) { // most ceilings end nothing
		g.host.WakeAt(g.host.Now) // the leader may fall, and a runner-up be wanted
	}
	return true
}

// MayTakeBids reports whether a slot has been announced, or is on sale and may have been at some other relay.
func (g *Gossip) MayTakeBids(slot auction.Slot) bool {
	return slot <= g.window.Newest() || slot <= g.host.SlotOnSale(g.host.NetworkTime) && g.mayOpen(slot)
}

// TellFollowers passes news of a lane on to them.
func (g *Gossip) TellFollowers(m message.Message) { g.sendDownstream(m) }

// heardLanes notes a reply that has been merged.
func (g *Gossip) heardLanes(peer roster.RelayID, state *message.State) {
	if last, found := g.lanesHeard[peer]; !found || last.askedAt <= state.Asked.At {
		g.lanesHeard[peer] = lanesHeard{state.Written, state.Asked.At}
	}
}

// nameLanes tells a peer what this relay has of the lanes.
func (g *Gossip) nameLanes(pull *message.Pull, heard lanesHeard) {
	since := freshness.Never
	if pull.HasLanes = heard.written; heard.written != nil {
		since = heard.askedAt - peerLag
	}
	for _, p := range g.window.Parents() {
		switch lanes := p.Lanes.Since(since); {
		case !p.Lanes.Any() && len(p.Runs()) == 0:
		case g.host.TooLate(p.Key.Slot) && heard.written == nil:
			pull.Lanes = append(pull.Lanes, message.KnownLanes{Key: p.Key, Digest: p.Digest(), Runs: p.Runs()})
		default:
			pull.Lanes = append(pull.Lanes, message.KnownLanes{Key: p.Key, Tops: lanes.Summarize(), Unpledged: p.Unpledged.SummarizeUnder(lanes), Runs: p.Runs()})
		}
	}
}

// describeLanes adds to a reply what the sender of a pull may lack.
func (g *Gossip) describeLanes(pull *message.Pull, depth register.Depth, state *message.State) {
	since := freshness.Never
	if pull.HasLanes != nil && pull.HasLanes.Boot == g.host.Boot {
		since = pull.HasLanes.At
	}
	for _, p := range g.window.Parents() {
		if p.Lanes.Any() {
			state.Written = new(g.host.Stamp())
		}
		var known message.KnownLanes
		if at := slices.IndexFunc(pull.Lanes, func(k message.KnownLanes) bool { return k.Key == p.Key }); at >= 0 {
			known = pull.Lanes[at]
		}
		if batches := p.BatchesBeyond(known.Runs, visibility.Horizon(g.host.NetworkTime)); len(batches) > 0 {
			state.Cuts = append(state.Cuts, message.Batches{Key: p.Key, Batches: batches})
		}
		if known.Digest != nil && *known.Digest == *p.Digest() {
			continue
		}
		missing := p.Lanes.Since(since).MissingFrom(known.Tops, depth)
		for _, step := range p.Unpledged.Since(since).MissingFrom(slices.Concat(known.Unpledged, known.Tops), depth) {
			if !slices.ContainsFunc(missing, func(s register.Step) bool { return s.Bid == step.Bid }) {
				missing = append(missing, step)
			}
		}
		for _, step := range missing {
			state.Steps = append(state.Steps, g.describeStep(step))
		}
	}
}

// A relay that has started, or hears nothing, pulls many times before a large reply reaches it. Answering each would starve its peers.
const (
	// largeSize is in cuts, and is about 32 KB.
	largeSize = 512
	largeRest = 300 * time.Millisecond
)

type largeReply struct {
	asker
	at time.Duration
}

// asker is a run of a relay that has heard the lanes as far as a stamp, and the way by which it pulls.
type asker struct {
	route host.Route
	boot  uint64
	has   message.Stamp
}

func askerOf(route host.Route, pull *message.Pull) asker {
	return asker{route, pull.Asked.Boot, *cmp.Or(pull.HasLanes, &message.Stamp{})}
}

// awaitsLargeReply reports whether a pull was sent before such a reply had come.
func (g *Gossip) awaitsLargeReply(from host.Route, pull *message.Pull) bool {
	g.large = slices.DeleteFunc(g.large, func(r largeReply) bool { return g.host.Now-r.at >= largeRest })
	return slices.ContainsFunc(g.large, func(r largeReply) bool { return r.asker == askerOf(from, pull) })
}

func (g *Gossip) noteReply(to host.Route, pull *message.Pull, state *message.State) {
	if sizeOfLanes(state) >= largeSize {
		g.large = append(g.large, largeReply{askerOf(to, pull), g.host.Now})
	}
}
