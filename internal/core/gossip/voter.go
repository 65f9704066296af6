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
	// pollInterval is how often a voter asks each voter of its region, and a
	// follower its upstream. A voter spaces its polls evenly, so a lost receipt
	// is made good by a neighbour within a few milliseconds.
	pollInterval = 30 * time.Millisecond
	// Voters share what they pull from other regions, so the more of them
	// there are, the less often each needs to.
	pullIntervalPerVoter = 10 * time.Millisecond
)

// voter polls the voters of its own region, and pulls from one in each of the others.
type voter struct {
	*Gossip
	nextPoll, nextPull time.Duration
	polls, pulls       int
	// neighbours are the other voters of its region.
	neighbours []roster.RelayID
	// replies holds each neighbour's latest reply, and last of all this voter's own.
	replies []freshness.Mark
	// repliers holds the voter of each region that last replied over a direct link.
	repliers map[roster.Region]roster.RelayID
}

func newVoter(g *Gossip) *voter {
	h := g.host
	v := &voter{Gossip: g, nextPoll: h.Now, nextPull: h.Now, repliers: map[roster.Region]roster.RelayID{}}
	for _, id := range h.Roster.Voters(h.Self.Region) {
		if id != h.Self.ID {
			v.neighbours = append(v.neighbours, id)
		}
		v.replies = append(v.replies, freshness.Mark{From: noSlot, At: freshness.Never})
	}
	return v
}

func (v *voter) tick() {
	h := v.host
	if len(v.neighbours) > 0 && h.Due(v.nextPoll) {
		v.nextPoll = h.After(pollInterval / time.Duration(len(v.neighbours)))
		v.pollNeighbour()
	}
	if h.Due(v.nextPull) {
		// The jitter keeps a region's voters from falling into step.
		interval := pollInterval + pullIntervalPerVoter*time.Duration(len(v.replies))
		v.nextPull = h.After(interval*3/4 + time.Duration(h.Random.Int64N(int64(interval/2))))
		v.pulls++
		for region := range h.Roster.Regions() {
			if region != h.Self.Region {
				v.pull(host.Direct(v.partnerIn(region)))
			}
		}
	}
}

func (v *voter) pollNeighbour() {
	h := v.host
	v.polls++
	neighbour := v.neighbours[v.polls%len(v.neighbours)]
	v.pull(host.Direct(neighbour))
	if h.Now-v.freshness.Region(h.Self.Region, v.SlotToServe()) > goingStale && h.Random.IntN(4) == 0 {
		v.pull(h.Detour(neighbour))
	}
}

// partnerIn picks the voter to pull from. Every other time it is one whose link has
// just worked, since a voter that is up may still be out of this one's reach.
func (v *voter) partnerIn(region roster.Region) roster.RelayID {
	if last, known := v.repliers[region]; known && v.pulls%2 == 0 && v.host.Peers.Able(last, message.Answers, v.host.Now) {
		return last
	}
	return v.anyVoter(region)
}

// anyVoter picks one of a region's voters, preferring one that is up. If most
// seem down, that may be only the word of one that is cut off from the rest.
func (g *Gossip) anyVoter(region roster.Region) roster.RelayID {
	h := g.host
	voters := h.Peers.Lineup(region, peers.Lane{}, message.Answers, h.Now)
	if 2*len(voters) < len(h.Roster.Voters(region)) {
		voters = h.Roster.Voters(region)
	}
	return voters[h.Random.IntN(len(voters))]
}

// heard counts a reply that has been merged.
func (v *voter) heard(from host.Route, state *message.State) {
	if at := slices.Index(v.neighbours, from.Peer); at >= 0 && state.Asked.At > v.replies[at].At {
		v.replies[at] = freshness.Mark{From: state.VouchesFrom, At: state.Asked.At}
	}
	v.countReplies()
	if from.Hop == from.Peer {
		v.repliers[v.host.Roster.RegionOf(from.Peer)] = from.Peer
		v.clock.Sample(from.Peer, state.Wall, state.Asked.At, v.host.Now)
	}
}

// countReplies advances the own region's freshness. This voter's own reply is always current.
func (v *voter) countReplies() {
	v.replies[len(v.replies)-1] = freshness.Mark{From: v.parts.VouchesFrom(), At: v.host.Now}
	v.freshness.Poll(v.host.Self.Region, v.replies)
}
