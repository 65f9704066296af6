package lanes

import (
	"bytes"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A builder is never held to more than its latest offer, so one that is refused unread still ends the earlier bids that it lowers.
// It ends no others, or builders that raised past a limit would leave the auction with no bid.

// Refused notes such an offer, whose sender has proved to be its builder.
func (k *Keeper) Refused(offer Offer) {
	builder := offer.Rank.Builder
	l := k.find(offer.Key, &builder)
	if l == nil {
		if !k.hasLaneOn(offer.Key, builder) && (!offer.Trusted || !k.hasRoom(&builder, true)) {
			return
		}
		l = &lane{key: offer.Key.Bare(), latest: Offer{Rank: auction.Rank{Builder: builder}}}
		k.lanes = append(k.lanes, l)
	}
	if offer.Sequence > l.refused.Sequence {
		l.refused = offer
		k.WakeAt(k.Now + reviewBeat)
	}
}

// disowned returns the least cut that ends the bids which a lane's refused offer lowers. They may have come here after it.
func (k *Keeper) disowned(l *lane) (sequence uint64) {
	if l.refused.Sequence <= l.confirmed {
		return 0
	}
	for _, bid := range k.onSale(l) {
		if bid.Sequence < l.refused.Sequence && bytes.Compare(bid.Rank.Value[:], l.refused.Rank.Value[:]) > 0 {
			sequence = max(sequence, bid.Sequence+1)
		}
	}
	return sequence
}

// HasLane reports whether a builder has sent a replaceable bid to an auction that is not over.
func (k *Keeper) HasLane(builder auction.PublicKey) bool {
	return slices.ContainsFunc(k.window.Parents(), func(p *window.Parent) bool { return !k.TooLate(p.Key.Slot) && k.hasLaneOn(p.Key, builder) })
}

func (k *Keeper) hasLaneOn(key auction.Key, builder auction.PublicKey) bool {
	return k.find(key, &builder) != nil || k.window.Lanes(key).Of(builder).Top() != nil
}
