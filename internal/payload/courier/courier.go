// Package courier has the rules by which payloads move between relays, with no I/O, goroutine or
// clock. Package transfer runs them on a real network, and the simulator on its own.
//
// A payload travels as chunks of pieces, which may leave while the builder is still
// uploading, and each relay forwards a chunk as soon as it has it. Package placement says
// to whom. The last chunk has the manifest, which names every piece in order.
//
// Each relay remembers who has which piece, and sends only the others, with no round
// trip. That memory may be wrong: messages are lost, and peers restart or evict. So a
// receiver asks the payload's origin for whatever it turns out to lack.
package courier

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// leastLife is how long a payload stays in a table that is not full. It covers a whole delivery.
const leastLife = 3 * time.Second

// Outside is what a Courier needs done. None of its methods may block, or call the Courier.
type Outside interface {
	// Transmit sends a message, and makes good the loss of its packets. Unless over is nil, it is run later, as
	// a use of the Courier, when the peer has confirmed the message or it has been given up.
	Transmit(to roster.RelayID, m *Message, over func(now time.Duration))
	// Now is on the clock that the Courier's methods are given.
	Now() time.Duration
	// Arrived hears of a payload that is now whole and in the table, and how much of it no earlier bid had.
	Arrived(m *Manifest, newBytes int)
	// Load puts a payload that is on disk in the table, and then uses the Courier.
	Load(ref auction.Ref, urgency transport.Urgency, then func(*Courier))
}

// Counts are totals since the start.
type Counts struct {
	Sent, Arrived uint64
	// Refetches counts requests for missing pieces, each of which costs a round trip.
	Refetches uint64
	// ResentBytes is what was sent in answer to peers' requests.
	ResentBytes uint64
	// Rerouted counts stripes that were sent again, past a forwarder that had stalled.
	Rerouted uint64
	// Dropped counts work given up: a queue was full, a payload was missing or wrong, or its origin never answered.
	Dropped uint64
}

// Courier is one relay's end of every transfer. It is not safe for concurrent use.
type Courier struct {
	*Table
	Counts Counts

	self    roster.RelayID
	outside Outside
	stripes stripes
	nextAge time.Duration
	// aheadUntil is when the blobs taken ahead will have been paid for.
	aheadUntil time.Duration
	// credits has the bytes of transactions that may go ahead for each builder.
	credits map[auction.PublicKey]int
	// assemblies are the lists of pieces that are awaited, oldest first.
	assemblies []*assembly
	// held has the copies that wait for farther ones, oldest first.
	held []heldBack
	// gathering is scratch space for one of them.
	gathering payload.Payload
	// Peers' requests are waiting for room, oldest first, or have an answer on its way.
	waiting, answered []*request
}

// New returns a courier whose table keeps about so many bytes at most.
func New(self roster.RelayID, outside Outside, tableBytes int) *Courier {
	return &Courier{Table: NewTable(tableBytes), self: self, outside: outside, credits: map[auction.PublicKey]int{}}
}

// EndSlot ages the table, unless that has just been done. A relay that starts may pass
// several slots at once, and whoever has just fetched a payload must still find it.
func (c *Courier) EndSlot(now time.Duration) {
	if now >= c.nextAge {
		c.nextAge = now + leastLife
		c.Age()
	}
}

// Message is what one courier sends another: a chunk, or else a refetch.
type Message struct {
	Slot    auction.Slot
	Urgency transport.Urgency
	Chunk   *Chunk
	Refetch *Refetch
}

// Chunk is some pieces on their way to holders.
type Chunk struct {
	// Route is the receiver, and those to whom it must forward the chunk.
	Route placement.Placement
	// Reaches lists every relay that has the pieces, or is being sent them.
	Reaches  []roster.RelayID
	Manifest *Manifest
	Pieces   payload.Payload
}

// Manifest says which pieces make up a bid's payload.
type Manifest struct {
	Origin roster.RelayID
	Bid    auction.Bid
	// Note is for the receiver of the whole payload.
	Note   []byte
	Pieces []Key
	// Delta is the root of the pieces' names, if they are a delta. Whoever stores or expands that checks it against the bid.
	Delta *auction.Hash
}

// Refetch asks for pieces. If Ref is set, they belong to that bid, which may be on disk.
type Refetch struct {
	Ref    *auction.Ref
	Pieces []Key
}
