package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// From Gloas on a proposer names its parent by root as well as hash. A block without its payload has the hash of the block before it,
// so when it is late two parents on one chain share a hash, and each is owed all that a parent is.

// Seeds have late blocks if this much has been added to their range.
const lateBlocksFrom = pledgingFrom / 4

// openLate has the nodes announce a slot on the block before a late one, and then on the late one without its payload.
func (w *world) openLate(full auction.Key) (before, empty auction.Key) {
	late := w.chain.on[full]
	before = w.keyOn(full.Slot, late.builtOn, parent{chainBlock: late.parent, named: late.parent.root})
	empty = w.withPayload(full, false)
	w.reorg(before)
	w.reorg(empty)
	return before, empty
}

// queryOn returns what a proposer that builds on an auction's parent asks.
func (w *world) queryOn(key auction.Key, toSign bool) headers.Query {
	q := headers.Query{Key: key, ToSign: toSign}
	if on := w.chain.on[key]; toSign && w.inGloas(key.Slot) && w.sharesHash(key, on.root) {
		q.ParentRoot = &on.root
		q.RootOf = func(o *auction.Opening) (auction.Hash, bool) { return w.chain.on[o.Key].named, true }
	}
	return q
}

// vet does as a relay does once it has read the winner's header.
func (w *world) vet(q headers.Query, a host.Answer) host.Answer {
	if a.Bid != nil {
		if refusal := q.Vet(headers.Winner{ParentRoot: w.chain.on[a.Bid.Key].named}); refusal != nil {
			return host.Answer{Refusal: refusal}
		}
	}
	return a
}

// sharesHash reports whether a root is one of two on one chain that a slot's parent hash stands on.
func (w *world) sharesHash(key auction.Key, root auction.Hash) bool {
	rivals := slices.DeleteFunc(w.rivals(key), func(k auction.Key) bool { return w.chain.on[k].named != w.chain.on[k].root })
	at := slices.IndexFunc(rivals, func(k auction.Key) bool { return w.chain.on[k].root == root })
	return at >= 0 && w.inGloas(key.Slot) && slices.ContainsFunc(rivals, func(k auction.Key) bool {
		a, b := w.chain.on[rivals[at]], w.chain.on[k]
		return a.root != b.root && (a.descendsFrom(b.chainBlock) || b.descendsFrom(a.chainBlock))
	})
}

// onRoot returns the auctions for a key's slot and parent hash that name a root.
func (w *world) onRoot(key auction.Key, root auction.Hash) []auction.Key {
	return slices.DeleteFunc(w.rivals(key), func(k auction.Key) bool { return w.chain.on[k].named != root })
}

// isHeldOnRoot is isTheAuction among the auctions on one root.
func (w *world) isHeldOnRoot(key auction.Key) bool {
	members := w.rosterOf(key.Slot).Members
	holds := func(r *relay) bool {
		if r.process == nil {
			return false
		}
		since, held := r.process.view.heldSince[key]
		return held && since <= w.now-staleLimit
	}
	return w.inMostRegionsOf(members, holds, most) && !slices.ContainsFunc(w.onRoot(key, w.chain.on[key].named), func(rival auction.Key) bool {
		return rival != key && w.inMostRegionsOf(members, only(w.ledger.announcers[rival]...), most)
	})
}

// settledOnRoot reports whether a relay must know that a quorum holds an auction on a root that shares its hash.
// settledOn cannot say, as it takes the announcement of the other root for a rival's.
func (w *world) settledOnRoot(p *process, key auction.Key, since time.Duration) bool {
	tells := func(r *relay) bool {
		if !r.runningSince(since) || !r.feed.blockless.absentSince(since) || !r.feed.soundSince(since) || r.process.vouchesFrom > key.Slot {
			return false
		}
		heldAt, held := r.process.view.heldSince[key]
		return held && heldAt <= since && r.process.view.saidSince[key]
	}
	return p.runningSince(since) && w.isHeldOnRoot(key) && w.inMostRegionsOf(w.rosterOf(key.Slot).Members, tells, most)
}

// checkRootRefused judges the refusal of a bid or a proposer for its root. No root is refused that every node has announced, has on its chain, and is sound.
func (w *world) checkRootRefused(p *process, key auction.Key, root auction.Hash, refusal *auction.Refusal) {
	keys, since := w.onRoot(key, root), w.now-2*settleTime
	if !slices.Contains([]auction.Code{auction.UnknownParent, auction.WrongAttributes}, refusal.Code) || len(keys) != 1 || !w.sharesHash(key, root) {
		return
	}
	unsure := func(r *relay) bool {
		if !r.runningSince(since) || !r.feed.blockless.absentSince(since) || !r.feed.soundSince(since) {
			return true
		}
		heldAt, held := r.process.view.heldSince[keys[0]]
		return !held || heldAt > w.now-settleTime || !r.process.view.saidSince[keys[0]]
	}
	troubled := func(k auction.Key) bool { return w.chain.on[k].wrong || w.ledger.reorged[k] }
	if w.steadySince(since) && !w.net.off && len(w.list(unsure)) == 0 && !slices.ContainsFunc(w.rivals(key), troubled) {
		w.violate(Truthful, "%v refused %s, whose root every node has announced and has on its chain: %v", p, describeKey(keys[0]), refusal)
	}
}
