package admission

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

const (
	// earlyLimit is how long a bid waits for its parent to be announced: time
	// enough for the news to come from a peer if this relay's feed is behind.
	earlyLimit = lanes.ParentPatience
	waitLimit  = 3 * time.Second
	// cutOffLimit is how stale a relay may be and still try to save bids.
	cutOffLimit = lanes.CutOffLimit
)

// The usual refusals are made once, so that they allocate nothing.
var (
	slotClaimed = auction.Refuse(auction.AuctionClosed, "the proposer has signed a block for this slot")
	pastClosing = auction.Refuse(auction.AuctionClosed, "the auction's closing time has passed")
	nearClosing = auction.Refuse(auction.Unavailable, "the auction's closing time may have passed, as this relay's clock differs from the voters'")
	attested    = auction.Refuse(auction.AuctionClosed, "by the relays' clocks, attestations are due")
	unannounced = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	misnamed    = auction.Refuse(auction.WrongAttributes, "the block is not built on the parent beacon root that the bid names")
	queueFull   = auction.Refuse(auction.Overloaded, "too many bids are waiting")
	diskSpent   = auction.Refuse(auction.Overloaded, "unlisted builders have used their share of the disks for the next few seconds")
	waitedLong  = auction.Refuse(auction.Unavailable, "the bid waited too long to be uploaded")
)

// Offer takes in a builder's bid, of which nothing has been checked yet.
func (a *Admission) Offer(offer Offer) {
	a.Counts.Offers++
	a.tellLead()
	if offer.Sequence != 0 && !a.replace(&offer) {
		return
	}
	if offer.Refusal != nil {
		a.Refuse(offer.Request, offer.Refusal)
		return
	}
	// It replaces all the same, or a bid that is passed over could come back against its builder's will.
	if refusal := a.whyNotTake(&auction.Bid{Key: offer.Key, Rank: offer.Rank}); refusal != nil {
		a.Refuse(offer.Request, refusal)
		return
	}
	a.take(offer, a.Now)
}

func (a *Admission) whyNotTake(bid *auction.Bid) *auction.Refusal {
	if a.config.WhyNotTake == nil {
		return nil
	}
	return a.config.WhyNotTake(*bid)
}

func (a *Admission) take(offer Offer, arrived time.Duration) {
	offer.Key = a.place(&offer)
	refusal := a.screen(&offer)
	if refusal == nil {
		refusal = a.whyLate(offer.Key.Slot, arrived)
	}
	if refusal != nil {
		a.refuseUnread(offer, arrived, refusal)
		return
	}
	q, w := a.queueFor(offer.Key), &waiting{Offer: offer, account: a.accountOf(&offer), arrived: arrived}
	room := a.hasRoom(w.account)
	a.count(w.account, +1)
	a.standBy(w)
	a.add(q, w)
	if !room {
		// A builder with no room loses its lowest bid, and not its best.
		lowest := w
		if q != nil {
			lowest = q.lanes[w.account].offers[0]
		}
		a.remove(lowest)
		a.refuse(queueFull, lowest)
	}
	if q != nil {
		q.stream.add(a.Now, a.silence())
		a.advance(q)
	}
}

func (a *Admission) whyLate(slot auction.Slot, arrived time.Duration) *auction.Refusal {
	var closeAt *time.Duration
	if a.config.CloseAt != nil {
		closeAt = a.config.CloseAt(slot)
	}
	if closeAt == nil {
		return nil
	}
	switch closing := a.SlotStart(slot) + *closeAt + a.Now - arrived; {
	case a.EarliestTime() > closing:
		return pastClosing
	case a.LatestTime() > closing:
		return nearClosing
	}
	return nil
}

func (a *Admission) place(offer *Offer) auction.Key {
	return a.config.Gossip.Place(offer.Key, offer.ParentRoot, &offer.Rank)
}

// screen returns the reason, if any, why an offer can be answered unread.
func (a *Admission) screen(offer *Offer) *auction.Refusal {
	if refusal := a.whyShut(offer.Key); refusal != nil {
		return refusal
	}
	if a.isBeaten(offer) {
		return replication.Outbid
	}
	return nil
}

func (a *Admission) isBeaten(offer *Offer) bool {
	found := a.config.Window.Find(offer.Key)
	return found != nil && found.Outbids(&offer.Rank)
}

// whyShut returns the reason, if any, why an auction takes no bids at all.
func (a *Admission) whyShut(key auction.Key) *auction.Refusal {
	switch c := &a.config; {
	case key.Slot < c.Window.Oldest():
		return c.Window.WhyOver(key.Slot)
	case a.TooLate(key.Slot) && !c.Gossip.InTouch():
		// Alone, a relay has only its own clock, and builders take past_slot as true of every relay.
		return auction.NoMajority
	case a.TooLate(key.Slot) && key.Slot < c.Window.Newest():
		return auction.SlotOver
	case a.TooLate(key.Slot):
		return c.Window.Doubt(key.Slot, attested) // until the chain moves on, only clocks say so
	case c.Foreign(key.Slot):
		return auction.OtherRoster
	case c.Gossip.Standing(key) >= tips.Unvouched:
		return c.Gossip.WhyAbandoned(key)
	case c.Claimed(key):
		return slotClaimed
	case a.isCutOff(key.Slot):
		return c.Gossip.WhyStale()
	}
	return nil
}

func (a *Admission) isCutOff(slot auction.Slot) bool {
	return a.Now-a.config.Gossip.FreshAt(slot) > cutOffLimit
}

// placeEarly queues the offers that came before their auction opened, if it now has.
func (a *Admission) placeEarly() {
	for _, open := range a.config.Window.Auctions() {
		for _, key := range [...]auction.Key{open.Key.Bare(), earlyKey(open.Key, open.ParentRoot)} {
			if w := a.lowestOf(key); w != nil && w.queue == nil && a.queueFor(a.place(&w.Offer)) != nil {
				a.evict(key, nil, unannounced)
			}
		}
	}
}

// evict refuses the offers under a key that a rank beats, or with nil all of them, unless they may belong to another auction.
func (a *Admission) evict(key auction.Key, rank *auction.Rank, refusal *auction.Refusal) {
	for _, w := range a.takeBelow(key, rank) {
		if w.upload == nil {
			w.Key = a.place(&w.Offer)
		}
		if other := a.queueFor(w.Key); other != nil && other != w.queue {
			a.requeue(other, w)
			a.WakeAt(a.Now)
		} else {
			a.refuse(refusal, w)
		}
	}
}

func (a *Admission) requeue(q *queue, w *waiting) {
	if refusal := a.screen(&w.Offer); refusal != nil {
		a.refuse(refusal, w)
	} else if a.isReplaced(&w.Offer) {
		a.refuse(lanes.Replaced, w)
	} else {
		a.add(q, w)
	}
}

func (a *Admission) expire() {
	for w, found := a.byDeadline.Min(); found && a.Due(w.deadline); w, found = a.byDeadline.Min() {
		switch a.remove(w); {
		case w.queue == nil:
			a.refuse(cmp.Or(a.config.Gossip.WhyUnplaced(w.Key, w.ParentRoot, &w.Rank), unannounced), w)
		case a.isReplaced(&w.Offer):
			a.refuse(lanes.Replaced, w)
		case w.Sequence != 0 && !a.isNeeded(w):
			a.refuse(lanes.NotNeeded, w)
		case w.Sequence != 0 && a.Now < w.arrived+waitLimit:
			a.add(w.queue, w)
		case a.diskIsSpent(w.account):
			a.refuse(diskSpent, w)
		default:
			a.refuse(waitedLong, w)
		}
	}
}

func (a *Admission) refuse(refusal *auction.Refusal, offers ...*waiting) {
	for _, w := range offers {
		a.count(w.account, -1)
		switch {
		case w.upload == nil:
			a.refuseUnread(w.Offer, w.arrived, refusal)
		case refusal.Code == auction.Outbid:
			a.Outbid(w.Request, cmp.Or(w.upload.Bid, &auction.Bid{Key: w.Key, Rank: w.Rank}))
		default:
			a.Refuse(w.Request, refusal)
		}
	}
}
