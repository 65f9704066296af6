package sim

import (
	"maps"
	"slices"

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

// nobodyMaySell reports whether a story has put a bid in doubt, and every relay would refuse its header.
func (w *world) nobodyMaySell(b *bid) bool {
	return b.doubted && len(w.list(func(r *relay) bool { return r.up() && r.process.grounds(b.Bid).WhyNotSell(&b.Bid) == nil })) == 0
}

// isSuspectAt reports whether a relay holds a bid's builder suspect, and rightly: a quorum's nodes
// have lacked its payload of the slot before, and no node has shown it imported.
func (w *world) isSuspectAt(p *process, b *bid) bool {
	return p.grounds(b.Bid).LastSlot.Bars(b.Key, b.Rank.Builder) != nil && slices.ContainsFunc(slices.Collect(maps.Values(w.ledger.blocks)), func(signed *block) bool {
		return signed.Slot+1 == b.Key.Slot && signed.BlockHash != b.Key.Parent && w.underSomeRoster(only(signed.blamedBy...), most) && signed.importer == nil &&
			slices.ContainsFunc(w.ledger.byBlock[signed.BlockHash], func(sold *bid) bool { return sold.Rank.Builder == b.Rank.Builder })
	})
}
