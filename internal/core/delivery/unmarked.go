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

// unmarkedSales returns the staged copies that a Gloas block was most likely signed for, if no bid that is known to be valid fits it. They have one value.
func (d *Deliverer) unmarkedSales(r *recording) []replica {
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
	compare := func(a, b replica) int {
		return cmp.Or(likelihood(a)-likelihood(b), slices.Compare(a.bid.Rank.Value[:], b.bid.Rank.Value[:]))
	}
	best := slices.MaxFunc(s.copies, compare)
	if !fits(best.bid) && len(s.bids) > 0 { // a cap has cut the value
		return nil
	}
	if s.wasWithdrawn(best.bid) && !r.worth.Has(best.bid.Rank.Value) { // it may have failed, and nothing says that it was signed
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.copies), func(held replica) bool { return compare(held, best) != 0 })
}

// traceOf returns a copy whose trace can be recorded, or nil. If their builders differ, this relay's beacon nodes must have accepted it.
func (d *Deliverer) traceOf(copies []replica) *auction.Bid {
	first := copies[0].bid
	if !slices.ContainsFunc(copies, func(held replica) bool { return held.bid.Rank != first.Rank }) {
		return first
	}
	for _, held := range copies {
		if held.bid.ID == d.recalled[blockName{first.Key.Slot, first.Rank.BlockHash}].accepted {
			return held.bid
		}
	}
	return nil
}

// noteAccepted notes that this relay's beacon nodes have broadcast a bid's payload.
func (d *Deliverer) noteAccepted(bid *auction.Bid) {
	name := blockName{bid.Key.Slot, bid.Rank.BlockHash}
	r := d.recalled[name]
	r.accepted = bid.ID
	d.recalled[name] = r
}
