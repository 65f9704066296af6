package locate

import (
	"slices"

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
	Asker    host.Route
}

// openSlots is how many slots after the last closed one may have bids.
const openSlots = 2

// wholeDisk reports whether the disk has every copy that it took in the slot. A refill does not count: it cannot restore a bid whose holders were all wiped.
func (l *Lookup) wholeDisk() bool {
	whole := l.RefilledAt != nil && (*l.RefilledAt == 0 || l.Slot-min(l.Slot, openSlots) > *l.RefilledAt)
	return !l.Partial && (whole || l.KeptFrom != 0 && l.Slot >= l.KeptFrom)
}

// ReplyTo says which bids for a block this relay holds or has heard of, and whether it may have lost any.
func (d *Locator) ReplyTo(lookup Lookup, onDisk, staged []*auction.Bid, delivered auction.Hash) *message.Located {
	slot := lookup.Slot
	reply := &message.Located{Locate: lookup.Locate, Delivered: delivered, Sure: d.Node.Witnessed(slot), Partial: lookup.Partial}
	reply.Direct = lookup.Asker.Hop == lookup.Asker.Peer
	reply.Boot, reply.InWindow = d.Boot, slot >= d.Window.Oldest()
	reply.KeepsNotes, reply.WholeDisk = d.Node.Vouches(slot), lookup.wholeDisk() && !d.Node.Inherited(slot)
	reply.Settled = lookup.Settled
	for _, bid := range onDisk {
		reply.OnDisk = append(reply.OnDisk, *bid)
	}
	for _, bid := range staged {
		reply.Staged = append(reply.Staged, *bid)
	}
	for _, r := range d.Window.RecordsOf(slot, lookup.BlockHash) {
		if !slices.ContainsFunc(onDisk, func(held *auction.Bid) bool { return held.ID == r.Bid.ID }) {
			reply.HeardOf = append(reply.HeardOf, *r.Bid)
		}
	}
	return reply
}
