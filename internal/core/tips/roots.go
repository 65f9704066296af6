package tips

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// From Gloas on a block without its payload has the same parent hash as the block before it. A proposer that reorgs a late
// block builds on the earlier one, and others on the later. Both are on the chain, so neither's attributes overrule the other's.

// rooted is an auction and its parent's beacon block.
type rooted struct {
	key  auction.Key
	root auction.Hash
}

// isHeld reports whether a word has the node's last attributes for its parent hash, or for its root.
func isHeld(w auction.Word) bool { return (w.Announced || w.Placed) && !w.Stance.IsAbandoned() }

func (t *Tip) holds(key auction.Key) bool { return isHeld(t.on(key)) }

// sharesHash reports whether the voter has built one slot and parent hash on a root and on another, and has both on its chain.
func (t *Tip) sharesHash(key auction.Key, root auction.Hash) bool {
	stands := func(w auction.Word) bool { return w.Placed && w.Stance.IsOnChain() }
	return t.onParent(key, func(w auction.Word) bool { return stands(w) && w.Root == root }) &&
		t.onParent(key, func(w auction.Word) bool { return stands(w) && w.Root != root })
}

// indexRoots needs a quorum, or one node's wrong attributes for the earlier root would have no rival, and be served.
// indexRoots adds to the roots that it has tried, as nearly every voter has the same ones.
func (t *Table) indexRoots(words []auction.Word, tried []rooted) []rooted {
	for _, w := range words {
		r := rooted{w.Key, w.Root}
		if w.Root == (auction.Hash{}) || !isHeld(w) || slices.Contains(tried, r) {
			continue
		}
		if tried = append(tried, r); t.quorum(func(tip *Tip) bool { return tip.sharesHash(w.Key, w.Root) }) {
			t.apart = append(t.apart, r)
		}
	}
	return tried
}

// apartOn returns an auction's root if that is a parent of its own, and otherwise zero.
func (t *Table) apartOn(key auction.Key) (root auction.Hash) {
	if at := slices.IndexFunc(t.apart, func(r rooted) bool { return r.key == key }); at >= 0 {
		root = t.apart[at].root
	}
	return root
}

// OnRoot returns the auctions that feeds hold for a slot, parent hash and root, if that root is one of several on the chain.
// Otherwise it returns none, and all auctions on the hash are rivals.
func (t *Table) OnRoot(key auction.Key, root auction.Hash) (keys []auction.Key) {
	for _, r := range t.apart {
		if r.key.Bare() == key.Bare() && r.root == root {
			keys = append(keys, r.key)
		}
	}
	return keys
}

// announcing returns the test of whether a voter announces an auction, among the rivals that it has.
func (t *Table) announcing(key auction.Key) func(*Tip) bool {
	if t.apartOn(key) != (auction.Hash{}) {
		return func(tip *Tip) bool { return tip.holds(key) }
	}
	return func(tip *Tip) bool { return tip.announces(key) }
}

// ChooseOnRoot is Choose for what OnRoot has given.
func (t *Table) ChooseOnRoot(held []auction.Key, fresh Fresh) (auction.Key, Standing) {
	if at := slices.IndexFunc(held, t.QuorumAnnounces); at >= 0 {
		held = held[at : at+1]
	}
	if len(held) > 1 {
		return held[max(0, slices.IndexFunc(held, t.Announces))], Disputed
	}
	return held[0], t.Judge(held[0], fresh)
}

// keepRoot has a revised word keep what was said of its root, unless the feed has other attributes for that root now.
func keepRoot(w *auction.Word, old auction.Word, feed []auction.Word) {
	corrected := slices.ContainsFunc(feed, func(rival auction.Word) bool { return rival.Key.Bare() == old.Key.Bare() && rival.Root == old.Root })
	if w.Placed = w.Placed || old.Placed && (w.Announced || !corrected); w.Announced || w.Placed {
		w.Root = cmp.Or(w.Root, old.Root)
	}
}
