package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

const (
	// maxStaleness is the promised 400 ms, less a margin for the rates of clocks.
	maxStaleness = 395 * time.Millisecond
	// headerPatience is how long a request waits for the relay to become fresh.
	headerPatience = 120 * time.Millisecond
	// A request is answered as of the proposer's own moment if that is no more
	// than maxStaleness past, and no further ahead than receipts are sure to have come.
	maxAhead   = revealMargin
	maxWaiters = 10_000
)

var (
	disputed  = auction.Refuse(auction.Unavailable, "beacon nodes disagree on whether this parent is on the chain, or on its payload attributes")
	forfeited = auction.Refuse(auction.Unavailable, "too many relays restarted during this slot's auction to be sure of its best bid")
)

type headerAsk struct {
	request host.RequestID
	key     auction.Key
	asOf    time.Duration
	expires time.Duration
}

func (n *Node) header(request host.RequestID, key auction.Key, moment *time.Duration) {
	n.refreshOwnRegion()
	ask := headerAsk{request: request, key: key, asOf: n.NetworkTime, expires: n.Now + headerPatience}
	if moment != nil && *moment >= n.NetworkTime-maxStaleness && *moment <= n.NetworkTime+maxAhead {
		ask.asOf = *moment
	}
	if len(n.asks) >= maxWaiters {
		ask.expires = n.Now
	}
	if !n.serve(ask) {
		n.asks = append(n.asks, ask)
	}
}

func (n *Node) serve(ask headerAsk) (answered bool) {
	key, standing := n.choose(ask.key)
	refusal := n.whyNotServe(key, standing)
	switch {
	case refusal == nil:
		answer := host.Answer{Request: ask.request}
		if l := n.findLot(key); l != nil {
			answer.Bid = l.register.Winner(ask.asOf, n.Now)
		}
		n.Emit(answer)
	case refusal.Code != auction.Unavailable || n.Due(ask.expires):
		n.Refuse(ask.request, refusal)
	default:
		return false
	}
	return true
}

// whyNotServe returns the reason, if any, why this relay cannot name an auction's winner.
func (n *Node) whyNotServe(key auction.Key, standing tips.Standing) *auction.Refusal {
	switch {
	case key.Slot < n.window.oldest:
		return pastSlot
	case n.foreign(key.Slot):
		return otherRoster
	case standing == tips.Abandoned:
		return abandoned
	case !n.freshFor(key.Slot) && n.inTouch():
		return forfeited
	case !n.freshFor(key.Slot):
		return noMajority
	case standing == tips.Disputed:
		return disputed
	}
	return nil
}

func (n *Node) freshFor(slot auction.Slot) bool {
	return n.Now-n.freshness.Majority(slot) < maxStaleness
}

// inTouch reports whether most regions answer, whichever slots their voters vouch for.
func (n *Node) inTouch() bool { return n.freshFor(noSlot - 1) }

// slotToServe is the slot by which a relay judges its own health.
func (n *Node) slotToServe() auction.Slot { return max(n.window.newest, 1) }

func (n *Node) standing(key auction.Key) tips.Standing {
	return n.tips.Judge(key, n.freshRegions(key.Slot))
}

func (n *Node) freshRegions(slot auction.Slot) func(roster.Region) bool {
	return func(region roster.Region) bool { return n.Now-n.freshness.Region(region, slot) < maxStaleness }
}

func (n *Node) tickServing() {
	n.refreshOwnRegion()
	n.asks = slices.DeleteFunc(n.asks, n.serve)
	for _, l := range n.window.lots {
		n.announceLeader(l)
	}
}

func (n *Node) announceLeader(l *lot) {
	if wait, pending := l.register.NextChange(n.NetworkTime, n.Now); pending {
		n.WakeAt(n.Now + wait)
	}
	key, standing := n.choose(l.key)
	if key != l.key {
		l.leader = nil
	} else if winner := l.register.Winner(n.NetworkTime, n.Now); winner != l.leader && winner != nil && n.whyNotServe(key, standing) == nil {
		l.leader = winner
		n.Emit(Leading{Bid: winner})
	}
}
