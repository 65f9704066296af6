package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// owedVote is a Launch that this voter cannot vote for yet.
type owedVote struct {
	to      host.Route
	asked   message.Stamp
	record  *record
	heardAt time.Duration
}

func (n *Node) onLaunch(from host.Route, launch *message.Launch) {
	if launch.Opening != nil {
		n.window.Open(*launch.Opening)
	}
	l, r := n.learn(&launch.Bid)
	if l == nil {
		return
	}
	n.noteFlight(l, r)
	l.owed = slices.DeleteFunc(l.owed, func(owed owedVote) bool { return owed.to == from && owed.record == r })
	l.owed = append(l.owed, owedVote{to: from, asked: launch.Asked, record: r, heardAt: n.Now})
	for _, receipt := range launch.Receipts {
		r.receipts = r.receipts.Add(receipt)
	}
	n.mergeIfStored(r)
	n.payVotes(l)
}

func (n *Node) onReceipt(m *message.Receipt) {
	if m.Slot >= n.window.Oldest() {
		r := n.record(m.Slot, m.ID)
		r.receipts = r.receipts.Add(m.Receipt)
		n.mergeIfStored(r)
	}
}

// mergeIfStored lets a bid into the register once most regions hold it. So
// whatever is served can be delivered, and a bid that never lands beats nothing.
func (n *Node) mergeIfStored(r *record) {
	if r.bid == nil {
		return
	}
	known := n.window.Record(r.bid.ID)
	if known == nil {
		return
	}
	for _, receipt := range r.receipts {
		known.AddHolders(receipt.Holders)
	}
	if visibleAt, stored := r.receipts.Stored(n.Roster.Majority()); stored {
		n.gossip.Merge(r.bid, visibleAt, nil)
	}
}

func (n *Node) stored(l *lot, r *record, bid *auction.Bid, raised bool) {
	r.bid, r.stored = bid, true
	l.gate.Stored(bid.ID, n.Now)
	if raised {
		n.evict(l, l.queue.TakeBelow(&bid.Rank), outbid)
		n.payVotes(l)
	}
	for _, la := range n.launches {
		if la.record == r {
			n.acknowledgeIfSaved(la)
		}
	}
}

// payVotes votes for each launch that the register has caught up with.
func (n *Node) payVotes(l *lot) {
	top := l.Register.Top()
	l.owed = slices.DeleteFunc(l.owed, func(owed owedVote) bool {
		bid := owed.record.bid
		if top == nil || bid.Rank.Beats(&top.Rank) || !n.mayVote(l.Key.Slot) {
			return n.Now-owed.heardAt > host.VoteLifetime
		}
		n.noteVote(l.Key.Slot)
		n.Send(owed.to, &message.Vote{Asked: owed.asked, ID: bid.ID, Stored: owed.record.stored})
		return true
	})
}

func (n *Node) payOwedVotes() {
	for _, l := range n.lots {
		n.payVotes(l)
	}
}
