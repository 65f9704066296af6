// Package paxos is what a roster's voters have agreed about its successor.
//
// It is the state of single-decree Paxos in a form that merges, so it spreads by
// gossip and a restarted voter recovers it as it does claims. Merging another
// voter's pact is the same as having received the messages that shaped it.
package paxos

import (
	"cmp"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Round is one voter's attempt to get a handover promised.
type Round struct {
	Number uint64
	// Leader and Boot keep any two attempts from having the same round.
	Leader roster.RelayID
	Boot   uint64
}

func (r Round) after(other Round) bool {
	return cmp.Or(cmp.Compare(r.Number, other.Number), cmp.Compare(r.Leader, other.Leader), cmp.Compare(r.Boot, other.Boot)) > 0
}

// Handover names a successor and its first slot. The zero value is no handover.
type Handover struct {
	To   roster.Fingerprint
	From auction.Slot
}

func (h Handover) firstSlot() auction.Slot {
	if h.To == 0 {
		return math.MaxUint64
	}
	return h.From
}

// Pact is one relay's knowledge of the agreement. The zero value is that of a
// roster that nobody has tried to change.
type Pact struct {
	// Round is the latest that has begun.
	Round Round
	// Proposed is the latest handover put to the voters, and ProposedIn its round.
	Proposed   Handover
	ProposedIn Round
	// Done is a handover that a quorum has promised. It is final.
	Done Handover
}

// Merge returns what both pacts know.
func (p Pact) Merge(other Pact) Pact {
	if other.Round.after(p.Round) {
		p.Round = other.Round
	}
	if other.ProposedIn.after(p.ProposedIn) {
		p.Proposed, p.ProposedIn = other.Proposed, other.ProposedIn
	}
	if other.Done.firstSlot() < p.Done.firstSlot() {
		p.Done = other.Done
	}
	return p
}

// Promises reports whether the pact counts toward its proposal. It does not once
// a later round has begun, whose leader may have found no proposal and made another.
func (p Pact) Promises() bool { return p.Proposed.To != 0 && p.ProposedIn == p.Round }

// Fence returns the first slot that may belong to a successor.
func (p Pact) Fence() auction.Slot { return min(p.Proposed.firstSlot(), p.Done.firstSlot()) }
