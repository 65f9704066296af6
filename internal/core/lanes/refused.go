package lanes

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A builder is never held to a bid that it has lowered, so an offer that is refused still ends the earlier bids that it lowers.
// If it was never taken it ends no others, or builders that raised past a limit would leave the auction with no bid.
// Another relay may still be checking such a bid, so the cut names no bid but the offer's value. That is a ceiling (ceilings.go).

// maxDeclined is ten seconds of a stream's rising offers.
const maxDeclined = 1024

// ParentPatience is how long a bid waits for its parent to be announced.
const ParentPatience = 500 * time.Millisecond

// CutOffLimit is how stale a relay may be and still take bids. Past it, it seeks no ceilings either: a refusal would cost more than a bid.
const CutOffLimit = time.Second

func isAbove(a, b *auction.Rank) bool { return bytes.Compare(a.Value[:], b.Value[:]) > 0 }

// refusal is a final answer that waits, since its builder will not send the offer again.
type refusal struct {
	Offer
	why               *auction.Refusal
	arrived, deadline time.Duration
}

// Decline answers an offer that is not taken, and whose sender has proved to be its builder.
func (k *Keeper) Decline(offer Offer, why *auction.Refusal) {
	builder := offer.Rank.Builder
	offer.overtaken = why == stale
	l := k.find(offer.Key, &builder)
	if l == nil && (k.hasLaneOn(offer.Key, builder) || offer.Trusted && k.hasRoom(&builder, true)) {
		l = k.newLane(offer.Key, builder)
	}
	if l != nil {
		k.attend(l)
		covered := func(other Offer) bool {
			return other.Sequence <= offer.Sequence && !isAbove(&offer.Rank, &other.Rank) && (other.overtaken || !offer.overtaken)
		}
		l.declined = append(slices.DeleteFunc(l.declined[max(len(l.declined)+1-maxDeclined, 0):], covered), offer)
	} else if offer.Trusted && k.isOnSale(offer.Key.Slot) && !slices.Contains(promiseNothing, why.Code) {
		why = tooMany // with no lane it gets no ceiling, so the bid that it lowers may still be sold
	}
	if k.WakeAt(k.Now + reviewBeat); l == nil || !k.holds(l, offer, why, k.Now) {
		k.Refuse(offer.Request, why)
	}
}

// These tell a builder to try again, or that nothing was lowered.
var promiseNothing = []auction.Code{auction.Unavailable, auction.Overloaded, auction.UploadTimedOut, auction.StaleSequence, auction.AuctionClosed, auction.PastSlot}

// holds keeps a refusal back if it must wait.
func (k *Keeper) holds(l *lane, offer Offer, why *auction.Refusal, arrived time.Duration) bool {
	r := refusal{offer, why, arrived, k.Now + roundLimit}
	if slices.Contains(promiseNothing, why.Code) || k.find(l.key, &offer.Rank.Builder) != l || k.isSettled(l, r) {
		return false
	}
	l.refusals = append(l.refusals, r)
	k.attend(l)
	return true
}

// stair returns the one that ends just the bids which an offer lowers.
func (o *Offer) stair() auction.Stair {
	return auction.Stair{Sequence: o.Sequence, Spares: o.Rank.Value}
}

// hasEnded reports whether a quorum has ended every bid that an offer lowers.
func (l *lane) hasEnded(offer Offer) bool {
	return offer.Sequence <= l.confirmed || l.ceilings.Imply(offer.stair())
}

// isSettled reports whether a refusal may be given. For a slot that is not on sale, a quorum must still know
// of no auction once any earlier bid has stopped waiting for one. In any other, some relay alone may know the parent.
func (k *Keeper) isSettled(l *lane, r refusal) bool {
	return l.hasEnded(r.Offer) || !k.isOnSale(l.key.Slot) && k.node.FreshAt(l.key.Slot) >= r.arrived+ParentPatience
}

// disown gives the refusals that are due, and seeks the ceilings that refused offers need.
func (k *Keeper) disown(l *lane) {
	if len(l.declined)+len(l.refusals) == 0 {
		return
	}
	var wanted auction.Stairs
	fits := k.hasRoomFor(l)
	l.declined = slices.DeleteFunc(l.declined, func(o Offer) bool { return l.hasEnded(o) || !fits(o.stair()) })
	if !k.TooLate(l.key.Slot) { // or a relay that is cut off would ask for votes until it was mended
		top := k.window.Unpledged(l.key).Of(l.latest.Rank.Builder).Top()
		for _, offer := range l.declined {
			if (top == nil || top.Sequence < offer.Sequence) && (!offer.overtaken || k.unanswered[l.latest.Request] == nil) {
				wanted = wanted.With(offer.stair())
			}
		}
	}
	l.refusals = slices.DeleteFunc(l.refusals, func(r refusal) bool {
		switch {
		case k.isSettled(l, r):
			k.Refuse(r.Request, r.why)
		case !fits(r.stair()):
			k.Refuse(r.Request, tooMany)
		case k.Now >= r.deadline:
			k.Refuse(r.Request, unconfirmed)
		default:
			wanted = wanted.With(r.stair())
			return false
		}
		return true
	})
	if k.takesCeilings(l) && k.Now-k.node.FreshAt(l.key.Slot) <= CutOffLimit {
		k.seek(l, wanted)
	}
}

// HasLane reports whether a builder has sent a replaceable bid to an auction that is not over.
func (k *Keeper) HasLane(builder auction.PublicKey) bool {
	return slices.ContainsFunc(k.window.Parents(), func(p *window.Parent) bool { return !k.TooLate(p.Key.Slot) && k.hasLaneOn(p.Key, builder) })
}

func (k *Keeper) hasLaneOn(key auction.Key, builder auction.PublicKey) bool {
	return k.find(key, &builder) != nil || k.window.Lanes(key).Of(builder).Top() != nil
}
