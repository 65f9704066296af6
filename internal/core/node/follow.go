package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// upstreamSilence is when a follower looks for another upstream, and an
// upstream stops pushing to a follower.
const upstreamSilence = 100 * time.Millisecond

const (
	// eagerSearch is how long a follower that has lost its source may look for one at every poll.
	eagerSearch = maxStaleness
	// searchers is how many of a region's followers otherwise look at any one poll.
	searchers = 24
)

// source is a relay that a follower pulls from.
type source struct {
	id roster.RelayID
	// heardAt is when it last replied, and freshAt when it was also fresh.
	heardAt, freshAt time.Duration
}

// subscriber is a follower that pulls from this relay, and gets its news pushed.
type subscriber struct {
	id       roster.RelayID
	pulledAt time.Duration
}

func (n *Node) pullUpstream() {
	g := &n.gossip
	n.pull(host.Direct(g.upstream.id))
	if n.Now-g.upstream.freshAt <= upstreamSilence {
		return
	}
	if n.hasStandIn() {
		n.pull(host.Direct(g.standIn.id))
	}
	if !n.maySearch() {
		return
	}
	if !n.hasStandIn() || n.Roster.RegionOf(g.standIn.id) != n.Self.Region {
		n.pull(host.Direct(n.anyVoter(n.Self.Region)))
		n.pull(host.Direct(n.anyVoter(roster.Region(n.Random.IntN(int(n.Roster.Regions()))))))
	}
}

// maySearch rations the search for a stand-in. When the voters are overloaded every follower
// goes stale at once, and a searching crowd would keep them so. Only those that cannot leave
// it to their upstream are eager, and only while they can still serve.
func (n *Node) maySearch() bool {
	g := &n.gossip
	upstream, _ := n.Roster.Member(g.upstream.id)
	onItsOwn := upstream.Voter || n.Now-g.upstream.heardAt > upstreamSilence
	eager := onItsOwn && n.Now-max(g.upstream.freshAt, g.standIn.freshAt) <= eagerSearch
	return eager || n.Random.IntN(len(n.Roster.Followers(n.Self.Region))) < searchers
}

func (n *Node) hasStandIn() bool {
	standIn := n.gossip.standIn
	return n.Now-standIn.freshAt <= upstreamSilence+n.RoundTripTo(standIn.id)
}

// noteSource keeps the nearest relay that has given a follower a fresh reply as its stand-in.
func (n *Node) noteSource(peer roster.RelayID, fresh bool) {
	g := &n.gossip
	replied := source{id: peer, heardAt: n.Now, freshAt: n.Now}
	switch {
	case peer == g.upstream.id && fresh:
		g.upstream = replied
	case peer == g.upstream.id:
		g.upstream.heardAt = n.Now
	case fresh && (peer == g.standIn.id || !n.hasStandIn() || n.RoundTripTo(peer) < n.RoundTripTo(g.standIn.id)):
		g.standIn = replied
	}
}

func (n *Node) subscribe(from host.Route) {
	member, _ := n.Roster.Member(from.Peer)
	if member.Voter || member.Region != n.Self.Region {
		return
	}
	g := &n.gossip
	if at := slices.IndexFunc(g.downstream, func(s subscriber) bool { return s.id == from.Peer }); at >= 0 {
		g.downstream[at].pulledAt = n.Now
	} else {
		g.downstream = append(g.downstream, subscriber{id: from.Peer, pulledAt: n.Now})
	}
}

// pushDownstream passes a step that improved the register on to this relay's followers.
func (n *Node) pushDownstream(step register.Step) {
	g := &n.gossip
	g.downstream = slices.DeleteFunc(g.downstream, func(s subscriber) bool { return n.Now-s.pulledAt > upstreamSilence })
	if len(g.downstream) == 0 {
		return
	}
	followers := make([]roster.RelayID, len(g.downstream))
	for i, s := range g.downstream {
		followers[i] = s.id
	}
	stored := n.describeStep(step)
	n.Broadcast(followers, &stored)
}
