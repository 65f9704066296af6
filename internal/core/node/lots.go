package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// lot is an auction, and the bids on their way into it.
type lot struct {
	*window.Auction
	// anySaved is set once this relay has acknowledged a bid.
	anySaved bool

	queue    admission.Queue
	gate     admission.Gate
	turns    turns
	inFlight []*record // validated bids on their way to being stored; lower bids park behind them
	owed     []owedVote
}

// isOpen reports whether a beacon node has announced the auction. The lot may be nil.
func (l *lot) isOpen() bool { return l != nil && l.IsOpen() }

// record is what a node has heard of one launched bid. Receipts may come first.
type record struct {
	slot     auction.Slot
	bid      *auction.Bid
	receipts register.Receipts
	stored   bool
	launched bool
	// launchedAt is when its first attempt was heard of, and heardAt its latest.
	launchedAt, heardAt time.Duration
}

func (n *Node) findLot(key auction.Key) *lot {
	for _, l := range slices.Backward(n.lots) {
		if l.Key == key {
			return l
		}
	}
	a := n.window.Find(key)
	if a == nil {
		return nil
	}
	n.lots = append(n.lots, &lot{Auction: a, turns: newTurns()})
	return n.lots[len(n.lots)-1]
}

// lot finds or makes the lot for a key. It returns nil for a slot that has left the window.
func (n *Node) lot(key auction.Key) *lot {
	n.window.Ensure(key)
	return n.findLot(key)
}

func (n *Node) forgetLots() {
	oldest := n.window.Oldest()
	n.lots = slices.DeleteFunc(n.lots, func(l *lot) bool {
		if l.Key.Slot < oldest {
			n.turnAway(l.queue.TakeIf(everyOffer), pastSlot)
		}
		return l.Key.Slot < oldest
	})
	maps.DeleteFunc(n.records, func(_ auction.Hash, r *record) bool { return r.slot < oldest })
	n.sources.Forget(n.Now)
}

func (n *Node) record(slot auction.Slot, id auction.Hash) *record {
	r := n.records[id]
	if r == nil {
		r = &record{slot: slot}
		n.records[id] = r
	}
	return r
}

// learn files a validated bid. It returns nils for a slot that has left the window.
func (n *Node) learn(bid *auction.Bid) (*lot, *record) {
	a, known := n.window.Learn(bid)
	if a == nil {
		return nil, nil
	}
	r := n.record(bid.Key.Slot, bid.ID)
	r.bid = known.Bid
	return n.findLot(a.Key), r
}
