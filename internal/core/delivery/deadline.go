package delivery

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// A payload that is revealed for a block that is then orphaned gives its builder's transactions away.
// So it goes out at once only for a block that came in time to reach the attesters, and only until
// they are due to vote. Any other needs support. The times here are network time.

func (d *Deliverer) lateAt(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) + d.Deadlines(slot).Block
}

// lastEnvelope is when an envelope stops being of use.
func (d *Deliverer) lastEnvelope(slot auction.Slot) time.Duration {
	return max(d.SlotStart(slot)+d.PayloadDue(slot), d.unsupportedBy(slot))
}

func (d *Deliverer) hasEnvelope(slot auction.Slot) bool { return d.PayloadDue(slot) > 0 }

func (d *Deliverer) awaitsEnvelope(slot auction.Slot) bool {
	return d.hasEnvelope(slot) && d.NetworkTime < d.lastEnvelope(slot) && !d.node.Inherited(slot)
}

func (d *Deliverer) isSupported(b *SignedBlock) bool {
	known := d.slot(b.Key.Slot).sighting(b.Root)
	return known != nil && known.Supported
}

// unsupportedBy is when a timely block's payload may no longer leave without support.
func (d *Deliverer) unsupportedBy(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) + d.Deadlines(slot).Release
}

// releaseBy returns until when beacon nodes may be given a claimed block's payload. That one node
// has taken an envelope lifts no deadline, since that node may have no peers.
func (d *Deliverer) releaseBy(b *SignedBlock) time.Duration {
	switch slot, supported := b.Key.Slot, d.isSupported(b); {
	case !d.hasEnvelope(slot) && (supported || d.claimOf(b.turn()).isPublished(b.Root)):
		return host.Forever
	case supported:
		return d.lastEnvelope(slot)
	case d.awaitsVotes(b.turn(), b.Root):
		return 0
	default:
		return d.unsupportedBy(slot)
	}
}

func (d *Deliverer) mayRelease(b *SignedBlock) bool { return d.LatestTime() < d.releaseBy(b) }

func (d *Deliverer) needsSupport(b *block) bool {
	useful := !d.hasEnvelope(b.Key.Slot) || d.awaitsEnvelope(b.Key.Slot)
	return useful && !d.isSupported(&b.SignedBlock) && (b.ballot.late && !b.ballot.won || !d.mayRelease(&b.SignedBlock))
}

// giveUpAt returns until when, on the monotonic clock, a block that has just come is tried.
func (d *Deliverer) giveUpAt(slot auction.Slot) time.Duration {
	limit := deliveryLimit
	if d.hasEnvelope(slot) {
		limit = max(limit, d.lastEnvelope(slot)-max(d.NetworkTime, d.SlotStart(slot)))
	}
	return d.startOf(slot) + limit
}
