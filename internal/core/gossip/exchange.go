package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// maxLacks is how many echoed bids one pull asks for.
const maxLacks = 8

func (g *Gossip) pull(from host.Route) {
	if g.mayPull(from) {
		g.host.SendExactly(from, g.pullOf(from.Peer, g.depthFor(from.Peer)))
	}
}

// pullMissed follows news of a bid that this relay has not heard of.
func (g *Gossip) pullMissed(from host.Route) {
	if g.mayPull(from) {
		g.host.Send(from, g.pullOf(from.Peer, register.AllSteps))
	}
}

// depthFor is every step for a follower wherever it pulls from, since it takes its proof from there too.
func (g *Gossip) depthFor(peer roster.RelayID) register.Depth {
	if !g.host.Self.Voter || g.host.Roster.RegionOf(peer) == g.host.Self.Region {
		return register.AllSteps
	}
	return register.TopStep
}

// NewPull describes what this relay has.
func (g *Gossip) NewPull(depth register.Depth) *message.Pull { return g.newPull(depth, lanesHeard{}) }

func (g *Gossip) newPull(depth register.Depth, heard lanesHeard) *message.Pull {
	auctions := g.window.Auctions()
	pull := &message.Pull{
		Asked: g.host.Stamp(), TipVersions: g.tips.Versions(), Auctions: make([]message.Known, len(auctions)),
		Depth: depth, Unproved: g.Visibility.Unsettled(), Lacks: g.Visibility.Lacks(maxLacks),
	}
	pull.Recovering = g.host.Self.Voter && g.parts.VouchesFrom() > g.window.Oldest()
	pull.Notices = g.host.Notices.Known(g.host.Self.ID)
	if g.host.Level >= level.Facts {
		pull.HasWords = g.Visibility.Words().Spoken(message.MilliOf(g.host.NetworkTime))
	}
	g.nameLanes(pull, heard)
	for i, a := range auctions {
		pull.Auctions[i] = message.Known{Key: a.Key, Opened: a.IsOpen(), Register: a.Register.Summarize(depth)}
	}
	return pull
}

// OnPull replies with every register's top step that the asker lacks, whatever
// this relay thinks of its parent: the asker may know of a reorg back.
func (g *Gossip) OnPull(from host.Route, pull *message.Pull) {
	for _, known := range pull.Auctions {
		g.mergeNamed(known.Register.Steps...) // not in reply, which a merge may call
	}
	switch {
	case g.subscribe(from, pull):
	case pull.Patient && g.voter != nil && g.voter.hold(from, pull):
	case pull.Wants != nil && !pull.Patient:
		g.awaitProof(from, pull)
	default:
		g.reply(from, pull, 0)
	}
}

func (g *Gossip) reply(to host.Route, pull *message.Pull, held time.Duration) {
	if g.awaitsLargeReply(to, pull) {
		return
	}
	state := g.describe(pull, to.Peer, pull.Depth)
	if !g.isWorthSending(to.Peer, pull, state) {
		return
	}
	g.noteReply(to, pull, state)
	state.Notices = g.host.Notices.PageFor(pull.Notices)
	for i := range state.Freshness {
		state.Freshness[i].From = max(state.Freshness[i].From, state.Notices.From)
	}
	asker, _ := g.host.Roster.Member(to.Peer)
	state.Held, state.Progress.Words = held, g.Visibility.TellNews(pull.HasWords)
	if !asker.Voter {
		state.TimeDoubt, state.Links = g.clock.Doubt(), g.host.Peers.Links()
	}
	if !asker.Voter && pull.Patient {
		namePushed(pull, state)
	}
	for _, step := range g.lacked(pull) {
		state.Lacked = append(state.Lacked, step.ID)
	}
	for _, name := range pull.Lacks {
		step, found := g.Visibility.Step(name)
		if found && !slices.ContainsFunc(state.Steps, func(s message.Stored) bool { return s.Bid.StepID() == step.Bid.StepID() }) {
			state.Steps = slices.Insert(state.Steps, 0, g.describeStep(step))
		}
	}
	if pull.Depth == register.TopStep {
		for _, a := range g.window.Auctions() {
			state.Named = a.Register.AppendNames(state.Named, pull.Unproved)
		}
	}
	// A forwarded pull may be a search. Its way back may be cut, and this relay may not know one of its own yet.
	own := host.Route{Peer: to.Peer, Hop: g.host.Peers.Hop(to.Peer)}
	if to.Hop != to.Peer {
		if state.PulledBy = &to.Hop; to != own {
			g.host.SendExactly(to, state)
		}
	}
	g.host.SendExactly(own, state)
}

// lacked returns the steps that a pull names and this relay has not merged.
func (g *Gossip) lacked(pull *message.Pull) (steps []register.StepName) {
	for _, known := range pull.Auctions {
		for _, step := range known.Register.Steps {
			if r := g.window.Record(step.ID); known.Key.Slot >= g.window.Oldest() && (r == nil || !r.Stored) {
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// supply sends a peer the steps that it lacks. It would never pull them from a follower.
func (g *Gossip) supply(to host.Route, lacked []auction.Hash) {
	for _, a := range g.window.Auctions() {
		for _, step := range a.Register.Steps() {
			if slices.Contains(lacked, step.Bid.ID) {
				g.host.Send(to, new(g.describeStep(step)))
			}
		}
	}
}

func (g *Gossip) describe(pull *message.Pull, to roster.RelayID, depth register.Depth) *message.State {
	h := g.host
	g.countOwnReply()
	g.speak()
	abilities := g.parts.Abilities()
	h.Peers.Refresh(abilities, h.Now)
	state := &message.State{
		Asked:       pull.Asked,
		VouchesFrom: g.parts.VouchesFrom(),
		Tips:        g.tips.NewerThan(pull.TipVersions),
		TipAges:     g.tips.Ages(h.Now),
		Freshness:   g.freshness.Reports(h.Now, g.visibleBy(depth)),
		Abilities:   abilities,
		Wall:        h.Wall,
		Network:     h.NetworkTime,
		Settled:     g.clock.Settled(),
		Late:        h.HeldUpWithin(host.LateTimer),
	}
	g.parts.Describe(to, pull, state)
	h.Peers.Describe(state, h.Now)
	for _, a := range g.window.Auctions() {
		var known message.Known
		if at := slices.IndexFunc(pull.Auctions, func(k message.Known) bool { return k.Key == a.Key }); at >= 0 {
			known = pull.Auctions[at]
		}
		if !known.Opened && g.worthTelling(a) {
			state.Openings = append(state.Openings, *a.Opening)
		}
		for _, step := range a.Register.MissingFrom(known.Register, depth) {
			state.Steps = append(state.Steps, g.describeStep(step))
		}
	}
	g.describeLanes(pull, depth, state)
	return state
}

func (g *Gossip) describeStep(step register.Step) message.Stored {
	if step.Bid.IsCut() {
		return message.Stored{Bid: *step.Bid, VisibleAt: step.VisibleAt}
	}
	record := g.window.Record(step.Bid.StepID())
	host.Assert(record != nil && record.Stored, "a register has only bids that most regions hold")
	return message.Stored{Bid: *step.Bid, VisibleAt: step.VisibleAt, Holders: slices.Clip(record.Holders)}
}

// OnStored merges a step that a peer has sent.
func (g *Gossip) OnStored(m *message.Stored) {
	if m.Bid.IsCut() {
		g.mergeLooseCut(m)
	} else {
		g.Merge(&m.Bid, m.VisibleAt, m.Holders)
	}
}

// OnState merges the reply to a pull.
func (g *Gossip) OnState(from host.Route, state *message.State) {
	h := g.host
	if state.Asked.Boot != h.Boot || state.WrittenAfter() > h.Now {
		return
	}
	g.unanswered.answered(from.Peer, state.Asked.At)
	complete := g.mergeNotices(from, state.Notices)
	g.mergeState(from.Peer, state)
	g.heardLanes(from.Peer, state)

	// Only now, with the whole reply merged, is this relay as fresh as the sender.
	unknown := g.mergeNamed(state.Named...)
	g.Visibility.Absorb(&state.Progress.Words)
	if unknown {
		g.pullMissed(from) // its Valid or its push was lost
	}
	g.supply(from, state.Lacked)
	switch {
	case unknown && g.follower != nil: // it is given even a top step by name
	case complete:
		g.tips.AdoptAges(state.TipAges, state.WrittenAfter())
		g.freshness.Adopt(state.Freshness, state.WrittenAfter())
		g.freshness.Replied(from.Peer, freshness.Mark{From: max(state.VouchesFrom, state.Notices.From), At: state.WrittenAfter(), VisibleBy: g.visibleBy(register.TopStep)})
	default:
		g.freshness.AdoptForBids(state.Freshness, state.WrittenAfter())
	}
	g.reckonInformed()
	h.Peers.Heard(from.Peer, state, h.Now)
	if g.voter != nil {
		g.voter.heard(from, state)
	} else {
		g.follower.heard(from, state)
	}
	g.feed()
}

// sample gives the clock a peer's reading, unless the exchange waited while either relay was held up.
func (g *Gossip) sample(from host.Route, state *message.State, reading time.Duration) {
	switch h := g.host; {
	case state.Late || h.HeldUpSince(state.Asked.At):
	case from.Hop != from.Peer || state.PulledBy != nil:
		g.clock.SampleRoughly(from.Peer, reading, h.Now-state.RoundTrip(h.Now), h.Now)
	default:
		g.clock.Sample(from.Peer, reading, h.Now-state.RoundTrip(h.Now), h.Now)
		if h.Self.Voter {
			g.clock.Consult(from.Peer, h.Self.ID, state.Settled, state.Network+state.RoundTrip(h.Now)/2, h.Now)
		}
	}
}

// mergeNamed merges the steps whose bids this relay has, and reports whether it lacks any.
func (g *Gossip) mergeNamed(steps ...register.StepName) (unknown bool) {
	for _, step := range steps {
		if r := g.window.Record(step.ID); r == nil {
			unknown = true
		} else if !g.hasMerged(r, step) {
			g.Merge(r.Bid.Marked(step.Raises), step.VisibleAt, nil)
		}
	}
	return unknown
}

// hasMerged is nearly always true, since every pull names every recent step.
func (g *Gossip) hasMerged(r *window.Record, step register.StepName) bool {
	return r.Stored && !r.Bid.Replaceable() && (r.Bid.Raises || !step.Raises) &&
		g.window.Find(r.Bid.Key).Register.Covers(register.Step{Bid: r.Bid, VisibleAt: step.VisibleAt})
}

func (g *Gossip) mergeState(from roster.RelayID, state *message.State) {
	for _, tip := range state.Tips {
		g.tips.Merge(tip, g.host.Wall)
	}
	for i := range state.Cuts {
		g.MergeCuts(&state.Cuts[i])
	}
	for i := range state.Steps {
		g.OnStored(&state.Steps[i])
	}
	for _, opening := range state.Openings {
		g.openHearsay(opening)
	}
	g.parts.Absorb(from, state)
}
