package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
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
		n.open(*launch.Opening)
	}
	l, r := n.learn(&launch.Bid)
	if l == nil {
		return
	}
	n.noteFlight(l, r)
	l.owed = slices.DeleteFunc(l.owed, func(owed owedVote) bool { return owed.to == from && owed.record == r })
	l.owed = append(l.owed, owedVote{to: from, asked: launch.Asked, record: r, heardAt: n.Now})
	for _, receipt := range launch.Receipts {
		r.addReceipt(receipt)
	}
	n.mergeIfStored(r)
	n.payVotes(l)
}

func (n *Node) onReceipt(m *message.Receipt) {
	if m.Slot >= n.window.oldest {
		r := n.record(m.Slot, m.ID)
		r.addReceipt(m.Receipt)
		n.mergeIfStored(r)
	}
}

func (r *record) addReceipt(receipt register.Receipt) {
	r.receipts = r.receipts.Add(receipt)
	r.addHolders(receipt.Holders)
}

// mergeIfStored lets a bid into the register once most regions hold it. So
// whatever is served can be delivered, and a bid that never lands beats nothing.
func (n *Node) mergeIfStored(r *record) {
	if reveal, stored := r.receipts.Stored(n.Roster.Majority()); stored && r.bid != nil {
		n.merge(n.lot(r.bid.Key), r, reveal)
	}
}

func (n *Node) onStored(m *message.Stored) {
	if l, r := n.learn(&m.Bid); l != nil {
		r.addHolders(m.Holders)
		n.merge(l, r, m.Reveal)
	}
}

func (n *Node) merge(l *lot, r *record, reveal time.Duration) {
	r.stored = true
	l.gate.Stored(r.bid.ID, n.Now)
	n.refreshOwnRegion()
	// Had this bid been acknowledged before the instant as of which this relay is
	// fresh, the relay would have it or a better one already. So the promise of
	// freshness cannot fall due before this deadline.
	step := register.Step{Bid: r.bid, Reveal: reveal, Deadline: n.freshness.Majority(l.key.Slot) + maxStaleness}
	if l.register.Merge(step, n.Now) {
		n.evict(l, l.queue.TakeBelow(&r.bid.Rank), outbid)
		n.pushDownstream(step)
		n.payVotes(l)
		n.announceLeader(l)
	}
	for _, la := range n.launches {
		if la.record == r {
			n.acknowledgeIfSaved(la)
		}
	}
}

// payVotes votes for each launch that the register has caught up with.
func (n *Node) payVotes(l *lot) {
	top := l.register.Top()
	l.owed = slices.DeleteFunc(l.owed, func(owed owedVote) bool {
		bid := owed.record.bid
		if top == nil || bid.Rank.Beats(&top.Rank) || !n.mayVote(l.key.Slot) {
			return n.Now-owed.heardAt > host.VoteLifetime
		}
		n.noteVote(l.key.Slot)
		n.Send(owed.to, &message.Vote{Asked: owed.asked, ID: bid.ID, Stored: owed.record.stored})
		return true
	})
}

func (n *Node) payOwedVotes() {
	for _, l := range n.window.lots {
		n.payVotes(l)
	}
}
