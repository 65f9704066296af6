package repair

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// MaxListed is the most that a query's Enough counts for.
const MaxListed = 16_384

// Message passes between relays. One field is set. Any message may be lost, repeated or late.
type Message struct {
	Hello     *Hello
	Query     *Query
	Inventory *Inventory
	Order     *Order
	Stored    *Stored
	Poll      *Poll
	Polled    *Polled
}

// Poll asks a relay to make sure that its bids before a slot are archived, and how far it has.
type Poll struct {
	Round  uint64
	Before auction.Slot
}

// Polled answers a Poll.
type Polled struct {
	Round uint64
	// Below is the slot before which none of the sender's bids waits for an archive. WholeFrom is as in an Inventory.
	Below, WholeFrom auction.Slot
}

// Hello asks whether a voter is alive, or replies that it is.
type Hello struct{ Reply bool }

// Query asks a voter which bids of some slots are on its disk.
type Query struct {
	Round uint64
	Slots Span
	// Sealed asks for seals and proofs in place of the bids. Slots is then whole ranges.
	Sealed bool
	// Enough is the number of bids after which the inventory stops, at the end of a slot.
	Enough uint32
}

// Inventory answers a Query, starting from its last slot.
type Inventory struct {
	Round uint64
	Refs  []auction.Ref
	// Unreadable are the bids that the sender has listed but could not read. They count as no copies.
	Unreadable []auction.Ref
	// Failed is set if the sender could not list its bids, and so may have any.
	Failed bool
	// WholeFrom is the slot since which the sender's disk has had all that it should. It is the highest of all during a refill.
	WholeFrom auction.Slot
	// Floor is the lowest slot that it covers.
	Floor auction.Slot
	// Writable says whether the voter can take copies.
	Writable bool
	// KeepsFrom is the slot below which the voter deletes bids.
	KeepsFrom auction.Slot
	// Seals has one for each range of which the sender has bids, and Proofs those that it keeps, if the query asked for them.
	Seals  []Seal
	Proofs []auction.Hash
}

// Order tells a voter to fetch some bids of one slot from a holder.
type Order struct {
	Refs []auction.Ref
	From roster.RelayID
	Risk Risk
}

// Stored tells an auditor that its sender has synced at least one bid of an order, and will fetch no more of it.
type Stored struct {
	// First is the order's first bid, and Bids how many of them the sender now has.
	First auction.Ref
	Bids  uint32
	// Soon says instead that the order is still under way. It is due every ReportInterval.
	Soon bool
}

// Effects is the work that a machine leaves to its caller. Any of it may be dropped.
type Effects struct {
	Sends  []Send
	Lists  []List
	Copies []Copy
	// Proofs are to be kept on the disk, each in place of the last for its range.
	Proofs []Proof
}

// Send is a message for another voter.
type Send struct {
	To      roster.RelayID
	Message Message
}

// List asks the caller to answer a query from its disk, and pass the result to Listed.
type List struct {
	Auditor roster.RelayID
	Query
}

// Copy asks the caller to fetch bids and their payloads, sync them, and call Copied.
// The holder gives those that it can read, if its own machine Serves this relay.
type Copy struct {
	Auditor roster.RelayID
	Order
}
