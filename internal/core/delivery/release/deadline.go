package release

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// A payload that is revealed for a block that is then orphaned gives its builder's transactions away.
// So it goes out at once only for a block that came in time to reach the attesters, and only until
// they are due to vote. Any other needs support. The times here are network time.

func (d *Releaser) lateAt(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) + d.Deadlines(slot).Block
}

// lastEnvelope is when an envelope stops being of use.
func (d *Releaser) lastEnvelope(slot auction.Slot) time.Duration {
	return max(d.SlotStart(slot)+d.PayloadDue(slot), d.UnsupportedBy(slot))
}

func (d *Releaser) awaitsEnvelope(slot auction.Slot) bool {
	return d.HasEnvelope(slot) && d.NetworkTime < d.lastEnvelope(slot) && d.isOurs(slot)
}

// isOurs is false of a slot that another roster's node looks after.
func (d *Releaser) isOurs(slot auction.Slot) bool {
	return !d.Node.Inherited(slot) && !d.Node.HandedOver(slot)
}

func (d *Releaser) isSupported(b *env.SignedBlock) bool {
	known := d.sightings.Edit(b.Key.Slot).sighting(b.Root)
	return known != nil && known.Supported
}

// UnsupportedBy is when a timely block's payload may no longer leave without support.
func (d *Releaser) UnsupportedBy(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) + d.Deadlines(slot).Release
}

// releaseBy returns until when beacon nodes may be given a claimed block's payload. That one node
// has taken an envelope lifts no deadline, since that node may have no peers.
func (d *Releaser) releaseBy(b *env.SignedBlock) time.Duration {
	switch slot, supported := b.Key.Slot, d.isSupported(b); {
	case !d.HasEnvelope(slot) && (supported || d.claims.ClaimOf(b.Turn()).IsPublished(b.Root)):
		return host.Forever
	case supported:
		return d.lastEnvelope(slot)
	case d.awaitsVotes(b.Turn(), b.Root):
		return 0
	default:
		return d.UnsupportedBy(slot)
	}
}

func (d *Releaser) mayRelease(b *env.SignedBlock) bool { return d.LatestTime() < d.releaseBy(b) }

func (d *Releaser) needsSupport(b *block) bool {
	useful := !d.HasEnvelope(b.Key.Slot) || d.awaitsEnvelope(b.Key.Slot)
	return useful && !d.isSupported(&b.SignedBlock) && (d.isLate(b) && !b.ballot.won || !d.mayRelease(&b.SignedBlock))
}

// giveUpAt returns until when, on the monotonic clock, a block that has just come is tried.
func (d *Releaser) giveUpAt(slot auction.Slot) time.Duration {
	limit := env.DeliveryLimit
	if d.HasEnvelope(slot) {
		limit = max(limit, d.lastEnvelope(slot)-max(d.NetworkTime, d.SlotStart(slot)))
	}
	return d.StartOf(slot) + limit
}
