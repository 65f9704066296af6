package peers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A voter has a next hop for each other region, and for each neighbour. Every reply says which way its pull
// came, so a voter learns what works outward, whichever way the reply returns. While its direct pulls
// go unanswered it searches, by pulling through several relays at once, and keeps the first that works.

const (
	// unmeasured stands in for the round trip to a region that has never replied.
	unmeasured = 200 * time.Millisecond
	// No relay could stay fresh over a longer link than this, so more is a queue. An estimate
	// that kept it would slow every retry for as long as the region gave no direct reply.
	longestRoundTrip = 400 * time.Millisecond
	// linkSilence is how late a region's reply may be before its link counts as cut. It spans
	// three pulls, so that loss does not pass for a cut. A hop is forgotten as soon.
	linkSilence = 500 * time.Millisecond
	// shortSilence is the same for a neighbour, which is asked again in every round.
	shortSilence = 100 * time.Millisecond

	answered = time.Duration(1 << 62)
)

// link is what a voter has measured of the way to another region, or to a neighbour.
type link struct {
	// unansweredSince is the first direct pull since the last that arrived, or answered.
	unansweredSince time.Duration
	cut             bool
	// hop forwarded a pull at hopAt.
	hop               roster.RelayID
	hopAt, searchedAt time.Duration
	// roundTrip is by the way that messages take, and reach is the far end's own Reach.
	roundTrip, reach time.Duration
	queue            queue
	receipts         receipts
}

func newLink(roundTrip time.Duration) link {
	return link{roundTrip: roundTrip, unansweredSince: answered, hopAt: freshness.Never, searchedAt: freshness.Never, queue: queue{sampledAt: freshness.Never}}
}

func (l *link) hasHop(now time.Duration) bool { return l.cut && now-l.hopAt < linkSilence }

func (l *link) path(now time.Duration) message.Path {
	path := message.Path{RoundTrip: l.roundTrip, Reach: l.reach, Cut: l.cut, Jitter: l.queue.excess}
	if l.hasHop(now) {
		path.Hop = new(l.hop)
	}
	return path
}

// measure takes in a reply.
func (l *link) measure(state *message.State, now time.Duration) {
	sample := min(state.RoundTrip(now), longestRoundTrip)
	switch hop := state.PulledBy; {
	case hop == nil:
		l.unansweredSince, l.cut = answered, false
		l.queue.sample(state.RoundTrip(now), now)
	case !l.cut || l.hasHop(now) && l.hop != *hop:
		return
	case !l.hasHop(now):
		l.roundTrip = sample
		fallthrough
	default:
		l.hop, l.hopAt = *hop, now
	}
	// Quick to fall and slow to rise, so that a queue does not pass for distance.
	l.roundTrip = min(sample, l.roundTrip+(min(sample, 2*l.roundTrip+time.Millisecond)-l.roundTrip)/8)
	l.reach = state.Reach
}

// place returns where in the table the way to a relay is. A follower of this relay's own region has none.
func (v *View) place(peer roster.RelayID) (at int, found bool) {
	region, seat := v.seat(peer)
	if region != v.self.Region {
		return int(region), true
	}
	return len(v.regions) + seat, seat >= 0
}

func (v *View) linkTo(peer roster.RelayID) *link {
	at, _ := v.place(peer)
	return &v.links[at]
}

// Pulled notes that this voter is sending another a direct pull, and judges the link by the earlier
// ones. A relay that is going stale cannot wait to be sure, so one pull that is late is then enough.
func (v *View) Pulled(voter roster.RelayID, goingStale bool, now time.Duration) {
	at, _ := v.place(voter)
	l, patience := &v.links[at], linkSilence
	if goingStale || at >= len(v.regions) {
		patience = shortSilence
	}
	l.unansweredSince = min(l.unansweredSince, now)
	l.cut = l.cut || now-l.unansweredSince > l.roundTrip+patience+2*v.Queueing()
	v.paths[at] = l.path(now)
}

// Owes reports whether a direct pull from a voter, or from its region if that is another, is unanswered.
func (v *View) Owes(voter roster.RelayID) bool { return v.linkTo(voter).unansweredSince != answered }

// Search returns the relays through which to pull from a voter that has no known way to it, if a search is due:
// a voter of each third region, a neighbour, and a follower at each end, whose links are their own.
func (v *View) Search(voter roster.RelayID, now time.Duration, pick func([]roster.RelayID) roster.RelayID) (hops []roster.RelayID) {
	l, far := v.linkTo(voter), v.roster.RegionOf(voter)
	if !l.cut || l.hasHop(now) || now-l.searchedAt < linkSilence {
		return nil
	}
	l.searchedAt = now
	offer := func(relays []roster.RelayID) {
		relays = slices.DeleteFunc(slices.Clone(relays), func(id roster.RelayID) bool { return id == v.self.ID || id == voter })
		if sound := slices.DeleteFunc(slices.Clone(relays), func(id roster.RelayID) bool { return !v.Able(id, message.Answers, now) }); len(sound) > 0 {
			relays = sound
		}
		if len(relays) > 0 {
			hops = append(hops, pick(relays))
		}
	}
	for region := range v.roster.Regions() {
		if region != far || region == v.self.Region {
			offer(v.roster.Voters(region))
		}
		if region == far || region == v.self.Region {
			offer(v.roster.Followers(region))
		}
	}
	return hops
}

// Cut reports whether direct messages to a relay seem not to arrive.
func (v *View) Cut(peer roster.RelayID) bool {
	at, found := v.place(peer)
	return found && v.paths[at].Cut
}

// HasWayToMost reports whether this relay knows a way, direct or by a next hop, to a majority of regions.
func (v *View) HasWayToMost() bool {
	return v.roster.MostRegions(func(region roster.Region) bool { return !v.paths[region].Cut || v.paths[region].Hop != nil })
}

// Hop returns the relay to which a message for a peer should go: the peer
// itself, or a relay that can forward it if the link is cut.
func (v *View) Hop(peer roster.RelayID) roster.RelayID {
	if at, found := v.place(peer); found && v.paths[at].Hop != nil && *v.paths[at].Hop != v.self.ID {
		return *v.paths[at].Hop
	}
	return peer
}

// Hops is an effect: for a while, all that this relay sends to these relays should go through those.
type Hops map[roster.RelayID]roster.RelayID

// Hops returns every relay that Hop goes round to, which is nearly always none.
func (v *View) Hops() (hops Hops) {
	if !slices.ContainsFunc(v.paths, func(p message.Path) bool { return p.Hop != nil }) {
		return nil
	}
	hops = Hops{}
	for region := range v.roster.Regions() {
		for _, id := range slices.Concat(v.roster.Voters(region), v.roster.Followers(region)) {
			if hop := v.Hop(id); hop != id {
				hops[id] = hop
			}
		}
	}
	return hops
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
