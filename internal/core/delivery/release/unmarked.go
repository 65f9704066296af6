package release

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
)

// From Gloas on a bid is served before its copies are marked valid, and all who knew it to be may then die.
// The rest have only staged copies to go by, and the value that the signed block states.

// passOverRefused moves on to another copy if beacon nodes have refused an unmarked one, whose blobs' proofs may be wrong.
func (b *block) passOverRefused() {
	refused := false
	for _, verdict := range b.publication.verdicts {
		refused = refused || verdict >= auction.Rejected && verdict <= auction.Dropped
	}
	tried := b.fetch.Bid
	if !refused || tried == nil || len(b.search.Bids) > 0 {
		return
	}
	for _, passedOver := range [][]auction.Hash{append(b.passedOver, tried.ID), {tried.ID}} { // a lagging node may have refused the right one
		if slices.ContainsFunc(b.search.Copies, func(held locate.Replica) bool { return !slices.Contains(passedOver, held.Bid.ID) }) {
			b.passedOver = passedOver
			return
		}
	}
}
