package release

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
)

// From Gloas on the co-op pays for a block that gets no envelope, so a claim must not go to a block that cannot reach
// the chain. A block gives no payload away, so beacon nodes are given it alone, and it may claim its turn once one holds it.
// A proposer that is known to have signed two gets an envelope only for the one that has the votes.

// contest notes whether a new block has a rival. One that a quorum's nodes have rejected is no longer in hand.
func (d *Releaser) contest(signed *env.SignedBlock) {
	t := signed.Turn()
	inHand := slices.ContainsFunc(d.blocks, func(b *block) bool { return b.Turn() == t && b.Root != signed.Root })
	claimed := slices.ContainsFunc(d.claims.ClaimOf(t).Roots, func(root auction.Hash) bool { return root != signed.Root })
	if d.HasEnvelope(t.Slot) && (inHand || claimed) {
		d.claims.EditClaim(t).Contested = true
		d.claims.TellVoters(t)
	}
}

// awaitsVotes reports whether a rival stands in a block's way.
func (d *Releaser) awaitsVotes(t env.Turn, root auction.Hash) bool {
	known := d.sightings.Edit(t.Slot).sighting(root)
	return d.claims.ClaimOf(t).Contested && (known == nil || !known.Supported)
}

// isHeld reports whether some relay's beacon node is known to have taken a block.
func (d *Releaser) isHeld(b *block) bool {
	return b.vetting.done || d.sightings.Edit(b.Key.Slot).sighting(b.Root) != nil || d.claims.ClaimOf(b.Turn()).Has(b.Root)
}

func (d *Releaser) mayClaim(b *block) bool {
	return !d.HasEnvelope(b.Key.Slot) || d.isHeld(b) && !d.awaitsVotes(b.Turn(), b.Root)
}

// vet gives a block to beacon nodes until one holds it, or says why none will.
func (d *Releaser) vet(b *block) *auction.Refusal {
	slot, c := b.Key.Slot, d.claims.ClaimOf(b.Turn())
	switch {
	case !d.HasEnvelope(slot):
	case c.Published && !c.Has(b.Root), c.Contested && !d.isHeld(b):
		return Equivocation
	case !d.isHeld(b) && d.awaitsEnvelope(slot) && d.Due(d.Now+d.UntilStart(slot)):
		if b.vetting.rounds == 0 {
			d.startRound(b, &b.vetting)
		}
		return d.persevere(b, &b.vetting)
	}
	return nil
}
