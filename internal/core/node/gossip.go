package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// pollInterval is how often a voter asks each voter of its region, and a
	// follower its upstream. A voter spaces its polls evenly, so a lost receipt
	// is made good by a neighbour within a few milliseconds.
	pollInterval = 30 * time.Millisecond
	// Voters share what they pull from other regions, so the more of them
	// there are, the less often each needs to.
	pullIntervalPerVoter = 10 * time.Millisecond
	// goingStale is when a relay starts to try other ways of staying fresh.
	goingStale = 320 * time.Millisecond
)

// gossip is the state of anti-entropy.
type gossip struct {
	nextPoll, nextPull time.Duration
	polls, pulls       int
	// neighbours are the other voters of a voter's region.
	neighbours []roster.RelayID
	// replies holds each neighbour's latest reply, and last of all this voter's own.
	replies []freshness.Mark
	// repliers holds the voter of each region that last replied over a direct link.
	repliers map[roster.Region]roster.RelayID

	// A follower turns to a stand-in while its upstream is silent or stale.
	upstream, standIn source
	downstream        []subscriber
}

func (n *Node) newGossip(now time.Duration) gossip {
	g := gossip{nextPoll: now, nextPull: now, standIn: source{freshAt: freshness.Never}}
	if !n.Self.Voter {
		g.upstream = source{id: peers.Upstream(n.Roster, n.Self), heardAt: now, freshAt: now}
		return g
	}
	g.repliers = map[roster.Region]roster.RelayID{}
	for _, voter := range n.Roster.Voters(n.Self.Region) {
		if voter != n.Self.ID {
			g.neighbours = append(g.neighbours, voter)
		}
		g.replies = append(g.replies, freshness.Mark{From: noSlot, At: freshness.Never})
	}
	return g
}

func (n *Node) tickGossip() {
	g := &n.gossip
	if !n.Self.Voter {
		if n.Due(g.nextPoll) {
			g.nextPoll = n.After(pollInterval)
			n.pullUpstream()
		}
		return
	}
	if len(g.neighbours) > 0 && n.Due(g.nextPoll) {
		g.nextPoll = n.After(pollInterval / time.Duration(len(g.neighbours)))
		n.pollNeighbour()
	}
	if n.Due(g.nextPull) {
		// The jitter keeps a region's voters from falling into step.
		interval := pollInterval + pullIntervalPerVoter*time.Duration(len(g.replies))
		g.nextPull = n.After(interval*3/4 + time.Duration(n.Random.Int64N(int64(interval/2))))
		g.pulls++
		for region := range n.Roster.Regions() {
			if region != n.Self.Region {
				n.pull(host.Direct(n.partnerIn(region)))
			}
		}
	}
}

func (n *Node) pollNeighbour() {
	g := &n.gossip
	g.polls++
	neighbour := g.neighbours[g.polls%len(g.neighbours)]
	n.pull(host.Direct(neighbour))
	if n.Now-n.freshness.Region(n.Self.Region, n.slotToServe()) > goingStale && n.Random.IntN(4) == 0 {
		n.pull(n.Detour(neighbour))
	}
}

// partnerIn picks the voter to pull from. Every other time it is one whose link has
// just worked, since a voter that is up may still be out of this one's reach.
func (n *Node) partnerIn(region roster.Region) roster.RelayID {
	if last, known := n.gossip.repliers[region]; known && n.gossip.pulls%2 == 0 && n.Peers.Able(last, message.Answers, n.Now) {
		return last
	}
	return n.anyVoter(region)
}

// anyVoter picks one of a region's voters, preferring one that is up. If most
// seem down, that may be only the word of one that is cut off from the rest.
func (n *Node) anyVoter(region roster.Region) roster.RelayID {
	voters := n.Peers.Lineup(region, peers.Lane{}, message.Answers, n.Now)
	if 2*len(voters) < len(n.Roster.Voters(region)) {
		voters = n.Roster.Voters(region)
	}
	return voters[n.Random.IntN(len(voters))]
}

func (n *Node) depthFor(peer roster.RelayID) register.Depth {
	if n.Roster.RegionOf(peer) == n.Self.Region {
		return register.AllSteps
	}
	return register.TopStep
}

func (n *Node) pull(from host.Route) { n.Send(from, n.newPull(n.depthFor(from.Peer))) }

func (n *Node) newPull(depth register.Depth) *message.Pull {
	pull := &message.Pull{Asked: n.Stamp(), TipVersions: n.tips.Versions(), Auctions: make([]message.Known, len(n.window.lots))}
	for i, l := range n.window.lots {
		pull.Auctions[i] = message.Known{Key: l.key, Opened: l.opening != nil, Register: l.register.Summarize(depth, n.Now)}
	}
	return pull
}

// onPull replies with every register's top step that the asker lacks, whatever
// this relay thinks of its parent: the asker may know of a reorg back.
func (n *Node) onPull(from host.Route, pull *message.Pull) {
	n.subscribe(from)
	n.refreshOwnRegion()
	n.Peers.Refresh(n.abilities(), n.Now)
	state := &message.State{
		Asked:       pull.Asked,
		VouchesFrom: n.vouchesFrom(),
		Newest:      max(n.window.newest, n.config.DiskSlot),
		Claims:      n.claims(),
		Pact:        n.handover.pact,
		Tips:        n.tips.NewerThan(pull.TipVersions),
		Freshness:   n.freshness.Reports(n.Now),
		Abilities:   n.abilities(),
		Wall:        n.Wall,
		Network:     n.NetworkTime,
	}
	n.Peers.Describe(state, n.Now)
	for _, l := range n.window.lots {
		var known message.Known
		if at := slices.IndexFunc(pull.Auctions, func(k message.Known) bool { return k.Key == l.key }); at >= 0 {
			known = pull.Auctions[at]
		}
		if l.opening != nil && !known.Opened {
			state.Openings = append(state.Openings, *l.opening)
		}
		for _, step := range l.register.MissingFrom(known.Register, n.depthFor(from.Peer)) {
			state.Steps = append(state.Steps, n.describeStep(step))
		}
	}
	n.Send(from, state)
}

func (n *Node) onState(from host.Route, state *message.State) {
	if state.Asked.Boot != n.Boot {
		return
	}
	for _, opening := range state.Openings {
		n.open(opening)
	}
	for i := range state.Steps {
		n.onStored(&state.Steps[i])
	}
	for _, claimed := range state.Claims {
		n.mergeClaim(claimed)
	}
	n.mergePact(state.Pact)
	for _, tip := range state.Tips {
		n.tips.Merge(tip, n.Wall)
	}

	// Only now, with the whole reply merged, is this relay as fresh as the sender.
	n.freshness.Adopt(state.Freshness, state.Asked.At)
	if at := slices.Index(n.gossip.neighbours, from.Peer); at >= 0 && state.Asked.At > n.gossip.replies[at].At {
		n.gossip.replies[at] = freshness.Mark{From: state.VouchesFrom, At: state.Asked.At}
	}
	n.recoverFrom(from.Peer, state)
	n.refreshOwnRegion()

	n.takeHints(from, state)
	n.tickServing()
}

// refreshOwnRegion counts this voter's own, always current, reply to its poll.
func (n *Node) refreshOwnRegion() {
	if replies := n.gossip.replies; n.Self.Voter {
		replies[len(replies)-1] = freshness.Mark{From: n.vouchesFrom(), At: n.Now}
		n.freshness.Poll(n.Self.Region, replies)
	}
}

func (n *Node) takeHints(from host.Route, state *message.State) {
	n.Peers.Heard(from.Peer, state, from.Hop == from.Peer, n.Now)
	if from.Hop != from.Peer {
		return
	}
	if n.Self.Voter {
		n.gossip.repliers[n.Roster.RegionOf(from.Peer)] = from.Peer
		n.clock.Sample(from.Peer, state.Wall, state.Asked.At, n.Now)
		return
	}
	n.clock.Sample(from.Peer, state.Network, state.Asked.At, n.Now)
	// A reply that sat in a queue says nothing of its sender now.
	if n.Now-state.Asked.At < goingStale {
		n.noteSource(from.Peer, n.freshness.Within(state.Freshness, n.slotToServe(), goingStale))
	}
}

func (n *Node) abilities() message.Abilities {
	abilities := message.Answers
	if n.writable {
		abilities |= message.Holds
	}
	if n.feedConnected {
		abilities |= message.Publishes
	}
	return abilities
}

func (n *Node) describeStep(step register.Step) message.Stored {
	return message.Stored{Bid: *step.Bid, Reveal: step.Reveal, Holders: slices.Clip(n.window.records[step.Bid.ID].holders)}
}
