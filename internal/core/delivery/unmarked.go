package delivery

import (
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

// noteAccepted notes that this relay's beacon nodes have broadcast a bid's payload.
func (d *Deliverer) noteAccepted(bid *auction.Bid) { d.accountOf(bid.Ref()).accepted = bid.ID }
