package delivery

import (
	"time"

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
	// Settled is for the caller to set if the block has a row that no recording would better.
	Settled bool
	// RefilledAt is for the caller to set, unless the disk may lack bids. It is the last closed slot when the disk was made whole, or zero if it always was.
	RefilledAt *auction.Slot
	// KeptFrom is for the caller to set, if the disk has a record of the slot from which it has lost nothing.
	KeptFrom auction.Slot
	asker    host.Route
}

// openSlots is how many slots after the last closed one may have bids.
const openSlots = 2

// wholeDisk reports whether the disk has every copy that it took in the slot. A refill does not count: it cannot restore a bid whose holders were all wiped.
func (l *Lookup) wholeDisk() bool {
	whole := l.RefilledAt != nil && (*l.RefilledAt == 0 || l.Slot-min(l.Slot, openSlots) > *l.RefilledAt)
	return !l.Partial && (whole || l.KeptFrom != 0 && l.Slot >= l.KeptFrom)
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
	// Late is set if the answer only decides a row, and is no testimony.
	Late bool
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

// Keep asks for a sale to be synced to disk. SaleSynced follows. If it has no settled row at a later start, it is given to Kept.
type Keep struct{ KeptSale }

// Offered is news that this relay has given out a bid's header, at a network time before its block was signed.
type Offered struct {
	Bid *auction.Bid
	At  time.Duration
}

// Followed is news of how an attempt at a block on the chain went.
type Followed struct {
	Block   SignedBlock
	Refusal *auction.Refusal
}

// Delivered asks for a published block's row: see record.go. Several relays may ask, and a sure row replaces any other.
type Delivered struct {
	Bid  *auction.Bid
	Root auction.Hash
	// Value is what the proposer signed if Sure is set, and otherwise a guess.
	Value auction.Value
	Sure  bool
	// TraceOnly is set if Bid is a staged copy, whose payload may be spoilt. The row must not name its ID.
	TraceOnly bool
}

// InvalidPayload is news that a quorum's beacon nodes were given a bid's payload, and that none imported it within its slot.
type InvalidPayload struct {
	Bid    *auction.Bid
	Detail string
}
