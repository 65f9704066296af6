package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// checkOverruled judges the refusal of a bid for its attributes.
func (w *world) checkOverruled(p *process, b *bid) {
	w.checkRootRefused(p, b.Key, w.chain.on[b.Key].named, b.refusal)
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
	rivals := w.rivals(b.Key)
	if root := w.chain.on[b.Key].named; w.sharesHash(b.Key, root) {
		rivals, settled = w.onRoot(b.Key, root), func(rival auction.Key) bool {
			return rival != b.Key && !w.ledger.reorged[rival] && (w.settledOn(p, rival) && w.quorumCouldTell(p, rival) || w.settledOnRoot(p, rival, since))
		}
	}
	if !b.acked() && w.ledger.announcedAt[b.Key.Bare()] < since && w.steadySince(since) && slices.ContainsFunc(rivals, settled) {
		w.violate(Attributes, "%v acknowledged %v, though a quorum announces other attributes", p, b)
	}
}

// unquorate returns the acknowledged bids for a key's slot and parent whose attributes no quorum has ever announced.
// It leaves out those that a reorg has touched, and in Gloas, where a proposer names its root, those on another root.
func (w *world) unquorate(key auction.Key) (bids []*bid) {
	for _, rival := range w.rivals(key) {
		sameParent := !w.inGloas(key.Slot) || w.chain.on[rival].named == w.chain.on[key].named
		if rival != key && sameParent && !w.ledger.reorged[rival] && !w.underSomeRoster(only(w.ledger.announcers[rival]...), most) {
			bids = append(bids, w.ledger.byKey[rival]...)
		}
	}
	return slices.DeleteFunc(bids, func(b *bid) bool { return !b.acked() })
}

// checkNotUndercut holds P2 across the attributes of one parent.
func (w *world) checkNotUndercut(p *process, key auction.Key, served *bid) {
	for _, b := range w.unquorate(key) {
		if w.count("checked: a bid on a minority's attributes"); b.ackedAt <= w.now-staleLimit && (served == nil || b.Rank.Beats(&served.Rank)) {
			w.violate(Fresh, "%v served %v, but %v was acknowledged on other attributes %v earlier", p, served, b, w.now-b.ackedAt)
		}
	}
}

// hasNoTrueAnswer reports whether any header from an auction would fail checkNotUndercut.
func (w *world) hasNoTrueAnswer(key auction.Key) bool {
	return slices.ContainsFunc(w.unquorate(key), func(high *bid) bool {
		return !slices.ContainsFunc(w.ledger.byKey[key], func(b *bid) bool { return b.ackedAt <= w.now-settleTime && b.Rank.Beats(&high.Rank) })
	})
}
