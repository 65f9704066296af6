package repair

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// InventorySize is the number of bids after which an inventory stops, at the end of a slot.
const InventorySize = 1024

// Message passes between relays. One field is set. Any message may be lost, repeated or late.
type Message struct {
	Hello     *Hello
	Query     *Query
	Inventory *Inventory
	Order     *Order
	Stored    *Stored
}

// Hello asks whether a voter is alive, or replies that it is.
type Hello struct{ Reply bool }

// Query asks a voter which bids of some slots are on its disk.
type Query struct {
	Round uint64
	Slots Span
	// Count asks for the inventory's Older.
	Count bool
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
	// Floor is the lowest slot that Refs covers.
	Floor auction.Slot
	// Writable says whether the voter can take copies.
	Writable bool
	// KeepsFrom is the slot below which the voter deletes bids.
	KeepsFrom auction.Slot
	// Older is about how many bids the query's slots have below Floor, if it asked for that.
	Older uint32
}

// Order tells a holder to send a bid to another voter.
type Order struct {
	Ref auction.Ref
	To  roster.RelayID
}

// Stored tells an auditor that its sender has synced an ordered copy.
type Stored struct {
	Ref auction.Ref
	// Bytes is how much of the payload had to be sent.
	Bytes uint32
}

// Effects is the work that a machine leaves to its caller. Any of it may be dropped.
type Effects struct {
	Sends  []Send
	Lists  []List
	Copies []Copy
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

// Copy asks the caller to send a bid and its payload to a voter. That voter
// syncs them, and then calls Copied on its own machine with the auditor's id.
type Copy struct {
	Auditor roster.RelayID
	Order
}
