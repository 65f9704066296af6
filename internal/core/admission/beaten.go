package admission

import (
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

// A trace names no attributes, so an unread bid that seems beaten may be for a new auction on the same parent
// that is still on its way here. Unless it names its root, it is answered only once a quorum has been heard since it came.
// Its builder may still be ahead of them all, so it is not called outbid: the answer names the root on which it would be.
//
// The better bid may be known only to this relay, or to a few that are cut off with it, and never be sold.
// So no bid is called beaten until voters' words show that every quorum knows the better one, or else,
// which takes a round trip longer, until a quorum has answered a pull that left after it had come.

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
	// The relay must be fresh as of placed, and as of needs too unless words show the better bid.
	arrived, placed, needs time.Duration
	// read is set if its payload has shown which auction it is for.
	read bool
}

func (a *Admission) isProved(b *beaten) bool {
	news := a.config.Gossip
	freshAt := news.FreshAt(b.Key.Slot)
	return freshAt >= b.placed && (freshAt >= b.needs || news.Outechoed(b.Key, b.Rank))
}

func (a *Admission) isUnplaced(b *beaten) bool { return a.config.Gossip.FreshAt(b.Key.Slot) < b.placed }

// beatenSince returns the freshness that shows a quorum to have heard of a bid which beats an offer.
// Before Gloas a bid is stored only once most regions hold it as valid, which shows that already.
func (a *Admission) beatenSince(offer *Offer) time.Duration {
	if found := a.config.Window.Find(offer.Key); found != nil && a.PayloadDue(offer.Key.Slot) > 0 {
		if step, beaten := found.Register.FirstToBeat(&offer.Rank); beaten {
			return step.MergedAt + gossip.LongestHold
		}
	}
	return freshness.Never
}

// Outbid answers for a bid that has been read, and that a stored one beats.
func (a *Admission) Outbid(request host.RequestID, bid *auction.Bid) {
	offer := Offer{Request: request, Key: bid.Key, Rank: bid.Rank}
	if b := (beaten{Offer: offer, placed: freshness.Never, needs: a.beatenSince(&offer), read: true}); a.isProved(&b) {
		a.Refuse(request, replication.Outbid)
	} else {
		a.await(b)
	}
}

// await has a line for each kind of news, in the order in which that comes, so that no offer waits for what only another needs.
func (a *Admission) await(b beaten) {
	line, due := &a.beaten, func(b *beaten) time.Duration { return b.needs }
	if a.isUnplaced(&b) {
		line, due = &a.unplaced, func(b *beaten) time.Duration { return b.placed }
	}
	at := sort.Search(len(*line), func(i int) bool { return due((*line)[i]) > due(&b) })
	*line = slices.Insert(*line, at, &b)
}

// refuseUnread answers an offer whose payload has not been seen, unless that must wait.
func (a *Admission) refuseUnread(offer Offer, arrived time.Duration, refusal *auction.Refusal) {
	if refusal != replication.Outbid {
		a.Refuse(offer.Request, refusal)
		return
	}
	b := beaten{Offer: offer, arrived: arrived, placed: freshness.Never, needs: a.beatenSince(&offer)}
	if !a.isPlacedSurely(&offer) {
		b.placed = arrived
	}
	switch sender, all := payers(&offer); {
	case a.isProved(&b):
		a.Refuse(offer.Request, a.outbid(&offer))
	case a.beatenOf[sender] >= maxBeatenOfSender, a.beatenOf[all] >= maxBeatenOfClass:
		a.Refuse(offer.Request, queueFull)
	default:
		a.await(b)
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
	a.hear(&a.unplaced, a.isUnplaced)
	a.hear(&a.beaten, func(b *beaten) bool { return !a.isProved(b) })
}

func (a *Admission) hear(line *[]*beaten, waits func(*beaten) bool) {
	for len(*line) > 0 {
		b := (*line)[0]
		hopeful := a.Now-a.config.Gossip.FreshAt(b.Key.Slot) <= cutOffLimit && b.Key.Slot >= a.config.Window.Oldest()
		if hopeful && waits(b) {
			return
		}
		(*line)[0], *line = nil, (*line)[1:]
		switch proved := a.isProved(b); {
		case hopeful && !proved:
			a.await(*b)
		case !b.read:
			a.screenAgain(b, proved)
		case proved:
			a.Refuse(b.Request, replication.Outbid)
		default:
			a.Refuse(b.Request, a.whyShut(b.Key))
		}
	}
}

func (a *Admission) screenAgain(b *beaten, proved bool) {
	a.countBeaten(&b.Offer, -1)
	b.Key = a.place(&b.Offer)
	if proved && a.isBeaten(&b.Offer) && a.config.Gossip.Standing(b.Key) < tips.Unvouched {
		a.refuseUnread(b.Offer, b.arrived, replication.Outbid) // even if the auction has closed meanwhile
	} else {
		a.take(b.Offer, b.arrived)
	}
}
