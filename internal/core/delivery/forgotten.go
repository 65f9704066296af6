package delivery

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// No payload waits for a disk, so a loss of power can take every word of a sale. A voter that has lost its memory
// knows in which slots that can be. If the chain has a stored bid's block there, and a quorum cannot deny selling it, it gets a row that says so.

// claimSlots is how many slots of the window can have claims.
const claimSlots = 3

// Forgotten returns what a voter must keep, as sales with no block, before it starts without its memory. It may have voted up to a slot.
func Forgotten(last auction.Slot) (sales []message.Sale) {
	for back := range min(last, claimSlots) {
		sales = append(sales, message.Sale{Key: auction.Key{Slot: last - back}})
	}
	return sales
}

func (u *unrecorded) isForgotten() bool { return u.Root == auction.Hash{} }

// Recalled completes a Recall.
func (d *Deliverer) Recalled(slot auction.Slot, blockHash auction.Hash) {
	for _, u := range d.unrecorded {
		if u.isForgotten() && u.Key.Slot == slot && u.search == nil {
			u.search = d.newSearch(slot, blockHash, func(*auction.Bid) bool { return true })
			d.Send(host.Direct(d.Self.ID), &u.search.question) // it may have lost its seat since
		}
	}
	d.Tick()
}

// account finds out whether a block on the chain can have been sold unrecorded. Without a quorum, it leaves that to the next look.
func (d *Deliverer) account(u *unrecorded) (over bool) {
	s := u.search
	hasRow := s.anyReply(func(reply *message.Located) bool { return reply.Delivered != auction.Hash{} })
	heard := d.Due(s.question.Asked.At+recordPatience) && s.replied(d.Self.ID) && d.Roster.IsQuorum(s.replied)
	// A sale has a quorum's votes, and any one of those voters that remembers it records it.
	mayBeLost := d.Roster.IsQuorum(func(id roster.RelayID) bool { return !s.sure(id) })
	lost := heard && d.Roster.IsQuorum(func(id roster.RelayID) bool { return s.replied(id) && !s.sure(id) })
	switch {
	case hasRow || !mayBeLost || heard && len(s.bids) == 0: // a copy that is only staged may have failed
		d.Emit(Keep{Sale: u.Sale, NoLonger: true})
	case lost:
		d.Emit(PerhapsDelivered{Bid: s.bids[0], Contested: s.bids[0].Rank.Value != s.bids[len(s.bids)-1].Rank.Value})
	case d.Due(s.question.Asked.At + recordLimit):
		u.search = nil
		return false
	default:
		d.askVoters(s, s.replied)
		return false
	}
	return true
}
