package delivery

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

const (
	// standby is how long a follower leaves a block that it has seen on the chain to the voters. It is about
	// the time in which it hears of their success, and leaves time to deliver the block within a second.
	standby = 400 * time.Millisecond
	// unclaimedStandby is how long it waits to hear that anybody else has the block at all.
	unclaimedStandby = 200 * time.Millisecond
)

// Saw is Deliver for a block that came by the chain. Every relay sees such a block at once, and
// a thousand followers that fetched its payload would hold up the voters. The answer may have no bid.
func (d *Deliverer) Saw(id host.RequestID, signed SignedBlock) {
	b, refusal := d.admit(signed)
	if refusal != nil {
		d.Refuse(id, refusal)
		return
	}
	at := d.startOf(signed.Key.Slot)
	if !d.Self.Voter && b.search.rounds == 0 && len(b.requests) == 0 {
		b.standbySince = &at
	}
	b.requests = append(b.requests, request{id: id, at: at})
	d.Tick()
}

// standsBy reports whether a block is still left to others, and finishes it if they have published it.
func (d *Deliverer) standsBy(b *block) bool {
	if b.standbySince == nil {
		return false
	}
	if d.claimOf(b.Key.Slot).isPublished(b.Root) {
		b.publication.done = true
	} else if d.Due(*b.standbySince+standby) || !d.Claimed(b.Key.Slot) && d.Due(*b.standbySince+unclaimedStandby) {
		b.standbySince = nil
	}
	return b.standbySince != nil
}
