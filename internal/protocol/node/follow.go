package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/register"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
)

// upstreamSilence is when a follower looks for another upstream, and an
// upstream stops pushing to a follower.
const upstreamSilence = 100 * time.Millisecond

const (
	// eagerSearch is how long a follower with no fresh source looks for one at every poll.
	eagerSearch = time.Second
	// searchersPerVoter is how many of a region's followers go on to look at any one poll.
	searchersPerVoter = 8
)

// source is a relay that a follower pulls from.
type source struct {
	id roster.RelayID
	// freshAt is when it last replied and was fresh.
	freshAt time.Duration
}

// subscriber is a follower that pulls from this relay, and gets its news pushed.
type subscriber struct {
	id       roster.RelayID
	pulledAt time.Duration
}

func (n *Node) pullUpstream() {
	g := &n.gossip
	n.pull(direct(g.upstream.id))
	if n.now-g.upstream.freshAt <= upstreamSilence {
		return
	}
	if n.hasStandIn() {
		n.pull(direct(g.standIn.id))
	}
	if !n.maySearch() {
		return
	}
	if !n.hasStandIn() || n.roster.RegionOf(g.standIn.id) != n.self.Region {
		n.pull(direct(n.anyVoter(n.self.Region)))
		n.pull(direct(n.anyVoter(roster.Region(n.random.IntN(int(n.roster.Regions()))))))
	}
}

// maySearch rations the search for a stand-in. When the voters themselves are stale,
// every follower searches at once, and a crowd must not swamp them. Voters that
// merely vouch for no open auction yet, as after a cold start, are not stale.
func (n *Node) maySearch() bool {
	g, region := &n.gossip, n.self.Region
	lost := n.now - max(g.upstream.freshAt, g.standIn.freshAt, n.freshness.Majority(noSlot-1))
	return lost <= eagerSearch || n.random.IntN(len(n.roster.Followers(region))) < searchersPerVoter*len(n.roster.Voters(region))
}

func (n *Node) hasStandIn() bool {
	standIn := n.gossip.standIn
	return n.now-standIn.freshAt <= upstreamSilence+n.roundTripTo(standIn.id)
}

// noteFreshSource keeps the nearest relay that has given a follower a fresh reply as its stand-in.
func (n *Node) noteFreshSource(peer roster.RelayID) {
	g := &n.gossip
	if peer == g.upstream.id {
		g.upstream.freshAt = n.now
	} else if peer == g.standIn.id || !n.hasStandIn() || n.roundTripTo(peer) < n.roundTripTo(g.standIn.id) {
		g.standIn = source{id: peer, freshAt: n.now}
	}
}

func (n *Node) subscribe(from route) {
	member, _ := n.roster.Member(from.peer)
	if member.Voter || member.Region != n.self.Region {
		return
	}
	g := &n.gossip
	if at := slices.IndexFunc(g.downstream, func(s subscriber) bool { return s.id == from.peer }); at >= 0 {
		g.downstream[at].pulledAt = n.now
	} else {
		g.downstream = append(g.downstream, subscriber{id: from.peer, pulledAt: n.now})
	}
}

// pushDownstream passes a step that improved the register on to this relay's followers.
func (n *Node) pushDownstream(step register.Step) {
	g := &n.gossip
	g.downstream = slices.DeleteFunc(g.downstream, func(s subscriber) bool { return n.now-s.pulledAt > upstreamSilence })
	if len(g.downstream) == 0 {
		return
	}
	followers := make([]roster.RelayID, len(g.downstream))
	for i, s := range g.downstream {
		followers[i] = s.id
	}
	stored := n.describeStep(step)
	n.broadcast(followers, &stored)
}
