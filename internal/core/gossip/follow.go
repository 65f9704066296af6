package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// upstreamSilence is when a follower looks for another upstream.
	upstreamSilence = 100 * time.Millisecond
	// subscription is how long after its last pull a follower is pushed to.
	subscription = 2 * upstreamSilence
	// eagerSearch is how long a follower that has lost its source may look for one at every poll.
	eagerSearch = MaxStaleness
	// searchers is how many of a region's followers otherwise look at any one poll.
	searchers = 24
)

// follower pulls from its upstream, and turns to a stand-in while that is silent or stale.
type follower struct {
	*Gossip
	nextPoll          time.Duration
	upstream, standIn source
	searches          int
}

// source is a relay that a follower pulls from.
type source struct {
	id roster.RelayID
	// heardAt is when it last replied, and freshAt when it was also fresh.
	heardAt, freshAt time.Duration
}

func newFollower(g *Gossip) *follower {
	h := g.host
	return &follower{
		Gossip: g, nextPoll: h.Now, standIn: source{freshAt: freshness.Never},
		upstream: source{id: peers.Upstream(h.Roster, h.Self), heardAt: h.Now, freshAt: h.Now},
	}
}

func (f *follower) tick() {
	h := f.host
	if !h.Due(f.nextPoll) {
		return
	}
	f.nextPoll = h.After(pollInterval)
	f.shareHops()
	f.pull(host.Direct(f.upstream.id))
	if h.Now-f.upstream.freshAt <= upstreamSilence {
		return
	}
	if f.hasStandIn() {
		f.pull(host.Direct(f.standIn.id))
	}
	if f.maySearch() && (!f.hasStandIn() || h.Roster.RegionOf(f.standIn.id) != h.Self.Region) {
		f.pull(host.Direct(f.anyOf(f.votersUp(h.Self.Region))))
		f.pull(host.Direct(f.anyOf(f.votersUp(f.otherRegion()))))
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
// it to their upstream are eager, and only while they can still serve.
func (f *follower) maySearch() bool {
	h := f.host
	upstream, _ := h.Roster.Member(f.upstream.id)
	onItsOwn := upstream.Voter || h.Now-f.upstream.heardAt > upstreamSilence
	eager := onItsOwn && h.Now-max(f.upstream.freshAt, f.standIn.freshAt) <= eagerSearch
	return eager || h.Random.IntN(len(h.Roster.Followers(h.Self.Region))) < searchers
}

func (f *follower) hasStandIn() bool {
	return f.host.Now-f.standIn.freshAt <= upstreamSilence+f.host.RoundTripTo(f.standIn.id)
}

// heard keeps the nearest relay that has given a fresh reply as the stand-in.
func (f *follower) heard(from host.Route, state *message.State) {
	h, peer := f.host, from.Peer
	f.sample(from, state, state.Network)
	f.clock.Inherit(peer, state.TimeDoubt)
	if h.Now-state.Asked.At >= goingStale {
		return // a reply that sat in a queue says nothing of its sender now
	}
	replied := source{id: peer, heardAt: h.Now, freshAt: h.Now}
	switch fresh := f.freshness.Within(state.Freshness, f.SlotToServe(), goingStale); {
	case peer == f.upstream.id && fresh:
		f.upstream = replied
	case peer == f.upstream.id:
		f.upstream.heardAt = h.Now
	case fresh && (peer == f.standIn.id || !f.hasStandIn() || h.RoundTripTo(peer) < h.RoundTripTo(f.standIn.id)):
		f.standIn = replied
	}
}
