package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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
