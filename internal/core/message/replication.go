package message

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Want{}, &Turn{}, &Launch{}, &Copy{}, &Held{}, &Receipt{}, &Vote{})

// Want tells the region's gate of the best bid waiting at the sender.
type Want struct {
	Key  auction.Key
	Rank auction.Rank
	// Restless asks for a Turn even if none is granted.
	Restless bool
}

// Turn answers a Want. If granted, it lets the receiver launch its best waiting
// bid. If not, it shows that the gate is alive and worth waiting for.
type Turn struct {
	Key     auction.Key
	Granted bool
}

// Launch announces a validated bid, and asks for a Vote.
type Launch struct {
	Asked    Stamp
	Bid      auction.Bid
	Receipts register.Receipts
	// Opening is set until a quorum is known to have it. The entry relay's feed
	// may be the only one on this fork, and no relay can check a proposer without it.
	Opening *auction.Opening
}

// Copy travels with a payload. The receiver passes it on to each of Leads, and
// each lead gets its region to hold it. With no leads, the receiver holds it
// for the sender.
type Copy struct {
	Entry roster.RelayID
	Leads []roster.RelayID
	Bytes int
}

// Held tells a lead whether the sender synced its copy.
type Held struct {
	ID     auction.Hash
	Synced bool
}

// Receipt says that a region holds a bid.
type Receipt struct {
	Slot    auction.Slot
	ID      auction.Hash
	Receipt register.Receipt
}

// Vote says that the sender's register is at least as high as a launched bid.
type Vote struct {
	Asked Stamp
	ID    auction.Hash
	// Stored is set if the sender knows that most regions hold that very bid.
	Stored bool
}
