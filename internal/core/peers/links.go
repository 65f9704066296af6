package peers

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// unmeasured stands in for the round trip to a region that has never replied.
	unmeasured = 200 * time.Millisecond
	// No relay could stay fresh over a longer link than this, so more is a queue. An estimate
	// that kept it would slow every retry for as long as the region gave no direct reply.
	longestRoundTrip = 400 * time.Millisecond
	// linkSilence is how late a region's reply may be before its link counts as cut. It spans
	// three pulls, so that loss does not pass for a cut. A detour is forgotten as soon.
	linkSilence = 500 * time.Millisecond
)

// link is what a voter has measured of the way to another region.
type link struct {
	roundTrip time.Duration
	// unansweredSince is the first pull since the last direct reply, if there has been one.
	unansweredSince *time.Duration
	// detour is the shortest way through a voter of a third region, which last said so at detourAt.
	detour   message.Path
	detourAt time.Duration
	// neighbour is the next resort: a voter of this relay's own region whose link worked at neighbourAt.
	neighbour   message.Path
	neighbourAt time.Duration
	// follower is the last: one at either end of the link, which forwarded a message at followerAt.
	follower   *roster.RelayID
	followerAt time.Duration
	// reach is the region's own Reach.
	reach time.Duration
}

func newLink() link {
	return link{roundTrip: unmeasured, detourAt: freshness.Never, neighbourAt: freshness.Never, followerAt: freshness.Never}
}

// path returns the direct link, unless that is cut and there is a way round.
func (l *link) path(now time.Duration) message.Path {
	cut := l.unansweredSince != nil && now-*l.unansweredSince > l.roundTrip+linkSilence
	if cut && now-l.detourAt < linkSilence {
		return l.detour
	}
	if cut && now-l.neighbourAt < linkSilence {
		return l.neighbour
	}
	path := message.Path{RoundTrip: l.roundTrip, Reach: l.reach, Cut: cut}
	if cut && now-l.followerAt < linkSilence {
		path.Hop = l.follower
	}
	return path
}

// Pulled notes that a voter has asked another region for a direct reply.
func (v *View) Pulled(region roster.Region, now time.Duration) {
	if l := &v.links[region]; l.unansweredSince == nil {
		l.unansweredSince = new(now)
	}
}

// measure takes in a direct reply from another region, and the detours that its sender offers.
func (v *View) measure(from roster.RelayID, state *message.State, now time.Duration) {
	region := v.roster.RegionOf(from)
	l := &v.links[region]
	// Quick to fall and slow to rise, so that a queue does not pass for distance.
	sample := min(state.RoundTrip(now), longestRoundTrip)
	l.roundTrip = min(sample, l.roundTrip+(min(sample, 2*l.roundTrip+time.Millisecond)-l.roundTrip)/8)
	l.unansweredSince, l.reach = nil, state.Reach
	v.paths[region] = l.path(now)

	for to, onward := range state.Paths[:min(len(state.Paths), len(v.links))] {
		if onward.Cut || roster.Region(to) == region {
			continue
		}
		far, total := &v.links[to], l.roundTrip+onward.RoundTrip
		if now-far.detourAt > linkSilence*2/3 || total <= far.detour.RoundTrip || v.roster.RegionOf(*far.detour.Hop) == region {
			far.detour, far.detourAt = message.Path{RoundTrip: total, Cut: true, Hop: &from}, now
		}
	}
}

// noteNeighboursLinks takes in the regions that a voter of this relay's own region reaches directly.
func (v *View) noteNeighboursLinks(from roster.RelayID, state *message.State, now time.Duration) {
	for to, onward := range state.Paths[:min(len(state.Paths), len(v.links))] {
		if l := &v.links[to]; !onward.Cut {
			l.neighbour, l.neighbourAt = message.Path{RoundTrip: onward.RoundTrip, Reach: onward.Reach, Cut: true, Hop: &from}, now
		}
	}
}

// Detoured notes that a voter of this relay's own region answers only through a hop, and keeps the nearer of two.
func (v *View) Detoured(neighbour, hop roster.RelayID, now time.Duration) {
	_, seat := v.seat(neighbour)
	l, roundTrip := &v.neighbours[seat], v.RoundTrip(v.roster.RegionOf(hop))
	if l.detour.Hop == nil || now-l.detourAt > linkSilence || roundTrip <= l.detour.RoundTrip {
		l.detour, l.detourAt = message.Path{RoundTrip: roundTrip, Cut: true, Hop: &hop}, now
	}
}

// Forwarded notes the relay through which a peer's message came, in case it is a follower with links that the voters lack.
func (v *View) Forwarded(peer, hop roster.RelayID, now time.Duration) {
	region, seat := v.seat(hop)
	far := v.roster.RegionOf(peer)
	if hop != peer && seat < 0 && far != v.self.Region && (region == far || region == v.self.Region) {
		v.links[far].follower, v.links[far].followerAt = new(hop), now
	}
}

// Follower returns the follower through which a region is reached, and whether no voter has a way to it.
func (v *View) Follower(region roster.Region) (hop *roster.RelayID, needed bool) {
	path := v.paths[region]
	if !path.Cut || path.Hop != nil && path.Hop != v.links[region].follower {
		return nil, false
	}
	return path.Hop, true
}

// UsesFollowers reports whether any region is reached through a follower.
func (v *View) UsesFollowers() bool {
	for region := range v.roster.Regions() {
		if hop, _ := v.Follower(region); hop != nil {
			return true
		}
	}
	return false
}

// Hop returns the relay to which a message for a peer should go: the peer
// itself, or a relay that can forward it if the link is cut.
func (v *View) Hop(peer roster.RelayID) roster.RelayID {
	region, seat := v.seat(peer)
	path := v.paths[region]
	if region == v.self.Region && seat >= 0 {
		path = v.neighbours[seat].detour
	}
	if path.Hop == nil || *path.Hop == v.self.ID {
		return peer
	}
	return *path.Hop
}

// RoundTrip returns the measured round trip to a region, by the way that messages take.
func (v *View) RoundTrip(region roster.Region) time.Duration { return v.paths[region].RoundTrip }

// ReachFrom returns what Reach is in a region, or zero if that is not known.
func (v *View) ReachFrom(region roster.Region, now time.Duration) time.Duration {
	if region == v.self.Region {
		return v.Reach(now)
	}
	return v.paths[region].Reach
}
