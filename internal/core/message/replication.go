package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Copy{}, &Persisted{}, &Receipt{}, &Valid{}, &Vote{})

// Copy travels with a payload, and asks each holder to sync it and tell the first of
// its group, the coordinator. That finds more holders if the group has too few.
type Copy struct {
	Entry    roster.RelayID
	Holders  placement.Placement
	NewBytes int
	// Staged is set while the bid is still being checked.
	Staged bool
	// Date is set once it is valid.
	Date *Date
	// Raises, Sequence and Pledged are the bid's, which its payload does not show.
	Raises   bool
	Sequence uint64
	Pledged  bool
}

// Write names one region's work on one Copy. Here and in a Vote, a bid goes by its step ID.
type Write struct {
	Slot   auction.Slot
	ID     auction.Hash
	Entry  roster.RelayID
	Staged bool
}

// Persisted tells a coordinator whether the sender synced its copy.
type Persisted struct {
	Write  Write
	Synced bool
}

// Receipt says that most of a region's voters have synced a bid. Before Gloas, one for a staged copy only tells a scheduler how long that took.
type Receipt struct {
	Write   Write
	Receipt register.Receipt
	// Dated is set if the sender knows the bid to be valid, for a voter that has missed its Valid.
	Dated *Dated
}

// Dated is enough of a valid bid to echo it.
type Dated struct {
	Bid  Contender
	Date Date
}

// Valid says that a bid has passed every check, and asks for a Vote. Of a pledged bid it says only that it may be served.
type Valid struct {
	Asked    Stamp
	Bid      auction.Bid
	Date     Date
	Receipts register.Receipts
	// SentTo are the relays that the payload is on its way to.
	SentTo []roster.RelayID
	// Gap is the entry region's time between launches, and Floor how well it is placed: the least that a date can be ahead.
	Gap, Floor time.Duration
	// StrangersBytes is what the bid takes from the share of the disks that unlisted builders have.
	StrangersBytes int
	// Opening is set until a quorum is known to have it. The entry relay's feed
	// may be the only one on this fork, and no relay can check a proposer without it.
	Opening *auction.Opening
}

// Vote says that the sender's register is at least as high as a bid, and that it backs the bid's attributes.
type Vote struct {
	Asked Stamp
	ID    auction.Hash
	// Durable are the regions that the sender knows to hold that very bid as a valid one.
	Durable roster.Regions
}
