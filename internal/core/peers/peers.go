// Package peers keeps a relay's best guess at who is up and how far away, and
// chooses schedulers, holders and gossip partners from it. A wrong guess costs time,
// never an answer.
package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// RegionSilence allows for news that has crossed the longest link twice.
	RegionSilence = 600 * time.Millisecond
	// newsOverdue is about the longest that gossip takes to spread a reply from a region.
	newsOverdue = 160 * time.Millisecond
	// feedRound is the longest that a follower goes without news while all is well.
	feedRound = 70 * time.Millisecond
)

type presence struct {
	voters [roster.MaxVotersPerRegion]message.Abilities
	at     time.Duration
}

// View is one relay's picture of the network.
type View struct {
	roster  *roster.Roster
	self    roster.Member
	regions []presence
	// paths has the way to each region, and then to each voter of this relay's own. A voter
	// works them out from its links, and a follower takes those to the regions from its upstream.
	paths  []message.Path
	links  []link
	strain strain
	lag    lag
	// between has a row of round trips for each region.
	between []time.Duration
	// fedAt is when a follower last had news.
	fedAt time.Duration
}

// NewView returns a view in which nobody has been heard from.
func NewView(r *roster.Roster, self roster.Member) *View {
	v := &View{roster: r, self: self, between: slices.Repeat([]time.Duration{unmeasured}, int(r.Regions())*int(r.Regions()))}
	for range r.Regions() {
		v.regions = append(v.regions, presence{at: freshness.Never})
		v.links = append(v.links, newLink(unmeasured))
	}
	v.links[self.Region].roundTrip = 0
	for range r.Voters(self.Region) {
		v.links = append(v.links, newLink(0))
	}
	for i := range v.links {
		v.paths = append(v.paths, v.links[i].path(0))
	}
	return v
}

func (v *View) seat(voter roster.RelayID) (roster.Region, int) { return v.roster.Seat(voter) }

// Heard takes in the hints of a State.
func (v *View) Heard(from roster.RelayID, state *message.State, now time.Duration) {
	region, seat := v.seat(from)
	switch at, linked := v.place(from); {
	case !v.self.Voter && region == v.self.Region:
		copy(v.paths[:len(v.regions)], state.Paths)
		copy(v.between, state.Links)
		v.fedAt = now
	case linked:
		v.noteLinks(region, state.Paths)
		v.links[at].measure(state, now)
		v.paths[at] = v.links[at].path(now)
		if region == v.self.Region {
			v.regions[region].voters[seat] = state.Abilities
		}
	}
	for r, p := range state.Presence[:min(len(state.Presence), len(v.regions))] {
		firstHand := v.self.Voter && roster.Region(r) == v.self.Region
		if news := (presence{voters: p.Voters, at: state.WrittenAfter() - p.Age}); !firstHand && v.supersedes(roster.Region(r), news) {
			v.regions[r] = news
		}
	}
}

// supersedes prefers the latest news of a region. But a voter that is cut off from
// its neighbours reports them all down, and is believed only once they fall silent.
func (v *View) supersedes(region roster.Region, news presence) bool {
	mostUp := func(p presence) bool {
		return v.roster.MostVoters(region, func(id roster.RelayID) bool { _, seat := v.seat(id); return p.voters[seat] != 0 })
	}
	held := v.regions[region]
	switch {
	case news.voters == held.voters || mostUp(news) == mostUp(held):
		return news.at > held.at
	case mostUp(held):
		return news.at > held.at+RegionSilence/2
	}
	return news.at > held.at-RegionSilence/2
}

// Refresh updates a voter's first-hand view of its own region, and of its links.
func (v *View) Refresh(own message.Abilities, now time.Duration) {
	region, ownSeat := v.seat(v.self.ID)
	if ownSeat < 0 {
		return
	}
	p := &v.regions[region]
	p.voters[ownSeat], p.at = own, now
	for at := range v.links {
		v.paths[at] = v.links[at].path(now)
	}
	for seat, path := range v.paths[len(v.regions):] {
		if path.Cut && path.Hop == nil {
			p.voters[seat] = 0
		}
	}
}

// Describe fills in the hints of a State.
func (v *View) Describe(state *message.State, now time.Duration) {
	state.Paths, state.Reach = slices.Clone(v.paths[:len(v.regions)]), v.Reach(now)
	state.Presence = make([]message.Presence, len(v.regions))
	for r, p := range v.regions {
		state.Presence[r] = message.Presence{Voters: p.voters, Age: now - p.at}
	}
}

// Able reports whether a relay is a voter that was lately able to do a job.
func (v *View) Able(id roster.RelayID, job message.Abilities, now time.Duration) bool {
	region, seat := v.seat(id)
	return seat >= 0 && v.Reachable(region, now) && v.regions[region].voters[seat]&job == job
}

// Reachable reports whether a region has been heard from lately.
func (v *View) Reachable(region roster.Region, now time.Duration) bool {
	return now-v.regions[region].at <= RegionSilence
}

// Quiet reports whether news of a region is overdue.
func (v *View) Quiet(region roster.Region, now time.Duration) bool {
	if !v.self.Voter { // its upstream may have heard since
		now = max(v.fedAt, now-feedRound)
	}
	return now-v.regions[region].at > v.RoundTrip(region)+newsOverdue+2*v.Queueing()
}

// Nearest returns the reachable regions, nearest first.
func (v *View) Nearest(now time.Duration) (regions []roster.Region) {
	for region := range v.roster.Regions() {
		if v.Reachable(region, now) {
			regions = append(regions, region)
		}
	}
	slices.SortStableFunc(regions, func(a, b roster.Region) int { return cmp.Compare(v.RoundTrip(a), v.RoundTrip(b)) })
	return regions
}

// MajorityRoundTrip returns the round trip to the last of the nearest majority of regions.
func (v *View) MajorityRoundTrip(now time.Duration) time.Duration {
	return v.MajorityRoundTripWithout(0, now)
}

// MajorityRoundTripWithout leaves out some regions that seem lost.
func (v *View) MajorityRoundTripWithout(lost roster.Regions, now time.Duration) time.Duration {
	regions := slices.DeleteFunc(v.Nearest(now), lost.Has)
	if len(regions) < v.roster.Majority() {
		return unmeasured
	}
	return v.RoundTrip(regions[v.roster.Majority()-1])
}

// Reach returns how long a packet takes to the farthest voter in reach.
func (v *View) Reach(now time.Duration) (oneWay time.Duration) {
	for region := range v.roster.Regions() {
		if v.Reachable(region, now) {
			oneWay = max(oneWay, v.RoundTrip(region)/2)
		}
	}
	for _, neighbour := range v.paths[len(v.regions):] {
		if neighbour.Hop != nil {
			oneWay = max(oneWay, neighbour.RoundTrip/2)
		}
	}
	return oneWay
}

// Farthest returns how long a packet may take to the farthest region, in reach or not.
func (v *View) Farthest() (oneWay time.Duration) {
	for region := range v.roster.Regions() {
		oneWay = max(oneWay, v.RoundTrip(region)/2)
	}
	return oneWay
}

// VotersUp returns the voters of a region that answer, always in the same order.
func (v *View) VotersUp(region roster.Region, now time.Duration) []roster.RelayID {
	return v.AbleVoters(region, 0, message.Answers, now)
}

// PromptFirst moves the voters that are behind with their work to the end of a list, and counts the others.
// If most are behind then the load is to blame, and moving it would only add to it.
func (v *View) PromptFirst(voters []roster.RelayID, needs message.Abilities, now time.Duration) (sorted []roster.RelayID, prompt int) {
	var behind []roster.RelayID
	for _, id := range voters {
		if v.Able(id, needs, now) {
			sorted = append(sorted, id)
		} else {
			behind = append(behind, id)
		}
	}
	if len(behind) > len(sorted) {
		return voters, len(sorted)
	}
	return append(sorted, behind...), len(sorted)
}

// AbleVoters returns the voters of a region that can do a job. The offset picks their order.
func (v *View) AbleVoters(region roster.Region, offset uint64, job message.Abilities, now time.Duration) []roster.RelayID {
	voters := v.roster.Voters(region)
	n := uint64(len(voters))
	able := make([]roster.RelayID, 0, n)
	for place := range n {
		// Stepping back by two visits every seat, as there is an odd number of
		// them, and spreads the holders of different offsets evenly.
		id := voters[(offset+2*(n-place))%n]
		if v.Able(id, job, now) {
			able = append(able, id)
		}
	}
	return able
}
