package delivery

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Lookup asks which bids for a block are on disk. LookedUp follows, unless the disk fails.
type Lookup struct {
	message.Locate
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
	// Partial is for the caller to set while repair still needs a former voter of the slot.
	Partial bool
	asker   host.Route
}

// Publish asks for a signed block to be sent to this relay's beacon nodes. Published follows.
type Publish struct {
	message.PublishFor
	// Bid has its payload in memory. It is nil if a Gloas block is to go alone.
	Bid *auction.Bid
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

func (p *Publish) alone() bool { return p.Bid == nil }

func (p *Publish) turn() turn { return turn{p.Slot, p.Proposer} }

// Pin asks for a payload that has just come for a signed block to stay in memory, whatever else comes.
// A Publish of the two will follow if the slot is claimed.
type Pin struct {
	Bid   *auction.Bid
	Block []byte
}

// Look asks which block this relay's beacon nodes have for a slot. Sighted follows for each that has one.
type Look struct {
	Slot auction.Slot
	// Known are the blocks that need not be read again, and Support asks whether one of them has that.
	Known   []auction.Hash
	Support bool
}

// Examine asks what this relay's beacon nodes have made of a claimed block's payload. Examined follows.
type Examine struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	// Final is set as the slot ends, and from then on.
	Final bool
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

// Keep asks for a sale to be written to disk, which nothing waits for. If it has no row at a later start, it is given to Kept.
type Keep struct {
	Sale message.Sale
	// NoLonger asks for it to be deleted instead.
	NoLonger bool
}

// Recall asks which payload this relay's beacon nodes have imported for a past slot. Recalled follows for each that has one.
type Recall struct{ Slot auction.Slot }

// PerhapsDelivered asks for a row that says that a bid's block is public, and that nobody knows whether this network sold it.
type PerhapsDelivered struct {
	Bid *auction.Bid
	// Contested is set if the block was bid at another value too.
	Contested bool
}

// Followed is news of how an attempt at a block on the chain went.
type Followed struct {
	Block   SignedBlock
	Refusal *auction.Refusal
}

// Delivered asks for a published block's bid to be recorded. If the block was bid several
// times, relays may name different bids, and the lowest is the truest: see record.go.
type Delivered struct {
	Bid *auction.Bid
	// Inferred is set unless the signed block can have been taken at no other value.
	Inferred bool
	// Contested is set if a bid of another value is known, and may have been served.
	Contested bool
	// Doubtful is set if a relay that is out of reach may have served a better bid, which it alone knows to be valid.
	Doubtful bool
	// TraceOnly is set, with Doubtful, if Bid is a staged copy whose payload may be spoilt. The row must not name its ID.
	TraceOnly bool
}

// InvalidPayload is news that a quorum's beacon nodes were given a bid's payload, and that none imported it within its slot.
type InvalidPayload struct {
	Bid    *auction.Bid
	Detail string
}
