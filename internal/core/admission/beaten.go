package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

// A trace names no attributes, so an unread bid that seems beaten may be for a new auction on the same parent
// that is still on its way here. It is called outbid only once a quorum has been heard since it came.

// maxBeaten is five seconds of a burst.
const maxBeaten = 50_000

type beaten struct {
	Offer
	arrived time.Duration
}

// refuseUnread answers an offer whose payload has not been seen, unless that must wait.
func (a *Admission) refuseUnread(offer Offer, arrived time.Duration, refusal *auction.Refusal) {
	switch {
	case refusal != replication.Outbid || a.config.Gossip.FreshAt(offer.Key.Slot) >= arrived:
		a.Refuse(offer.Request, refusal)
	case len(a.beaten) >= maxBeaten:
		a.Refuse(offer.Request, queueFull)
	default:
		a.beaten = append(a.beaten, beaten{offer, arrived})
	}
}

// Heard screens again the beaten offers that have waited for a quorum's news, or can wait no longer.
func (a *Admission) Heard() {
	for len(a.beaten) > 0 {
		b, gossip := a.beaten[0], a.config.Gossip
		freshAt := gossip.FreshAt(b.Key.Slot)
		if freshAt < b.arrived && a.Now-freshAt <= cutOffLimit && b.Key.Slot >= a.config.Window.Oldest() {
			return
		}
		a.beaten, b.Key = a.beaten[1:], gossip.Place(b.Key, &b.Rank)
		if freshAt >= b.arrived && a.isBeaten(&b.Offer) && gossip.Standing(b.Key) < tips.Unvouched {
			a.Refuse(b.Request, replication.Outbid) // even if the auction has closed meanwhile
		} else {
			a.take(b.Offer, b.arrived)
		}
	}
}
