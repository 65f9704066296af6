package gossip

import "time"

// A packet costs tens of microseconds of a core, so relays pull only as often as freshness needs.
//
// It needs more than the promised 400 ms would suggest. A lost reply must not make a relay refuse, and
// a proposer that sends no date is given a bid before its time if that promise could otherwise be broken.
const (
	// agreeWithin is the staleness that a relay keeps within, if its links allow.
	agreeWithin = 290 * time.Millisecond
	// A voter's rounds are as far apart as that allows, between these.
	shortestRound = 30 * time.Millisecond
	longestRound  = 70 * time.Millisecond
	// pollInterval is how often a follower that has no fresh source polls for one. Rounds leave as long for news to reach a follower.
	pollInterval = 30 * time.Millisecond
	// Bids that are stored within burstGap of each other make a burst. A voter hurries in one, as
	// it does when going stale, since a dead neighbour is then worth noticing sooner.
	burstGap = 40 * time.Millisecond
)

// round returns the time until a voter's next round. News of a region takes a round trip,
// up to two rounds and a half to be pulled and reach every voter, and a poll to reach a follower.
func (g *Gossip) round() time.Duration {
	h := g.host
	round := g.calmRound()
	if !g.calm() {
		round /= 2
	}
	return max(round, min(shortestRound+h.Peers.Queueing(), longestRound))
}

func (g *Gossip) calmRound() time.Duration {
	h := g.host
	return max(min((agreeWithin-pollInterval-h.Peers.MajorityRoundTrip(h.Now))*2/5, longestRound), shortestRound)
}

func (g *Gossip) calm() bool {
	return g.host.Now >= g.burstUntil && g.host.Now-g.FreshAt(g.SlotToServe()) <= agreeWithin-pollInterval
}

func (g *Gossip) noteRaise() {
	now := g.host.Now
	if now-g.raisedAt < burstGap {
		g.burstUntil = now + 2*burstGap
	}
	g.raisedAt = now
}

// slipping reports whether this relay is staler than its links and rounds explain.
func (g *Gossip) slipping() bool {
	h := g.host
	return h.Now-g.FreshAt(noSlot-1) > max(agreeWithin-pollInterval, h.Peers.MajorityRoundTrip(h.Now)+4*shortestRound)
}
