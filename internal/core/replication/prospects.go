package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A valid bid holds lower ones back because it is about to be sold: in queues, at the scheduler, at simulators and among the lanes.
// This file alone says whether to believe that. It goes by the oldest bid that has not kept that promise, so raising buys no more time.

func (r *Replicator) noteProspect(f *facts) {
	lagging := slices.DeleteFunc(r.prospects[f.bid.Key], func(other *facts) bool { return !r.lags(other) })
	r.prospects[f.bid.Key] = append(lagging, f)
}

// lags reports whether a bid would change its auction, and is not stored.
func (r *Replicator) lags(f *facts) bool {
	a := r.window.Find(f.bid.Key)
	return a != nil && !f.record.Stored && f.bid.Rank.Beats(r.storedRank(a.Key)) && (!a.Has(f.bid) || a.RegisterOf(f.bid).Top().IsCut())
}

// overdueBy reports whether an auction has a bid of some kind that still lags, and should have been stored by a time.
func (r *Replicator) overdueBy(at time.Duration, key auction.Key, kind func(*facts) bool) bool {
	for _, f := range r.prospects[key] {
		waited := at - f.firstAt
		if waited < parkLimit {
			break
		}
		// Copies are sent again, where a simulator that refuses a block stays with that.
		if waited -= r.Peers.Backlog(); (waited > overtakenLimit || f.unseconded && waited >= parkLimit) && kind(f) && r.lags(f) {
			return true
		}
	}
	return false
}

// isFutile reports whether a bid holds no other back. It does not if it comes from another relay whose bids do
// not land, or from a builder with an overdue one, or if it lacks a second opinion in an auction where one is overdue.
func (r *Replicator) isFutile(f *facts) bool {
	dry := f.date.Entry != r.Self.ID && f.firstAt-f.drySince > overtakenLimit+r.Peers.Backlog()
	sameBuilder := func(other *facts) bool { return other.bid.Rank.Builder == f.bid.Rank.Builder && !other.unseconded }
	return dry || f.unseconded && r.SecondOverdue(f.bid.Key) || r.overdueBy(f.firstAt, f.bid.Key, sameBuilder)
}

// SecondOverdue reports whether a second opinion is overdue in an auction.
func (r *Replicator) SecondOverdue(key auction.Key) bool {
	return r.overdueBy(r.Now, key, func(f *facts) bool { return f.unseconded })
}

// Futile is that for the valid bid with a step ID.
func (r *Replicator) Futile(id auction.Hash) bool {
	f := r.facts[id]
	return f != nil && f.bid != nil && r.isFutile(f)
}

// Doubts reports whether a builder has an overdue bid, so that its offers are no reason for others to wait.
func (r *Replicator) Doubts(key auction.Key, builder *auction.PublicKey) bool {
	return r.overdueBy(r.Now, key, func(f *facts) bool { return f.bid.Rank.Builder == *builder })
}

// Stalled reports whether such a builder has had an auction's last launch. The next is then for another, whatever their values.
func (r *Replicator) Stalled(key auction.Key) bool {
	all := r.prospects[key]
	return len(all) > 0 && r.Doubts(key, &all[len(all)-1].bid.Rank.Builder)
}
