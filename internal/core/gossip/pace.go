package gossip

import "time"

// A packet costs tens of microseconds of a core, so relays pull only as often as freshness needs.
const (
	// calmRound is how often a voter polls its neighbours, and calmPoll how often a follower polls its upstream.
	calmRound = 70 * time.Millisecond
	calmPoll  = 60 * time.Millisecond
	// A relay that is staler than hurryAt pulls twice as often. The rest of MaxStaleness
	// is for its followers, lost packets, and the wait until a bid is visible.
	hurryAt = 260 * time.Millisecond
	// Bids that are stored within burstGap of each other make a burst, in which a relay hurries too:
	// a dead neighbour is then worth noticing sooner.
	burstGap = 40 * time.Millisecond
)

// pace returns the time until the next pull, given what it is in calm times.
func (g *Gossip) pace(calm time.Duration) time.Duration {
	if g.host.Now < g.burstUntil || g.lagging() {
		return calm / 2
	}
	return calm
}

func (g *Gossip) lagging() bool { return g.host.Now-g.FreshAt(g.SlotToServe()) > hurryAt }

func (g *Gossip) noteRaise() {
	now := g.host.Now
	if now-g.raisedAt < burstGap {
		g.burstUntil = now + 2*burstGap
	}
	g.raisedAt = now
}
