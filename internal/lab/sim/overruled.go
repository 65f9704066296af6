package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// checkOverruled judges the refusal of a bid for its attributes.
func (w *world) checkOverruled(p *process, b *bid) {
	byQuorum := func(rival auction.Key) bool {
		return rival != b.Key && w.underSomeRoster(only(w.ledger.announcers[rival]...), most)
	}
	if !slices.ContainsFunc(w.rivals(b.Key), byQuorum) {
		w.violate(Truthful, "%v refused the attributes of %v, though no quorum has announced others", p, b)
	}
}

// checkNotOverruled judges an acknowledgement. Its relay must have known of the quorum's attributes when the bid came.
func (w *world) checkNotOverruled(p *process, b *bid) {
	since := b.offeredAt - settleTime
	settled := func(rival auction.Key) bool {
		return rival != b.Key && !w.ledger.reorged[rival] && w.settledOn(p, rival) && w.quorumCouldTell(p, rival)
	}
	if !b.acked() && w.ledger.announcedAt[b.Key.Bare()] < since && w.steadySince(since) && slices.ContainsFunc(w.rivals(b.Key), settled) {
		w.violate(Attributes, "%v acknowledged %v, though a quorum announces other attributes", p, b)
	}
}
