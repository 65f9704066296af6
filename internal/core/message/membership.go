package message

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Under{}, &Parley{}, &Pledge{}, &WhichRoster{}, &InForce{})

// Under says which roster a message belongs to. Two run side by side during a change.
type Under struct {
	Roster roster.Fingerprint
	Inner  Message
}

// Parley tells a voter of the sender's pact, and asks for a Pledge.
type Parley struct {
	Asked Stamp
	Pact  paxos.Pact
}

// Pledge answers a Parley.
type Pledge struct {
	Asked Stamp
	// Pact is what the sender has synced to disk.
	Pact paxos.Pact
	// Backs is the successor that the sender's operator has installed, if any.
	Backs roster.Fingerprint
	// Untouched is a slot from which on the sender has not voted.
	Untouched auction.Slot
}

// WhichRoster asks a peer for the rosters in force, if it knows any that the sender does not.
type WhichRoster struct {
	Known []paxos.Handover
}

// InForce answers a WhichRoster.
type InForce struct {
	Rosters []Reign
}

// Reign is a roster that has taken over, or is sure to.
type Reign struct {
	From     auction.Slot
	Document []byte
}
