package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// pastSlots is how many slots before the newest stay in memory. A slot's block
	// is still being delivered when the next auction opens.
	pastSlots = 2
	// maxParents bounds the auctions that feeds can open for one slot.
	maxParents = 16
)

// window is everything a node remembers of the latest slots.
type window struct {
	oldest, newest auction.Slot
	lots           []*lot // in order of key
	records        map[auction.Hash]*record
	claims         []claim
}

func newWindow() window { return window{records: map[auction.Hash]*record{}} }

// lot is one auction.
type lot struct {
	key      auction.Key
	opening  *auction.Opening
	openedAt time.Duration
	register register.Register
	records  []*record
	// leader is the bid last announced as Leading.
	leader *auction.Bid
	// anySaved is set once this relay has acknowledged a bid.
	anySaved bool

	queue    admission.Queue
	gate     admission.Gate
	turns    turns
	inFlight []*record // validated bids on their way to being stored; lower bids park behind them
	owed     []owedVote
}

// isOpen reports whether a beacon node has announced the auction. The lot may be nil.
func (l *lot) isOpen() bool { return l != nil && l.opening != nil }

// record is what a node has heard of one launched bid. Receipts may come first.
type record struct {
	slot     auction.Slot
	bid      *auction.Bid
	receipts register.Receipts
	holders  []roster.RelayID
	stored   bool
	launched bool
	// launchedAt is when its first attempt was heard of, and heardAt its latest.
	launchedAt, heardAt time.Duration
}

func (n *Node) observe(view auction.FeedView) {
	n.feedConnected = view.Connected
	n.tips.Observe(view, n.Wall)
	for _, opening := range view.Openings {
		// An opening far ahead would push the real auctions out of every relay's window.
		if opening.Key.Slot <= n.SlotOnSale(max(n.Wall, n.NetworkTime))+1 {
			n.open(opening)
		}
	}
	n.WakeAt(n.Now)
}

// open starts an auction that some relay's feed has announced.
func (n *Node) open(opening auction.Opening) {
	if n.findLot(opening.Key) == nil && n.parentsOf(opening.Key.Slot) >= maxParents {
		return
	}
	l := n.lot(opening.Key)
	if l == nil || l.opening != nil {
		return
	}
	l.opening, l.openedAt = &opening, n.Now
	n.Emit(Opened{Opening: opening})
	n.WakeAt(n.Now) // offers may be waiting for it
}

func (n *Node) parentsOf(slot auction.Slot) (count int) {
	for _, l := range n.window.lots {
		if l.key.Slot == slot {
			count++
		}
	}
	return count
}

func (n *Node) findLot(key auction.Key) *lot {
	for _, l := range slices.Backward(n.window.lots) {
		if l.key == key {
			return l
		}
	}
	return nil
}

// lot finds or makes the auction for a key that a feed or a peer has named. It
// returns nil for a slot that has left the window.
func (n *Node) lot(key auction.Key) *lot {
	if l := n.findLot(key); l != nil || key.Slot < n.window.oldest {
		return l
	}
	if key.Slot > n.window.newest {
		n.slideWindow(key.Slot)
	}
	l := &lot{key: key, turns: newTurns()}
	at, _ := slices.BinarySearchFunc(n.window.lots, key, func(l *lot, k auction.Key) int { return l.key.Compare(k) })
	n.window.lots = slices.Insert(n.window.lots, at, l)
	return l
}

func (n *Node) slideWindow(newest auction.Slot) {
	w := &n.window
	w.newest, w.oldest = newest, newest-min(newest, pastSlots)
	w.lots = slices.DeleteFunc(w.lots, func(l *lot) bool {
		if l.key.Slot < w.oldest {
			n.turnAway(l.queue.TakeIf(everyOffer), pastSlot)
		}
		return l.key.Slot < w.oldest
	})
	maps.DeleteFunc(w.records, func(_ auction.Hash, r *record) bool { return r.slot < w.oldest })
	w.claims = slices.DeleteFunc(w.claims, func(c claim) bool { return c.slot < w.oldest })
	n.freshness.Forget(w.oldest)
	n.tips.Forget(w.oldest)
	n.sources.Forget(n.Now)
	n.Emit(Forget{Oldest: w.oldest})
	n.saveNewestSlot()
}

func (n *Node) record(slot auction.Slot, id auction.Hash) *record {
	r := n.window.records[id]
	if r == nil {
		r = &record{slot: slot}
		n.window.records[id] = r
	}
	return r
}

// learn files a validated bid. It returns nils for a slot that has left the window.
func (n *Node) learn(bid *auction.Bid) (*lot, *record) {
	l := n.lot(bid.Key)
	if l == nil {
		return nil, nil
	}
	r := n.record(bid.Key.Slot, bid.ID)
	if r.bid == nil {
		own := *bid // so as not to keep the rest of a message alive
		r.bid = &own
		l.records = append(l.records, r)
		n.Emit(Learned{Bid: r.bid})
	}
	return l, r
}

// recordsOf returns the bids heard of for one block.
func (n *Node) recordsOf(slot auction.Slot, blockHash auction.Hash) (found []*record) {
	for _, l := range n.window.lots {
		if l.key.Slot != slot {
			continue
		}
		for _, r := range l.records {
			if r.bid.Rank.BlockHash == blockHash {
				found = append(found, r)
			}
		}
	}
	return found
}

func (r *record) addHolders(holders []roster.RelayID) {
	for _, holder := range holders {
		if !slices.Contains(r.holders, holder) {
			r.holders = append(r.holders, holder)
		}
	}
}
