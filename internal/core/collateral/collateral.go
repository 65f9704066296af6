// Package collateral lets a bid be served before its simulation ends, and bounds what that can cost.
//
// Such a bid is pledged. It is a step in its builder's lane, so it outbids nothing, and a cut withdraws
// it (withdraw.go). Once it has passed it is stored again as its builder sent it, and only then answered.
//
// One block is released for a proposer's turn, and a builder's collateral backs one turn at a time:
//   - a voter votes to release a pledged block that has not passed only once it has a lien for it on disk (liens.go);
//   - a voter holds no pledged bid of a builder that has a lien, or has pledged to another proposer of the slot;
//   - a voter that has held a builder's pledge for a later slot takes no new lien on it.
//
// Releasing and storing each need a quorum, and any two quorums share a voter. So after one unproved block
// has been released, no other is until that has been proved (settle.go, inquiry.go) or an operator has reinstated the builder.
// A voter that is new or has lost its disk has its list refilled first, and a lien that the refill may have missed goes to a quorum.
package collateral

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Node is what a Keeper needs of the rest of its node.
type Node interface {
	// Covers reports whether this relay's list of builders lets a bid stand on collateral.
	Covers(*auction.Rank) bool
	Lodged(*auction.Rank) trust.Lodging
	// Liens returns those in force on that list, whoever took them.
	Liens() []auction.Pledge
	// Whole reports whether that list has every lien that this voter must answer for.
	Whole() bool
	// MakesWay reports whether a successor to the roster has been accepted.
	MakesWay() bool
	// Changing reports whether one may have been, or soon may be.
	Changing() bool
	// RanSinceOpening reports whether this run began before a slot's bidding.
	RanSinceOpening(auction.Slot) bool
	// Sold reports whether a signed block is known for a proposer's turn, and whether it has been published.
	Sold(slot auction.Slot, proposer auction.PublicKey) (claimed, published bool)
	// Imported reports whether a beacon node has executed and kept a claimed block's payload.
	Imported(*message.Claim) bool
	// Rival reports whether a claim's turn has another signed block, and what that sold if it is known to have been released.
	Rival(*message.Claim) (signed bool, released *message.Sale)
	// Claim gives delivery a claim to vote on.
	Claim(host.Route, *message.Claim)
	Withdraw(*auction.Bid)
	WithdrawFailed(bid *auction.Bid, done func(won bool))
}

// Keeper is one relay's share of that work.
type Keeper struct {
	*host.Host
	window *window.Window
	node   Node

	liens []*lien
	// inquiries has one for each lien on the list, as of listedAt.
	inquiries map[auction.Pledge]inquiry
	listedAt  time.Duration
	// untaken is the slot from which on this run has taken no pledge.
	untaken auction.Slot
	// toppedAt has when each pledged step was first seen at the top of its lane, or last withdrawn.
	toppedAt    map[*auction.Bid]time.Duration
	precautions map[sender]int
}

// New returns a keeper that knows of no pledge.
func New(h *host.Host, w *window.Window, node Node) *Keeper {
	return &Keeper{Host: h, window: w, node: node, inquiries: map[auction.Pledge]inquiry{}, toppedAt: map[*auction.Bid]time.Duration{}, precautions: map[sender]int{}}
}

// Takes reports whether this relay may pledge a bid, or hold one that is pledged, and if so notes that it has.
func (k *Keeper) Takes(bid *auction.Bid) bool { return k.wouldTake(bid) && k.take(bid) }

func (k *Keeper) wouldTake(bid *auction.Bid) bool {
	unsynced := func(l *lien) bool { return l.Rank.Builder == bid.Rank.Builder && l.stage <= syncing }
	return k.node.Covers(&bid.Rank) && !slices.ContainsFunc(k.liens, unsynced) && k.mayBack(bid.Key.Slot) && !k.backsLater(bid.Pledge()) && !k.pledgedToAnother(bid) && !k.node.Changing()
}

// Stages does the same for a staged copy, which needs a lien too if nobody is left who knows that it was no pledge.
func (k *Keeper) Stages(bid *auction.Bid) bool {
	lodged := k.node.Lodged(&bid.Rank)
	return lodged == trust.NobodyHas || lodged == trust.Beyond || k.take(bid)
}

// take fails in a roster whose liens might need its successor.
func (k *Keeper) take(bid *auction.Bid) bool {
	if k.node.Changing() {
		return false
	}
	k.untaken = max(k.untaken, bid.Key.Slot+1)
	return true
}

// Outstanding reports whether a pledge that this relay took, in this run or an earlier one, may still need a lien.
func (k *Keeper) Outstanding() bool {
	first := k.Cadence().SlotAt(k.NetworkTime)
	if k.isOver(first) {
		first++
	}
	return k.untaken > max(first, k.window.Oldest()) || !k.node.RanSinceOpening(first) && k.node.Lodged(&auction.LowestRank) != trust.NobodyHas
}

// mayBack is false for a voter that may have forgotten a lien or a pledge.
func (k *Keeper) mayBack(slot auction.Slot) bool {
	remembers := !k.Self.Voter || k.node.Whole() && k.node.RanSinceOpening(slot)
	return remembers && k.lastSlotIsSettled(slot)
}

// lastSlotIsSettled keeps a pledge from costing the slot before its delivery.
func (k *Keeper) lastSlotIsSettled(slot auction.Slot) bool {
	if slot == 0 || k.isOver(slot-1) {
		return true
	}
	last := k.window.InSlot(slot - 1)
	return len(last) > 0 && !slices.ContainsFunc(last, func(a *window.Auction) bool {
		if !a.IsOpen() {
			return true
		}
		_, published := k.node.Sold(slot-1, a.Opening.Proposer)
		return !published
	})
}

// isOver reports whether no payload is promised for a slot any more.
func (k *Keeper) isOver(slot auction.Slot) bool {
	return k.NetworkTime > k.SlotStart(slot)+max(k.Deadlines(slot).Release, k.PayloadDue(slot))
}

// pledgedToAnother is for a slot that two branches of the chain give to different validators.
func (k *Keeper) pledgedToAnother(bid *auction.Bid) bool {
	own := k.window.Find(bid.Key)
	return slices.ContainsFunc(k.window.InSlot(bid.Key.Slot), func(a *window.Auction) bool {
		same := a == own || a.IsOpen() && own.IsOpen() && a.Opening.Proposer == own.Opening.Proposer
		return !same && hasPledge(a, bid.Rank.Builder)
	})
}

func (k *Keeper) backsLater(p auction.Pledge) bool {
	return slices.ContainsFunc(k.window.Auctions(), func(a *window.Auction) bool { return a.Key.Slot > p.Slot && hasPledge(a, p.Rank.Builder) })
}

func hasPledge(a *window.Auction, builder auction.PublicKey) bool {
	// A lane's top is all that a restart is sure to bring back.
	isPledged := func(top *auction.Bid) bool { return top != nil && top.Pledged }
	firm := &auction.Bid{Rank: auction.Rank{Builder: builder}}
	return isPledged(a.Lanes().Of(builder).Top()) || isPledged(a.Lanes().For(firm).Top()) || slices.ContainsFunc(a.Records, func(r *window.Record) bool { return r.Bid.Pledged && r.Bid.Rank.Builder == builder })
}

// Tick withdraws the pledges that have had no verdict in time, and settles liens.
func (k *Keeper) Tick() {
	k.withdrawOverdue()
	k.settleLiens()
	k.inquire()
}

// Forget drops what concerns the slots that have left the window.
func (k *Keeper) Forget() {
	k.liens = slices.DeleteFunc(k.liens, func(l *lien) bool { return l.Slot < k.window.Oldest() && l.stage != syncing })
	maps.DeleteFunc(k.precautions, func(s sender, _ int) bool { return s.slot < k.window.Oldest() })
	maps.DeleteFunc(k.toppedAt, func(bid *auction.Bid, _ time.Duration) bool { return bid.Key.Slot < k.window.Oldest() })
}
