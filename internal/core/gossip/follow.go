package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// paths is how many fresh sources a follower keeps, so that no one relay's stall delays it.
	paths = 2
	// upstreamSilence is when a follower stops counting on a source.
	upstreamSilence = 100 * time.Millisecond
	// subscription is how long after its last pull a follower is pushed to.
	subscription = 2 * upstreamSilence
	// eagerSearch is how long a follower that has lost its sources may look for one at every poll.
	eagerSearch = MaxStaleness
	// searchers is how many of a region's followers otherwise look at any one poll.
	searchers = 24
	// settling is how long a follower keeps its time rather than take a voter's guess. A sample lasts longer.
	settling = time.Second
)

// follower is pushed to by its first sources that are fresh. The first of them feeds it, and it polls the rest. It turns to a stand-in while none is fresh.
type follower struct {
	*Gossip
	sources  []source
	standIn  source
	nextPoll time.Duration
	searches int
	// settledAt is when a voter last gave it a time that was more than a guess, or else when it started.
	settledAt time.Duration
}

// source is a relay that a follower pulls from.
type source struct {
	id roster.RelayID
	// heardAt is when it last replied, and freshAt when it was also fresh.
	heardAt, freshAt time.Duration
	pulledAt         time.Duration
}

func newFollower(g *Gossip) *follower {
	h := g.host
	f := &follower{Gossip: g, nextPoll: h.Now, settledAt: h.Now, standIn: source{freshAt: freshness.Never}}
	for _, id := range peers.Sources(h.Roster, h.Self) {
		f.sources = append(f.sources, source{id: id, heardAt: h.Now, freshAt: h.Now, pulledAt: freshness.Never})
	}
	return f
}

// inUse returns as many of the sources as it takes to have enough that are fresh.
func (f *follower) inUse() []source {
	fresh := 0
	for i, s := range f.sources {
		if f.host.Now-s.freshAt <= subscription {
			if fresh++; fresh == paths {
				return f.sources[:i+1]
			}
		}
	}
	return f.sources
}

// feeder returns the first source that is fresh, or else that answers.
func (f *follower) feeder() *source {
	at := slices.IndexFunc(f.sources, func(s source) bool { return f.host.Now-s.freshAt <= upstreamSilence })
	if at < 0 {
		at = slices.IndexFunc(f.sources, func(s source) bool { return f.host.Now-s.heardAt <= upstreamSilence })
	}
	return &f.sources[max(at, 0)]
}

// latest returns when any source last replied, and when any was last fresh.
func (f *follower) latest() (heardAt, freshAt time.Duration) {
	heardAt, freshAt = freshness.Never, freshness.Never
	for _, s := range f.sources {
		heardAt, freshAt = max(heardAt, s.heardAt), max(freshAt, s.freshAt)
	}
	return heardAt, freshAt
}

func (f *follower) tick() {
	h := f.host
	f.shareHops()
	f.pullSources(f.feedOverdue())
	if _, freshAt := f.latest(); !h.Due(freshAt+upstreamSilence) || !h.Due(f.nextPoll) {
		return
	}
	f.nextPoll = h.After(pollInterval)
	if f.hasStandIn() {
		f.pull(host.Direct(f.standIn.id))
	}
	if f.maySearch() && (!f.hasStandIn() || h.Roster.RegionOf(f.standIn.id) != h.Self.Region) {
		f.pull(host.Direct(f.anyOf(f.votersUp(h.Self.Region))))
		f.pull(host.Direct(f.anyOf(f.votersUp(f.otherRegion()))))
	}
}

func (f *follower) feedOverdue() time.Duration { return f.calmRound() + host.LateTimer }

// pullSources pulls from those that have had no pull for a time. One that waits for
// a feed replaces the last, so a feeder that wakes from a stall answers each follower once.
func (f *follower) pullSources(after time.Duration) {
	h := f.host
	for i := range f.inUse() {
		s := &f.sources[i]
		if h.Now >= s.pulledAt+after {
			if s.pulledAt = h.Now; f.mayPull(host.Direct(s.id)) {
				pull := f.pullOf(s.id, f.depthFor(s.id))
				pull.Patient = s == f.feeder()
				h.SendExactly(host.Direct(s.id), pull)
			}
		}
		h.WakeAt(s.pulledAt + f.feedOverdue())
	}
}

// otherRegion returns each other region in turn. Draws could miss all that are up for long enough to go stale.
func (f *follower) otherRegion() roster.Region {
	regions := int(f.host.Roster.Regions())
	f.searches++
	return roster.Region((int(f.host.Self.Region) + 1 + (int(f.host.Self.ID)+f.searches)%max(regions-1, 1)) % regions)
}

// maySearch rations the search for a stand-in. When the voters are overloaded every follower
// goes stale at once, and a searching crowd would keep them so. Only those that cannot leave
// it to their sources are eager, and only while they can still serve.
func (f *follower) maySearch() bool {
	h := f.host
	heardAt, freshAt := f.latest()
	onItsOwn := h.Roster.Votes(f.sources[0].id) || h.Now-heardAt >= upstreamSilence
	eager := onItsOwn && h.Now-max(freshAt, f.standIn.freshAt) <= eagerSearch
	return eager || h.Random.IntN(len(h.Roster.Followers(h.Self.Region))) < searchers
}

func (f *follower) hasStandIn() bool {
	return f.host.Now-f.standIn.freshAt <= upstreamSilence+f.host.RoundTripTo(f.standIn.id)
}

// takeTime passes over a voter that has just started, and has only its own clock. One that stays unsettled is in a tie, and is followed.
func (f *follower) takeTime(from host.Route, state *message.State) {
	h := f.host
	if state.Settled {
		f.settledAt = h.Now
	} else if h.Roster.Votes(from.Peer) && h.Now < f.settledAt+settling {
		return
	}
	f.sample(from, state, state.Network)
	f.clock.Inherit(from.Peer, state.TimeDoubt)
}

// heard follows a source's reply with the next pull. It keeps the nearest other relay that has given a fresh one as the stand-in.
func (f *follower) heard(from host.Route, state *message.State) {
	h, peer := f.host, from.Peer
	at := slices.IndexFunc(f.sources, func(s source) bool { return s.id == peer })
	if at < 0 || peer == f.feeder().id { // the others are heard too seldom to bring a correction in time
		f.takeTime(from, state)
	}
	if h.Now-state.Asked.At >= goingStale {
		return // a reply that sat in a queue says nothing of its sender now
	}
	fresh := f.freshness.Within(state.Freshness, f.SlotToServe(), goingStale)
	if at < 0 {
		if fresh && (peer == f.standIn.id || !f.hasStandIn() || h.RoundTripTo(peer) < h.RoundTripTo(f.standIn.id)) {
			f.standIn = source{id: peer, heardAt: h.Now, freshAt: h.Now}
		}
		return
	}
	s := &f.sources[at]
	if s.heardAt = h.Now; fresh {
		s.freshAt = h.Now
	}
	if state.Asked.At == s.pulledAt && s == f.feeder() {
		s.pulledAt = freshness.Never
		f.pullSources(f.feedOverdue() - pollInterval) // with the polls that would soon need a wake-up of their own
	}
}
