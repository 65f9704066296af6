// Package paxos is what a roster's voters have agreed about its successor.
//
// It is the state of single-decree Paxos in a form that merges, so it spreads by
// gossip and a voter that has lost its disk recovers it as it does claims. Merging
// another voter's state is the same as having received the messages that shaped it.
//
// The JSON names are those of rosters.json.
package paxos

import (
	"cmp"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Ballot is one voter's attempt to get a handover chosen.
type Ballot struct {
	Number uint64
	// Leader and Boot keep any two attempts from having the same ballot.
	Leader roster.RelayID
	Boot   uint64
}

func (b Ballot) after(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Number, other.Number), cmp.Compare(b.Leader, other.Leader), cmp.Compare(b.Boot, other.Boot)) > 0
}

// Handover is the value to be chosen: a successor and its first slot. The zero value is no handover.
type Handover struct {
	To   roster.Fingerprint
	From auction.Slot
	// Seating is set if the successor only moves seats. Any relay can then make it, and needs no file.
	Seating roster.Seating `json:",omitzero"`
}

// NoSoonerThan returns the handover with its first slot put off until a slot, if that is later.
func (h Handover) NoSoonerThan(slot auction.Slot) Handover {
	h.From = max(h.From, slot)
	return h
}

func (h Handover) firstSlot() auction.Slot {
	if h.To == 0 {
		return math.MaxUint64
	}
	return h.From
}

// State is one relay's knowledge of the agreement. The zero value is that of a
// roster that nobody has tried to change.
type State struct {
	// Promised is the latest ballot that has begun.
	Promised Ballot `json:"Round"`
	// Accepted is the latest handover put to the voters, and AcceptedIn its ballot.
	Accepted   Handover `json:"Proposed"`
	AcceptedIn Ballot   `json:"ProposedIn"`
	// Chosen is a handover that a quorum has accepted. It is final.
	Chosen Handover `json:"Done"`
}

// Merge returns what both states know.
func (s State) Merge(other State) State {
	if other.Promised.after(s.Promised) {
		s.Promised = other.Promised
	}
	if other.AcceptedIn.after(s.AcceptedIn) {
		s.Accepted, s.AcceptedIn = other.Accepted, other.AcceptedIn
	}
	if other.Chosen.firstSlot() < s.Chosen.firstSlot() {
		s.Chosen = other.Chosen
	}
	return s
}

// Begun reports whether any ballot has.
func (s State) Begun() bool { return s.Promised.Number > 0 }

// Accepts reports whether the state counts toward its handover. It does not once a
// later ballot has begun, whose leader may have found none accepted and proposed another.
func (s State) Accepts() bool { return s.Accepted.To != 0 && s.AcceptedIn == s.Promised }

// Fence returns the first slot that may belong to a successor.
func (s State) Fence() auction.Slot { return min(s.Accepted.firstSlot(), s.Chosen.firstSlot()) }
