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

// WhichRoster asks a peer for the rosters in force, if it knows any that the sender does not.
type WhichRoster struct {
	Known []paxos.Handover
	// Past is set if the sender may be waiting for too many former rosters, or too few.
	Past *PastQuery
}

// PastQuery says how many rosters before one the sender takes to be undrained, and whether there may be more.
type PastQuery struct {
	Roster   roster.Fingerprint
	Former   uint32
	Untraced bool
}

// Past lists the rosters before one whose voters may have the last copy of a bid. Unless it is Untraced, all others are drained.
type Past struct {
	Roster   roster.Fingerprint
	Former   []Former
	Untraced bool
}

// Former is a roster whose slots ended before Until.
type Former struct {
	Document []byte
	Seating  roster.Seating `json:",omitzero"`
	Until    auction.Slot
}

// InForce answers a WhichRoster.
type InForce struct {
	Rosters []Epoch
	// Past is set if it is news to the one that asked.
	Past *Past
}

// Epoch is a roster that has taken over, or is sure to.
type Epoch struct {
	From     auction.Slot
	Document []byte
	Seating  roster.Seating
	// After is the roster that it replaced, if the sender knows that.
	After roster.Fingerprint
	Level level.Level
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
