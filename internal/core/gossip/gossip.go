// Package gossip keeps a relay's window up to date, and knows how up to date it is.
//
// Bids spread by receipts, and gossip makes good what those miss. A relay pulls from its
// peers, and each reply, merged whole, makes it as fresh as its sender was: see exchange.go.
// voter.go, follow.go and feed.go say who pulls from whom, and when. chain.go says what the
// voters' beacon nodes, taken together, make of each auction.
package gossip

import (
	"math"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	// MaxStaleness is how stale a relay may be, and still serve.
	MaxStaleness = freshness.Limit
	// goingStale is when a relay starts to try other ways of staying fresh.
	goingStale = 320 * time.Millisecond
	// noSlot is above every slot.
	noSlot = auction.Slot(math.MaxUint64)
)

var forfeited = auction.Refuse(auction.Unavailable, "too many relays restarted while this slot was on sale to be sure of its best bid")

// Parts is what gossip needs of the rest of its node.
type Parts interface {
	// VouchesFrom returns the first slot for which this voter remembers all that it has voted for.
	VouchesFrom() auction.Slot
	Abilities() message.Abilities
	// Describe adds the other parts' state to a reply, and Absorb merges a peer's.
	Describe(to roster.RelayID, pull *message.Pull, state *message.State)
	Absorb(from roster.RelayID, state *message.State)
	// Sold reports whether an auction's proposer is known to have signed a block.
	Sold(auction.Key) bool
	// Stored hears of a bid that most regions hold, and whether that raised its auction's register.
	Stored(a *window.Auction, r *window.Record, raised bool)
}

// Gossip is one relay's side of anti-entropy.
type Gossip struct {
	host   *host.Host
	window *window.Window
	clock  *netclock.Clock
	parts  Parts

	// Visibility is gossiped like the registers, and the other parts stamp and serve by it.
	Visibility *visibility.Table
	freshness  *freshness.Table
	tips       *tips.Table
	following
	laneGossip
	informed

	// keys saves an allocation for each bid.
	keys []auction.Key

	// One of these is set.
	voter    *voter
	follower *follower
	feeding
	// raisedAt is when a register last rose.
	raisedAt, burstUntil time.Duration
	// hurriedAt is when it last polled for proof. It has been after the moment wanted since wantedAt.
	hurriedAt, wanted, wantedAt time.Duration
	// wanting are the peers' pulls that wait for proof.
	wanting    []heldPull
	unanswered unanswered
	unheard    map[roster.RelayID]unheard
}

// New returns a relay's gossip, which is fresh for nothing. It feeds the clock with samples.
func New(h *host.Host, w *window.Window, clock *netclock.Clock, parts Parts) *Gossip {
	h.TimeDoubt = clock.Doubt
	g := &Gossip{
		host: h, window: w, clock: clock, parts: parts, raisedAt: freshness.Never, burstUntil: freshness.Never,
		hurriedAt: freshness.Never, wantedAt: freshness.Never, unanswered: unanswered{}, unheard: map[roster.RelayID]unheard{},
		Visibility: visibility.New(h, w), freshness: freshness.NewTable(h.Roster), tips: tips.NewTable(h.Roster, h.Self.ID),
		informed:   newInformed(),
		laneGossip: laneGossip{lanesHeard: map[roster.RelayID]lanesHeard{}},
		following:  following{startedAt: h.Now, listeningSince: host.Forever},
		feeding:    feeding{fedAt: h.Now, fedFreshAt: freshness.Never},
	}
	g.Visibility.VouchesFrom = parts.VouchesFrom
	if h.Self.Voter {
		g.voter = newVoter(g)
	} else {
		g.follower = newFollower(g)
	}
	return g
}

// Tick sends the pulls that are due.
func (g *Gossip) Tick() {
	g.host.Peers.Refresh(g.parts.Abilities(), g.host.Now)
	g.openDue()
	g.reckonInformed()
	g.Visibility.Tick()
	for _, a := range g.window.Auctions() {
		a.Register.Forget(visibility.Horizon(g.host.NetworkTime))
	}
	for _, p := range g.window.Parents() {
		p.Forget(visibility.Horizon(g.host.NetworkTime), g.host.Now)
	}
	if g.voter != nil {
		g.voter.tick()
	} else {
		g.follower.tick()
	}
	g.feed()
}

// shareHops lets the relay's traffic outside the protocol go round a cut too.
func (g *Gossip) shareHops() {
	if hops := g.host.Peers.Hops(); hops != nil {
		g.host.Emit(hops)
	}
}

// Forget drops what concerns the slots that have left the window.
func (g *Gossip) Forget() {
	g.freshness.Forget(g.window.Oldest())
	g.host.Notices.Forget(g.window.Oldest())
	g.tips.Forget(g.window.Oldest())
	g.Visibility.Forget()
}

// Merge takes in a bid that most regions hold. It is the only way into a register.
func (g *Gossip) Merge(bid *auction.Bid, visibleAt time.Duration, holders []roster.RelayID) {
	a, r := g.window.Learn(bid)
	if a == nil {
		return
	}
	r.AddHolders(holders)
	r.Stored = true
	step := g.stepOf(r.Bid, visibleAt)
	g.Visibility.Stored(step)
	var raised bool
	if bid.Replaceable() {
		raised = g.mergeInLane(step)
	} else {
		raised = a.Register.Merge(step)
	}
	host.Assert(a.Has(bid), "a register is at least as high as every bid merged into it")
	if raised {
		host.Assert(a.Register.IsStaircase(), "each step of a register is higher than the last, and visible later")
		g.noteRaise()
		g.push(step)
	}
	g.parts.Stored(a, r, raised)
}

// stepOf gives a step its deadline. Had it been acknowledged before the instant as of which this relay is fresh,
// the relay would have it or a better one already. So the promise of freshness cannot fall due any sooner.
func (g *Gossip) stepOf(bid *auction.Bid, visibleAt time.Duration) register.Step {
	step := register.Step{Bid: bid, VisibleAt: visibleAt, Deadline: g.FreshAt(bid.Key.Slot) + MaxStaleness, NewAt: freshness.Never, MergedAt: g.host.Now}
	if g.parts.VouchesFrom() <= bid.Key.Slot {
		step.NewAt = g.host.Now
	}
	return step
}

// FreshAt returns the instant as of which this relay has every bid acknowledged for a slot, or a better one.
func (g *Gossip) FreshAt(slot auction.Slot) time.Duration {
	g.countOwnReply()
	at := g.freshness.Majority(slot)
	host.Assert(at <= g.host.Now, "freshness is never in the future")
	return at
}

// RegionFreshAt returns the instant as of which this relay has all that most of a region's voters had for a slot.
func (g *Gossip) RegionFreshAt(region roster.Region, slot auction.Slot) time.Duration {
	return g.freshness.Region(region, slot)
}

// FreshFor reports whether a header for a slot would keep the promise of freshness.
func (g *Gossip) FreshFor(slot auction.Slot) bool { return g.host.Now-g.FreshAt(slot) < MaxStaleness }

// FreshAsOf reports whether the winner as of a moment keeps the promise of freshness, whatever deadlines have passed.
func (g *Gossip) FreshAsOf(slot auction.Slot, moment time.Duration) bool {
	return g.freshness.ServesAsOf(slot, moment, g.host.Now)
}

// visibleBy returns the time by which every register's floor at a depth is visible.
func (g *Gossip) visibleBy(depth register.Depth) time.Duration {
	latest := freshness.Never
	for _, a := range g.window.Auctions() {
		if floor, found := a.Register.Floor(depth); found {
			latest = max(latest, floor.VisibleAt)
		}
	}
	return latest
}

// InTouch reports whether most regions answer, whichever slots their voters vouch for.
func (g *Gossip) InTouch() bool { return g.FreshFor(noSlot - 1) }

// WhyStale returns the refusal for a slot that this relay is not fresh for.
func (g *Gossip) WhyStale() *auction.Refusal {
	switch {
	case !g.InTouch():
		return auction.NoMajority
	case g.host.Now-g.informedAt >= MaxStaleness:
		return Uninformed
	}
	return forfeited
}

// SlotToServe returns the slot by which a relay judges its own health. That is never
// one that has ended, which restarted voters may not vouch for, even if no later auction is known.
func (g *Gossip) SlotToServe() auction.Slot {
	return max(g.window.Newest(), max(g.host.SlotOnSale(g.host.NetworkTime), 2)-1)
}

// countOwnReply counts a voter toward its own region's freshness. Its own knowledge is always current.
func (g *Gossip) countOwnReply() {
	g.freshness.Replied(g.host.Self.ID, freshness.Mark{From: g.parts.VouchesFrom(), At: g.host.Now, VisibleBy: g.visibleBy(register.TopStep)})
}
