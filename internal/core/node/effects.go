package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Cargo is a payload that has arrived.
type Cargo struct {
	Bid *auction.Bid
	// NewBytes is how much of it was in no bid that the relay had.
	NewBytes int
}

// Validate asks for an offer's payload to be fetched, checked and put in memory.
// Validated must follow, within a deadline.
type Validate struct {
	Request host.RequestID
	// Holders, for a bid that has its turn, are the voters likely to hold it, region by
	// region from this relay's own outward. Its pieces may go to them while it is checked.
	Holders [][]roster.RelayID
}

// Keep asks for a payload in memory to be synced to disk. Kept follows.
type Keep struct{ Bid *auction.Bid }

// SaveSlot asks for a slot number to be synced to disk. SlotSaved follows.
type SaveSlot struct{ Slot auction.Slot }

// SavePact asks for the pact to be synced to disk. PactSaved follows, once the disk works.
type SavePact struct{ Pact paxos.Pact }

// Lookup asks which bids for a block are on disk. LookedUp follows, unless the disk fails.
type Lookup struct {
	Seek message.Seek
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
	asker  host.Route
}

// Publish asks for a signed block, with the payload in memory, to be sent to
// this relay's beacon nodes. Published follows.
type Publish struct {
	Bid   *auction.Bid
	Root  auction.Hash
	Block []byte
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
	askers []host.Route
}

// Delivered is news that a block that a proposer sent here has been published.
type Delivered struct{ Bid *auction.Bid }
