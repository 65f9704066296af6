package admission

import (
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

// A trace names no attributes, so an unread bid that seems beaten may be for a new auction on the same parent
// that is still on its way here. Unless it names its root, it is answered only once a quorum has been heard since it came.
// Its builder may still be ahead of them all, so it is not called outbid: the answer names the root on which it would be.

var rootUnknown = auction.Refuse(auction.Unavailable, "a better bid has this parent hash, but this relay has yet to hear on which beacon root")

// Beaten bids may take half of the places that streams have for bids in flight, so that a better bid always finds one.
const maxBeatenOfSender, maxBeatenOfClass = 4096, 4 * 4096

// payers returns the names under which a beaten offer is counted: its sender's, and that of all senders like it.
func payers(offer *Offer) (sender, all accountName) {
	if offer.Listed && offer.Authenticated {
		return accountName{class: member, builder: offer.Rank.Builder}, accountName{class: member}
	}
	return accountName{class: claimant, address: offer.Sender}, accountName{class: stranger}
}

func (a *Admission) countBeaten(offer *Offer, change int) {
	sender, all := payers(offer)
	for _, name := range [...]accountName{sender, all} {
		if a.beatenOf[name] += change; a.beatenOf[name] == 0 {
			delete(a.beatenOf, name)
		}
	}
}

type beaten struct {
	Offer
	arrived time.Duration
}

// refuseUnread answers an offer whose payload has not been seen, unless that must wait.
func (a *Admission) refuseUnread(offer Offer, arrived time.Duration, refusal *auction.Refusal) {
	switch sender, all := payers(&offer); {
	case refusal != replication.Outbid:
		a.Refuse(offer.Request, refusal)
	case a.isPlacedSurely(&offer) || a.config.Gossip.FreshAt(offer.Key.Slot) >= arrived:
		a.Refuse(offer.Request, a.outbid(&offer))
	case a.beatenOf[sender] >= maxBeatenOfSender, a.beatenOf[all] >= maxBeatenOfClass:
		a.Refuse(offer.Request, queueFull)
	default:
		// An offer that has queued for a grant came before those at the back, and its news comes sooner.
		at := sort.Search(len(a.beaten), func(i int) bool { return a.beaten[i].arrived > arrived })
		a.beaten = slices.Insert(a.beaten, at, &beaten{offer, arrived})
		a.countBeaten(&offer, +1)
	}
}

// outbid returns the answer to an unread offer that is beaten where it has been placed.
func (a *Admission) outbid(offer *Offer) *auction.Refusal {
	if offer.ParentRoot != (auction.Hash{}) {
		return replication.Outbid
	}
	found := a.config.Window.Find(offer.Key)
	if !found.IsOpen() {
		return rootUnknown
	}
	if a.lastOutbid == nil || a.lastOutbidOn != found.ParentRoot {
		a.lastOutbid, a.lastOutbidOn = auction.UnneededOn(found.ParentRoot), found.ParentRoot
	}
	return a.lastOutbid
}

// isPlacedSurely needs a quorum as well as a name, since a wrong node may give the right root with other attributes.
func (a *Admission) isPlacedSurely(offer *Offer) bool {
	return offer.ParentRoot != (auction.Hash{}) && a.config.Gossip.QuorumAnnounces(offer.Key)
}

// Heard screens again the beaten offers that have waited for a quorum's news, or can wait no longer.
func (a *Admission) Heard() {
	for len(a.beaten) > 0 {
		b, gossip := a.beaten[0], a.config.Gossip
		freshAt := gossip.FreshAt(b.Key.Slot)
		if freshAt < b.arrived && a.Now-freshAt <= cutOffLimit && b.Key.Slot >= a.config.Window.Oldest() {
			return
		}
		a.countBeaten(&b.Offer, -1)
		a.beaten[0], a.beaten, b.Key = nil, a.beaten[1:], a.place(&b.Offer)
		if freshAt >= b.arrived && a.isBeaten(&b.Offer) && gossip.Standing(b.Key) < tips.Unvouched {
			a.Refuse(b.Request, a.outbid(&b.Offer)) // even if the auction has closed meanwhile
		} else {
			a.take(b.Offer, b.arrived)
		}
	}
}
