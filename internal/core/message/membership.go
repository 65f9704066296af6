package message

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Under{}, &Prepare{}, &Promise{}, &WhichRoster{}, &InForce{}, &RollCall{}, &Present{})

// Under says which roster a message belongs to. Two run side by side during a change.
type Under struct {
	Roster roster.Fingerprint
	Inner  Message
	// Level is what the sender takes the roster's to be.
	Level level.Level
}

// Prepare tells a voter of the sender's Paxos state, and asks for a Promise. As
// the state merges, it is Paxos's accept request too.
type Prepare struct {
	Asked Stamp
	Paxos paxos.State
}

// Promise answers a Prepare.
type Promise struct {
	Asked Stamp
	// Paxos is what the sender has synced to disk.
	Paxos paxos.State
	// Backs is the successor that the sender wants, if any.
	Backs roster.Fingerprint
	// Untouched is a slot from which on the sender has not voted.
	Untouched auction.Slot
}

// WhichRoster asks a peer for its chain of rosters, if that may be news.
type WhichRoster struct {
	Known []Epoch
	// Start is the first roster of the sender's chain, unless that is partial.
	Start roster.Fingerprint
}

// InForce answers a WhichRoster.
type InForce struct {
	// Chain has every agreed roster that is not known to be drained, oldest first. Some may be missing if it is Partial.
	Chain   []Link
	Partial bool
	// Held has those whose slots may not be over.
	Held []Epoch
	// CannotVote is set by a voter that has yet to earn back its vote under its latest roster.
	CannotVote bool
}

// Link is an agreed roster, whose slots end before Until.
type Link struct {
	Document []byte
	Seating  roster.Seating `json:",omitzero"`
	Until    auction.Slot
}

// Epoch says that a roster takes over From a slot, and which one it comes After.
type Epoch struct {
	Roster roster.Fingerprint
	From   auction.Slot
	After  roster.Fingerprint
	Level  level.Level
}

// RollCall asks a relay whether it is there, and tells it which seating the sender wants to follow a roster, if any.
type RollCall struct {
	Roster roster.Fingerprint
	Wants  roster.Seating
}

// Present answers a RollCall.
type Present struct {
	Roster roster.Fingerprint
	// Steady is set if the sender has been fit to vote for long enough, and Repaired
	// if it has found every bid on its disk on a quorum of the roster.
	Steady, Repaired bool
	// Hears has the voters that have lately answered the sender's own calls.
	Hears []roster.RelayID
	// Offers is the highest level at which the sender will work.
	Offers level.Level
}
