package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// checkVouched demands that some node which a relay listens to has lately had a served bid's parent on its chain.
func (w *world) checkVouched(p *process, served *bid) {
	key, since := served.Key, w.now-staleLimit
	on := w.chain.on[key]
	mayVouch := func(r *relay) bool {
		switch {
		case r.process == nil:
			return false
		case r.feed.changedAt > since || !r.runningSince(since) && (r.up() || r.process.killedAt > since):
			return true
		}
		return r.up() && r.process.view.connected && r.process.view.head.descendsFrom(on.chainBlock) && !r.feed.withheld[key]
	}
	if !slices.ContainsFunc(w.relays, mayVouch) {
		w.violate(Abandoned, "%v served %v, whose parent no connected node has had for %v", p, served, staleLimit)
	}
}

// hasReached reports whether a relay has been told of a head that a slot could be built on.
func (r *relay) hasReached(slot auction.Slot) bool {
	return r.process != nil && r.process.view.head != nil && r.process.view.head.slot+1 >= slot
}

// lostItsAuction reports whether news may just have put in doubt an auction that nobody vouches for, and in which an unread bid waited.
// Such a bid has not shown its attributes, so that may be any auction on its parent.
func (w *world) lostItsAuction(p *process, b *bid) bool {
	rivals := w.rivals(b.Key)
	hasNews := func(r *relay) bool { return r.hasReached(b.Key.Slot) && r.feed.changedAt > w.now-staleLimit }
	unvouched := func(k auction.Key) bool { return !w.canVouch(p, k, b.offeredAt-settleTime) }
	return len(rivals) > 1 && w.isQuorum(hasNews) && slices.ContainsFunc(rivals, unvouched)
}

// canVouch reports whether a node in a relay's reach has been able to show since a time that it builds on an auction's parent.
// Only an announcement shows that of a root that is wrong, or of a Gloas payload that has been left out.
func (w *world) canVouch(p *process, key auction.Key, since time.Duration) bool {
	on, side := w.chain.on[key], w.side(p.relay, since)
	// A quorum that has another block in the parent's place, or had one just now, outweighs the rest.
	displaces := func(head *chainBlock) bool {
		return head.slot+1 >= key.Slot && !head.descendsFrom(on.chainBlock)
	}
	elsewhere := func(r *relay) bool {
		if !r.hasReached(key.Slot) {
			return false
		}
		for head, leftAt := range r.process.view.formerHeads {
			if leftAt > w.now-staleLimit && displaces(head) && len(w.chain.parents[key.Slot]) > 1 {
				return true
			}
		}
		return displaces(r.process.view.head)
	}
	// Only a quorum's attributes are served.
	overrules := func(rival auction.Key) bool {
		return rival != key && w.isQuorum(func(r *relay) bool { return r.up() && r.process.view.announces(rival) })
	}
	return !w.isQuorum(elsewhere) && !slices.ContainsFunc(w.rivals(key), overrules) && slices.ContainsFunc(w.relays, func(r *relay) bool {
		if !side(r) || r != p.relay && (!r.Voter || r.process.vouchesFrom > key.Slot || r.process.vouchingSince > since) {
			return false
		}
		v := &r.process.view
		if !v.connected || v.connectedAt > since || !v.head.descendsFrom(on.chainBlock) {
			return false
		}
		if liveSince, live := v.liveSince[key]; v.saidSince[key] && live && liveSince <= since {
			return true
		}
		isPayload := w.inGloas(on.slot) && key.Parent == on.hash
		shows := !isPayload || r.feed.changedAt <= since-lookupRetry && r.keepsPayload(key.Slot, on.root, key.Parent) && !w.ledger.withheld[key] && w.now < w.slotStart(key.Slot+1)
		return !on.wrong && shows && r.feed.blockless.absentSince(since-lookupRetry)
	})
}
