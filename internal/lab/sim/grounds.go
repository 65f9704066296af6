package sim

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

var otherWishes = auction.Refuse(auction.Unavailable, "the bid was made for another branch's preferences")

// outlook is what a relay holds of the stake, and whether its nodes have moved to a branch with other preferences.
type outlook struct {
	stake      stake.Book
	rebranched bool
}

func (p *process) grounds(offered auction.Bid) delivery.Grounds {
	w, builder := p.world, offered.Rank.Builder
	g := delivery.Grounds{Builder: p.book.Standing(builder), LastSlot: w.replacements.suspicions[suspecting{p, offered.Key.Slot - 1}]}
	g.Builder.Blocked = w.replacements.barred[builder] && offered.Replaceable() // its firm bids go on, as the scripts demand that they are saved
	if b := w.ledger.bids[offered.ID]; b != nil {
		if g.Payment = (delivery.Payment{Staked: b.staked, Stake: p.outlook.stake}); b.fitsOneBranch && p.outlook.rebranched {
			g.Payment.OtherWishes = otherWishes
		}
		g.Payment.Confirmed = g.Payment.WhyNot() != nil && w.isQuorum(func(r *relay) bool { return r.outlook == p.outlook })
	}
	return g
}

// nobodyMaySell reports whether a story, or its builder's invalid block in the slot before, has put a bid in doubt, and every relay would refuse its header.
func (w *world) nobodyMaySell(b *bid) bool {
	doubted := b.doubted
	for _, signed := range w.ledger.blocks {
		doubted = doubted || signed.invalid && signed.Slot+1 == b.Key.Slot && signed.bid.Rank.Builder == b.Rank.Builder
	}
	return doubted && len(w.list(func(r *relay) bool { return r.up() && r.process.grounds(b.Bid).WhyNotSell(&b.Bid) == nil })) == 0
}
