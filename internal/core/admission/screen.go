package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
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

// The usual refusals are made once, so that they allocate nothing.
var (
	slotClaimed = auction.Refuse(auction.AuctionClosed, "the proposer has signed a block for this slot")
	pastClosing = auction.Refuse(auction.AuctionClosed, "the auction's closing time has passed")
	attested    = auction.Refuse(auction.AuctionClosed, "by the relays' clocks, attestations are due")
	unannounced = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	queueFull   = auction.Refuse(auction.Overloaded, "too many bids are waiting")
	waitedLong  = auction.Refuse(auction.Unavailable, "the bid waited too long to be uploaded")
)

// Offer takes in a builder's bid, of which nothing has been checked yet.
func (a *Admission) Offer(offer Offer) {
	a.Counts.Offers++
	offer.Key = a.config.Gossip.Place(offer.Key, &offer.Rank)
	q, refusal := a.queueFor(offer.Key), a.screen(&offer)
	switch closeAt := a.config.CloseAt; {
	case refusal != nil:
		a.Refuse(offer.Request, refusal)
	case closeAt != nil && a.NetworkTime > a.SlotStart(offer.Key.Slot)+*closeAt:
		a.Refuse(offer.Request, pastClosing)
	case !a.findRoom(q, &offer):
		a.Refuse(offer.Request, queueFull)
	case q != nil:
		q.Add(&Waiting{Offer: offer, Since: a.Now})
		if a.Due(q.scannedAt + scanSpacing) {
			a.advance(q)
		}
	default:
		a.early = append(a.early, &Waiting{Offer: offer, Since: a.Now})
		a.WakeAt(a.Now + earlyLimit)
	}
}

// screen returns the reason, if any, why an offer can be answered unread.
func (a *Admission) screen(offer *Offer) *auction.Refusal {
	if refusal := a.whyShut(offer.Key); refusal != nil {
		return refusal
	}
	if found := a.config.Window.Find(offer.Key); found != nil && found.Outbids(&offer.Rank) {
		return replication.Outbid
	}
	return nil
}

// whyShut returns the reason, if any, why an auction takes no bids at all.
func (a *Admission) whyShut(key auction.Key) *auction.Refusal {
	switch c := &a.config; {
	case key.Slot < c.Window.Oldest():
		return auction.SlotOver
	case a.TooLate(key.Slot) && !c.Gossip.InTouch():
		// Alone, a relay has only its own clock, and builders take past_slot as true of every relay.
		return auction.NoMajority
	case a.TooLate(key.Slot) && key.Slot < c.Window.Newest():
		return auction.SlotOver
	case a.TooLate(key.Slot):
		return c.Window.Doubt(key.Slot, attested) // until the chain moves on, only clocks say so
	case c.Foreign(key.Slot):
		return auction.OtherRoster
	case c.Gossip.Standing(key) == tips.Abandoned:
		return auction.ParentGone
	case c.Claimed(key.Slot):
		return slotClaimed
	case a.Now-c.Gossip.FreshAt(key.Slot) > cutOffLimit:
		return auction.NoMajority
	}
	return nil
}

// findRoom counts an offer against its source's allowance, unless that or its queue is full.
func (a *Admission) findRoom(q *queue, offer *Offer) bool {
	if q == nil {
		return len(a.early) < maxEarly && a.sources.Enter(offer)
	}
	return q.Len() < maxWaiting && (a.sources.Enter(offer) || a.displaceOwnLowest(q, offer))
}

// displaceOwnLowest makes room for a builder's new bid by refusing its lowest,
// so that one at its allowance does not lose its best.
func (a *Admission) displaceOwnLowest(q *queue, offer *Offer) bool {
	lowest := q.Lowest(offer.Source)
	if lowest == nil || !offer.Rank.Beats(&lowest.Rank) {
		return false
	}
	q.Remove(lowest)
	a.refuse(queueFull, lowest)
	return a.sources.Enter(offer)
}

// settleEarly queues or refuses an offer that came before its auction opened, if it can yet.
func (a *Admission) settleEarly(w *Waiting) (settled bool) {
	w.Key = a.config.Gossip.Place(w.Key, &w.Rank)
	if q := a.queueFor(w.Key); q != nil {
		a.requeue(q, w)
		return true
	}
	if a.Due(w.Since + earlyLimit) {
		a.refuse(unannounced, w)
		return true
	}
	return false
}

func (a *Admission) requeue(q *queue, w *Waiting) {
	if refusal := a.screen(&w.Offer); refusal != nil {
		a.refuse(refusal, w)
		return
	}
	q.Add(w)
}

// evict refuses offers that cannot win an auction, unless they may belong to one of its rivals.
func (a *Admission) evict(q *queue, offers []*Waiting, refusal *auction.Refusal) {
	for _, w := range offers {
		if w.Upload == nil {
			w.Key = a.config.Gossip.Place(w.Key, &w.Rank)
		}
		if rival := a.queueFor(w.Key); rival != nil && rival != q {
			a.requeue(rival, w)
			a.WakeAt(a.Now)
		} else {
			a.refuse(refusal, w)
		}
	}
}

func (a *Admission) refuse(refusal *auction.Refusal, offers ...*Waiting) {
	for _, w := range offers {
		a.sources.Leave(&w.Offer)
		a.Refuse(w.Request, refusal)
	}
}
