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

// maxDeclined is ten seconds of a stream's rising offers.
const maxDeclined = 1024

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
		l = &lane{key: offer.Key.Bare(), latest: Offer{Rank: auction.Rank{Builder: builder}}}
		k.lanes = append(k.lanes, l)
	}
	if l != nil {
		covered := func(other Offer) bool {
			return other.Sequence <= offer.Sequence && !isAbove(&offer.Rank, &other.Rank) && (other.overtaken || !offer.overtaken)
		}
		l.declined = append(slices.DeleteFunc(l.declined[max(len(l.declined)+1-maxDeclined, 0):], covered), offer)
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
	if slices.Contains(promiseNothing, why.Code) || k.find(l.key, &offer.Rank.Builder) != l || k.isSettled(l, r, k.onSale(l)) {
		return false
	}
	l.refusals = append(l.refusals, r)
	return true
}

// isSettled reports whether a quorum has ended every bid that a refused offer lowers. A relay that is behind may not know them all.
func (k *Keeper) isSettled(l *lane, r refusal, onSale []*auction.Bid) bool {
	return r.Sequence <= l.confirmed || l.cutFor(r.Offer, onSale) <= l.confirmed && k.node.FreshAt(l.key.Slot) >= r.arrived
}

// cutFor returns the least cut that ends the bids which an offer lowers. Those that are gone from here may be so by an unconfirmed one.
func (l *lane) cutFor(offer Offer, onSale []*auction.Bid) uint64 {
	sequence := min(l.issued, offer.Sequence)
	for _, bid := range onSale {
		if bid.Sequence < offer.Sequence && isAbove(&bid.Rank, &offer.Rank) {
			sequence = max(sequence, bid.Sequence+1)
		}
	}
	return sequence
}

// disowned gives the refusals that are due, and returns the cut that refused offers need. A bid may come here after its lowering.
func (k *Keeper) disowned(l *lane) (sequence uint64) {
	if len(l.declined)+len(l.refusals) == 0 {
		return 0
	}
	onSale := k.onSale(l)
	l.declined = slices.DeleteFunc(l.declined, func(offer Offer) bool { return offer.Sequence <= l.confirmed })
	if !k.TooLate(l.key.Slot) { // or a relay that is cut off would ask for votes until it was mended
		for _, offer := range l.declined {
			if !offer.overtaken || k.unanswered[l.latest.Request] == nil {
				sequence = max(sequence, l.cutFor(offer, onSale))
			}
		}
	}
	l.refusals = slices.DeleteFunc(l.refusals, func(r refusal) bool {
		switch {
		case k.isSettled(l, r, onSale):
			k.Refuse(r.Request, r.why)
		case k.Now >= r.deadline:
			k.Refuse(r.Request, unconfirmed)
		default:
			sequence = max(sequence, l.cutFor(r.Offer, onSale))
			return false
		}
		return true
	})
	return sequence
}

// HasLane reports whether a builder has sent a replaceable bid to an auction that is not over.
func (k *Keeper) HasLane(builder auction.PublicKey) bool {
	return slices.ContainsFunc(k.window.Parents(), func(p *window.Parent) bool { return !k.TooLate(p.Key.Slot) && k.hasLaneOn(p.Key, builder) })
}

func (k *Keeper) hasLaneOn(key auction.Key, builder auction.PublicKey) bool {
	return k.find(key, &builder) != nil || k.window.Lanes(key).Of(builder).Top() != nil
}
