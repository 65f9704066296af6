package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

const (
	// earlyLimit is how long a bid waits for its parent to be announced: time
	// enough for the news to come from a peer if this relay's feed is behind.
	earlyLimit = 500 * time.Millisecond
	waitLimit  = 3 * time.Second
	// cutOffLimit is how stale a relay may be and still try to save bids.
	cutOffLimit = time.Second

	maxEarly   = 10_000
	maxWaiting = 50_000
)

// The usual refusals are made once, so that a beaten bid allocates nothing.
var (
	outbid      = auction.Refuse(auction.Outbid, "a better bid is already stored")
	pastSlot    = auction.Refuse(auction.PastSlot, "the slot is over")
	slotClaimed = auction.Refuse(auction.AuctionClosed, "the proposer has signed a block for this slot")
	pastClosing = auction.Refuse(auction.AuctionClosed, "the auction's closing time has passed")
	abandoned   = auction.Refuse(auction.AbandonedParent, "a reorg has taken this parent off the chain")
	unannounced = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	queueFull   = auction.Refuse(auction.Overloaded, "too many bids are waiting")
	waitedLong  = auction.Refuse(auction.Unavailable, "the bid waited too long for its turn")
	noMajority  = auction.Refuse(auction.Unavailable, "this relay cannot reach a majority of regions")
	everyOffer  = func(*admission.Waiting) bool { return true }
)

func (n *Node) offer(offer admission.Offer) {
	n.counts.Offers++
	offer.Key = n.gossip.Place(offer.Key, &offer.Rank)
	l := n.findLot(offer.Key)
	refusal := n.screen(l, &offer)
	if refusal == nil && n.config.CloseAt != nil && n.NetworkTime > n.SlotStart(offer.Key.Slot)+*n.config.CloseAt {
		refusal = pastClosing
	}
	switch {
	case refusal != nil:
		n.Refuse(offer.Request, refusal)
	case !n.findRoom(l, &offer):
		n.Refuse(offer.Request, queueFull)
	case l.isOpen():
		l.queue.Add(&admission.Waiting{Offer: offer, Since: n.Now})
		if n.Due(l.turns.scannedAt + scanSpacing) {
			n.advanceQueue(l)
		}
	default:
		n.early = append(n.early, &admission.Waiting{Offer: offer, Since: n.Now})
		n.WakeAt(n.Now + earlyLimit)
	}
}

// findRoom counts an offer against its source's allowance, unless that or its queue is full.
func (n *Node) findRoom(l *lot, offer *admission.Offer) bool {
	if !l.isOpen() {
		return len(n.early) < maxEarly && n.sources.Enter(offer)
	}
	return l.queue.Len() < maxWaiting && (n.sources.Enter(offer) || n.displaceOwnLowest(l, offer))
}

// displaceOwnLowest makes room for a builder's new bid by refusing its lowest,
// so that one at its allowance does not lose its best.
func (n *Node) displaceOwnLowest(l *lot, offer *admission.Offer) bool {
	lowest := l.queue.Lowest(offer.Source)
	if lowest == nil || !offer.Rank.Beats(&lowest.Rank) {
		return false
	}
	l.queue.Remove(lowest)
	n.turnAway([]*admission.Waiting{lowest}, queueFull)
	return n.sources.Enter(offer)
}

// screen returns the reason, if any, why an offer can be answered unread.
func (n *Node) screen(l *lot, offer *admission.Offer) *auction.Refusal {
	if refusal := n.whyShut(offer.Key); refusal != nil {
		return refusal
	}
	if l != nil && l.Outbids(&offer.Rank) {
		return outbid
	}
	return nil
}

// whyShut returns the reason, if any, why an auction takes no bids at all.
func (n *Node) whyShut(key auction.Key) *auction.Refusal {
	switch {
	case key.Slot < n.window.Oldest():
		return pastSlot
	case n.TooLate(key.Slot) && !n.gossip.InTouch():
		// Alone, a relay has only its own clock, and builders take pastSlot as true of every relay.
		return noMajority
	case n.TooLate(key.Slot):
		return pastSlot
	case n.foreign(key.Slot):
		return otherRoster
	case n.gossip.Standing(key) == tips.Abandoned:
		return abandoned
	case n.delivery.Claimed(key.Slot):
		return slotClaimed
	case n.Now-n.gossip.FreshAt(key.Slot) > cutOffLimit:
		return noMajority
	}
	return nil
}

func (n *Node) turnAway(offers []*admission.Waiting, refusal *auction.Refusal) {
	for _, w := range offers {
		n.sources.Leave(&w.Offer)
		n.Refuse(w.Request, refusal)
	}
}

// evict refuses offers that cannot win an auction, unless they may belong to one of its rivals.
func (n *Node) evict(l *lot, offers []*admission.Waiting, refusal *auction.Refusal) {
	for i, w := range offers {
		if w.Upload == nil {
			w.Key = n.gossip.Place(w.Key, &w.Rank)
		}
		if rival := n.findLot(w.Key); rival != l && rival.isOpen() {
			n.requeue(rival, w)
			n.WakeAt(n.Now)
		} else {
			n.turnAway(offers[i:i+1], refusal)
		}
	}
}

func (n *Node) tickAdmission() {
	n.early = slices.DeleteFunc(n.early, n.settleEarly)
	for _, l := range n.lots {
		if l.queue.Len() > 0 {
			if refusal := n.whyShut(l.Key); refusal != nil {
				n.evict(l, l.queue.TakeIf(everyOffer), refusal)
			}
			n.turnAway(l.queue.TakeOlder(n.Now-waitLimit), waitedLong)
			n.advanceQueue(l)
		}
		n.grantTurn(l)
	}
}

// settleEarly queues or refuses an offer that came before its auction opened, if it can yet.
func (n *Node) settleEarly(w *admission.Waiting) (settled bool) {
	w.Key = n.gossip.Place(w.Key, &w.Rank)
	l := n.findLot(w.Key)
	if l.isOpen() {
		n.requeue(l, w)
		return true
	}
	if n.Due(w.Since + earlyLimit) {
		n.turnAway([]*admission.Waiting{w}, unannounced)
		return true
	}
	return false
}

func (n *Node) requeue(l *lot, w *admission.Waiting) {
	if refusal := n.screen(l, &w.Offer); refusal != nil {
		n.turnAway([]*admission.Waiting{w}, refusal)
		return
	}
	l.queue.Add(w)
}
