package delivery

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// A builder is suspect from when a quorum's nodes lack its payload until any node imports it. Its bids for the next slot
// must then build on that payload. A valid one so costs it nothing, and an invalid one cannot win again before the trial ends.

const maxSuspects = 8

var unproved = auction.Refuse(auction.BuilderNotAllowed,
	"beacon nodes have not imported this builder's block of the last slot, so in this slot it may bid only on that block")

// Suspicion lists the suspects of a slot. It is emitted whenever they change.
type Suspicion struct {
	Slot     auction.Slot
	Suspects []message.Suspect
}

// Bars says why a builder's bid may be neither taken nor sold in an auction, if it may not.
func (s *Suspicion) Bars(key auction.Key, builder auction.PublicKey) *auction.Refusal {
	barred := func(s message.Suspect) bool { return s.Builder == builder && s.BlockHash != key.Parent }
	if s != nil && key.Slot == s.Slot+1 && slices.ContainsFunc(s.Suspects, barred) {
		return unproved
	}
	return nil
}

// WhyNotSell is the rule for a bid that is stored already. Headers are refused by it, and bids that are not firm are cut by it.
func WhyNotSell(bid *auction.Bid, builder trust.Standing, lastSlot *Suspicion) *auction.Refusal {
	return cmp.Or(builder.Serve(bid), lastSlot.Bars(bid.Key, bid.Rank.Builder))
}

// WhyNotBid says why a builder may not bid in an auction just now, if it may not.
func (d *Deliverer) WhyNotBid(key auction.Key, builder auction.PublicKey) *auction.Refusal {
	if last := d.slots[key.Slot-1]; last != nil {
		return last.suspicion.Bars(key, builder)
	}
	return nil
}

// addSuspects keeps the same ones whatever their order.
func (c *claim) addSuspects(news []message.Suspect) {
	if slices.ContainsFunc(news, func(s message.Suspect) bool { return !slices.Contains(c.suspects, s) }) {
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.suspects, news)), message.Suspect.Compare))
		c.suspects = all[:min(len(all), maxSuspects)]
	}
}

// reviewSuspicion follows a change to one of a slot's claims.
func (d *Deliverer) reviewSuspicion(slot auction.Slot) {
	s := d.slot(slot)
	var suspects []message.Suspect
	for _, c := range s.claims {
		for _, suspect := range c.suspects {
			if !c.cleared && !c.isImported(suspect.Root) {
				suspects = append(suspects, suspect)
			}
		}
	}
	if slices.SortFunc(suspects, message.Suspect.Compare); !slices.Equal(suspects, s.suspicion.Suspects) {
		s.suspicion = Suspicion{slot, suspects}
		d.Emit(s.suspicion)
	}
}

// clear takes back, everywhere, a suspicion that rested on nodes' silence.
func (d *Deliverer) clear(t turn) {
	if !d.claimOf(t).cleared {
		d.MergeClaim(message.Claimed{Slot: t.slot, Proposer: t.proposer, Cleared: true})
		d.tellVoters(t)
	}
}
