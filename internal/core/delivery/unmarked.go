package delivery

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// From Gloas on a bid is served before its copies are marked valid, and all who knew it to be may then die.
// The rest have only staged copies to go by, and the value that the signed block states.

// passOverRefused moves on to another copy if beacon nodes have refused an unmarked one, whose blobs' proofs may be wrong.
func (b *block) passOverRefused() {
	refused := false
	for _, verdict := range b.publication.verdicts {
		refused = refused || verdict >= auction.Rejected && verdict <= auction.Dropped
	}
	tried := b.fetch.bid
	if !refused || tried == nil || len(b.search.bids) > 0 {
		return
	}
	for _, passedOver := range [][]auction.Hash{append(b.passedOver, tried.ID), {tried.ID}} { // a lagging node may have refused the right one
		if slices.ContainsFunc(b.search.copies, func(held replica) bool { return !slices.Contains(passedOver, held.bid.ID) }) {
			b.passedOver = passedOver
			return
		}
	}
}

// unmarkedSale returns the staged copy that a Gloas block was signed for, if no bid that is known to be valid fits it.
func (d *Deliverer) unmarkedSale(r *recording) *auction.Bid {
	s := r.search
	fits := func(bid *auction.Bid) bool { return r.worth == auction.Span{} || r.worth.Has(bid.Rank.Value) }
	if !d.hasEnvelope(r.search.question.Slot) || len(s.copies) == 0 || d.everyRelay(s.remembers) || slices.ContainsFunc(s.bids, fits) {
		return nil
	}
	likelihood := func(held replica) (n int) {
		if fits(held.bid) {
			n += 2
		}
		if !s.wasWithdrawn(held.bid) {
			n++
		}
		return n
	}
	sold := slices.MaxFunc(s.copies, func(a, b replica) int { return cmp.Or(likelihood(a)-likelihood(b), a.bid.Rank.Compare(&b.bid.Rank)) }).bid
	if !fits(sold) && len(s.bids) > 0 { // a cap has cut the value
		return nil
	}
	return sold
}
