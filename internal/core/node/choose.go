package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

// feedLag is how long other feeds may take to announce what one has. Until then
// new attributes may be the first news of a reorg, and afterwards they are likelier a fault.
const feedLag = time.Second

// rivals returns the auctions for a key's slot and parent, which differ in their attributes.
func (n *Node) rivals(key auction.Key) []*lot {
	lots, bare := n.window.lots, key.Bare()
	from, _ := slices.BinarySearchFunc(lots, bare, func(l *lot, k auction.Key) int { return l.key.Compare(k) })
	to := from
	for to < len(lots) && lots[to].key.Bare() == bare {
		to++
	}
	return lots[from:to]
}

// choose returns the auction to serve for a slot and parent, and how it stands. With none, the key is bare.
func (n *Node) choose(key auction.Key) (auction.Key, tips.Standing) {
	switch rivals := n.rivals(key); len(rivals) {
	case 0:
		return key.Bare(), tips.Live
	case 1:
		return rivals[0].key, n.standing(rivals[0].key)
	default:
		keys := make([]auction.Key, len(rivals))
		for i, l := range rivals {
			keys[i] = l.key
		}
		return n.tips.Choose(keys, n.freshRegions(key.Slot))
	}
}

// place returns the auction in which a bid waits to be validated, which alone shows
// what it was built on. The bid is beaten only if it is in each that it may belong to.
func (n *Node) place(key auction.Key, rank *auction.Rank) auction.Key {
	rivals := n.rivals(key)
	if len(rivals) == 1 {
		return rivals[0].key
	}
	best, standing := n.choose(key)
	if len(rivals) == 0 || standing != tips.Abandoned && n.findLot(best).hasRoomFor(rank) {
		return best
	}
	for _, l := range rivals {
		contends := standing != tips.Live || n.Now-l.openedAt < feedLag || n.tips.Announces(l.key)
		if contends && n.standing(l.key) != tips.Abandoned && l.hasRoomFor(rank) {
			return l.key
		}
	}
	return best
}

func (l *lot) hasRoomFor(rank *auction.Rank) bool { return l.isOpen() && !l.outbids(rank) }
