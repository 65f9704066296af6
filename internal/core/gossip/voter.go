package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// pollsPerRound and the voter itself are a majority of the largest region. Polling them
// together makes the region's freshness new, and wakes the voter once.
const pollsPerRound = roster.MaxVotersPerRegion / 2

// voter polls voters of its own region in each round, and pulls from the other regions in turn.
type voter struct {
	*Gossip
	nextRound     time.Duration
	rounds, polls int
	// neighbours are the other voters of its region, from the next in the roster onward.
	neighbours []roster.RelayID
	// partners has an entry for each region.
	partners []partner
	// held are the pulls that wait for the poll at polledAt, or for the next.
	held     []heldPull
	polledAt time.Duration
	// others are all the other voters.
	others []roster.RelayID
	speaking
}

// partner is whom a voter pulls from in another region.
type partner struct {
	pulls int
	// hurriedAt is the last pull for a waiting proposer.
	hurriedAt time.Duration
	// repliers have replied since they were last pulled from, the latest last.
	repliers []roster.RelayID
}

func newVoter(g *Gossip) *voter {
	h := g.host
	voters := h.Roster.Voters(h.Self.Region)
	seat := slices.Index(voters, h.Self.ID)
	v := &voter{Gossip: g, nextRound: h.Now, rounds: seat, partners: make([]partner, h.Roster.Regions())}
	v.neighbours = slices.Concat(voters[seat+1:], voters[:seat])
	v.others = slices.DeleteFunc(slices.Clone(h.Roster.AllVoters()), func(id roster.RelayID) bool { return id == h.Self.ID })
	v.speaking = speaking{nextBeat: h.Now, tellAt: host.Forever}
	return v
}

func (v *voter) tick() {
	h := v.host
	v.pushWords()
	if !h.Due(v.nextRound) {
		return
	}
	// The jitter keeps a region's voters from falling into step.
	interval := v.round()
	v.nextRound = h.After(interval*7/8 + time.Duration(h.Random.Int64N(int64(interval/4))))
	v.rounds++
	v.shareHops()
	v.release(v.polledAt) // their poll has failed
	v.polledAt = h.Now
	v.pollNeighbours()
	// Voters share what they pull, so the more of them are up, the less often each needs to.
	cycle, regions := h.Roster.Count(h.Self.Region, v.linked)/3+1, int(h.Roster.Regions())
	for region := range h.Roster.Regions() {
		if region != h.Self.Region && ((v.rounds+int(region)*cycle/regions)%cycle == 0 || v.awaited(region)) {
			v.pullFrom(region)
		}
	}
}

// pollNeighbours polls the next neighbours that are up, the silent ones among them, and any whose reply is overdue.
func (v *voter) pollNeighbours() {
	h := v.host
	var room [roster.MaxVotersPerRegion]bool
	due := room[:len(v.neighbours)]
	for passed, up := 0, 0; passed < len(due) && up < pollsPerRound; passed++ {
		v.polls = (v.polls + 1) % len(due)
		if due[v.polls] = true; v.linked(v.neighbours[v.polls]) {
			up++
		}
	}
	// A silent neighbour is nearly always dead, so it is searched for only if a majority needs it.
	needed := !h.Roster.MostVoters(h.Self.Region, v.linked)
	for i, id := range v.neighbours {
		if due[i] || v.linked(id) && h.Peers.Owes(id) {
			v.pullAlong(id, needed, v.pull)
		}
	}
}

// linked reports whether a voter of this region answers directly.
func (v *voter) linked(id roster.RelayID) bool {
	return id == v.host.Self.ID || v.host.Peers.Able(id, message.Answers, v.host.Now) && !v.host.Peers.Cut(id)
}

// pullAlong pulls from a voter directly, even if that seems cut, as it may have healed. It then
// pulls by the next hop too, or if there is none and it is worth a search, by several.
func (v *voter) pullAlong(peer roster.RelayID, search bool, pull func(host.Route)) {
	h := v.host
	h.Peers.Pulled(peer, v.slipping(), h.Now)
	pull(host.Direct(peer))
	if hop := h.Peers.Hop(peer); hop != peer {
		pull(host.Route{Peer: peer, Hop: hop})
	} else if search {
		for _, hop := range h.Peers.Search(peer, h.Now, v.anyOf) {
			v.pull(host.Route{Peer: peer, Hop: hop})
		}
	}
}

func (g *Gossip) anyOf(relays []roster.RelayID) roster.RelayID {
	return relays[g.host.Random.IntN(len(relays))]
}

// successor returns the next voter of the region that this one has a link to.
func (v *voter) successor() (roster.RelayID, bool) {
	if at := slices.IndexFunc(v.neighbours, v.linked); at >= 0 {
		return v.neighbours[at], true
	}
	return 0, false
}

// pullFrom takes a region's voters in turn, so that the clock has a recent sample of each. One that
// is up may still be out of reach, so if it did not answer last time, the last to answer is asked too.
func (v *voter) pullFrom(region roster.Region) {
	p, voters := &v.partners[region], v.votersUp(region)
	p.pulls++
	next := voters[(p.pulls+int(v.host.Self.ID))%len(voters)]
	v.pullAlong(next, true, v.pullPatiently)
	if at := slices.Index(p.repliers, next); at >= 0 {
		p.repliers = slices.Delete(p.repliers, at, at+1)
	} else if len(p.repliers) > 0 {
		last := p.repliers[len(p.repliers)-1]
		v.pullPatiently(host.Route{Peer: last, Hop: v.host.Peers.Hop(last)})
	}
}

// votersUp returns a region's voters that seem up. If most seem down it returns them
// all, as that may be only the word of one that is cut off from the rest.
func (g *Gossip) votersUp(region roster.Region) []roster.RelayID {
	h := g.host
	if voters := h.Peers.VotersUp(region, h.Now); 2*len(voters) > len(h.Roster.Voters(region)) {
		return voters
	}
	return h.Roster.Voters(region)
}

// heard counts a reply that has been merged.
func (v *voter) heard(from host.Route, state *message.State) {
	h, region := v.host, v.host.Roster.RegionOf(from.Peer)
	if region == h.Self.Region {
		v.release(v.polledSince())
	}
	if state.PulledBy == nil || *state.PulledBy == h.Peers.Hop(from.Peer) {
		p := &v.partners[region]
		p.repliers = append(slices.DeleteFunc(p.repliers, func(id roster.RelayID) bool { return id == from.Peer }), from.Peer)
	}
	v.sample(from, state, state.Wall)
}
