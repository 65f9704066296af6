package delivery

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// From Gloas on the co-op pays for a block that gets no envelope, so a claim must not go to a block that cannot reach
// the chain. A block gives no payload away, so beacon nodes are given it alone, and it may claim its turn once one holds it.
// A proposer that is known to have signed two gets an envelope only for the one that has the votes.

// contest notes whether a new block has a rival. One that a quorum's nodes have rejected is no longer in hand.
func (d *Deliverer) contest(signed *SignedBlock) {
	t := signed.turn()
	inHand := slices.ContainsFunc(d.blocks, func(b *block) bool { return b.turn() == t && b.Root != signed.Root })
	claimed := slices.ContainsFunc(d.claimOf(t).roots, func(root auction.Hash) bool { return root != signed.Root })
	if d.hasEnvelope(t.slot) && (inHand || claimed) {
		d.editClaim(t).contested = true
		d.tellVoters(t)
	}
}

// awaitsVotes reports whether a rival stands in a block's way.
func (d *Deliverer) awaitsVotes(t turn, root auction.Hash) bool {
	known := d.slot(t.slot).sighting(root)
	return d.claimOf(t).contested && (known == nil || !known.Supported)
}

// isHeld reports whether some relay's beacon node is known to have taken a block.
func (d *Deliverer) isHeld(b *block) bool {
	return b.vetting.done || d.slot(b.Key.Slot).sighting(b.Root) != nil || d.claimOf(b.turn()).has(b.Root)
}

func (d *Deliverer) mayClaim(b *block) bool {
	return !d.hasEnvelope(b.Key.Slot) || d.isHeld(b) && !d.awaitsVotes(b.turn(), b.Root)
}

// vet gives a block to beacon nodes until one holds it, or says why none will.
func (d *Deliverer) vet(b *block) *auction.Refusal {
	slot, c := b.Key.Slot, d.claimOf(b.turn())
	switch {
	case !d.hasEnvelope(slot):
	case c.published && !c.has(b.Root), c.contested && !d.isHeld(b):
		return equivocation
	case !d.isHeld(b) && d.awaitsEnvelope(slot) && d.Due(d.Now+d.untilStart(slot)):
		if b.vetting.rounds == 0 {
			d.startRound(b, &b.vetting)
		}
		return d.persevere(b, &b.vetting)
	}
	return nil
}
