package release

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// From Gloas on the co-op pays for a block that gets no envelope, so a claim must not go to a block that cannot reach
// the chain. A block gives no payload away, so beacon nodes are given it alone, and it may claim its turn once one holds it.
// In every fork, a proposer that is known to have signed two gets a payload only for one that has support.

// contest compares a new block with the turn's others. A Gloas block is remembered only once it is held or given up,
// since one that a quorum's nodes reject can never win. One that must wait for its slot cannot wait for that.
func (d *Releaser) contest(signed *env.SignedBlock, rivalInHand bool) {
	switch t := signed.Turn(); {
	case rivalInHand:
		d.claims.Contest(t)
	case d.HasEnvelope(t.Slot) && d.UntilStart(t.Slot) < LookEvery:
		d.claims.Compare(t, signed.Root)
	default:
		d.claims.NoteSigned(t, signed.Root, true)
	}
}

// accusedPause is about how long a node takes to import a block that it has heard of, and so to show it.
const accusedPause = 400 * time.Millisecond

// takeAccusation weighs a node's word that there is a rival, which it may not have imported. One node may be wrong, so its word
// only keeps the payload from other nodes for a moment. Two regions' are believed.
func (d *Releaser) takeAccusation(b *block, from roster.RelayID) {
	switch region := d.Roster.RegionOf(from); {
	case b.accusedIn == nil:
		b.accusedIn, b.publication.nextRound = &region, d.After(accusedPause)
	case *b.accusedIn != region:
		d.claims.Contest(b.Turn())
	}
}

// awaitsVotes reports whether a rival stands in a block's way. Before Gloas a block that is published has nothing left to give away.
func (d *Releaser) awaitsVotes(t env.Turn, root auction.Hash) bool {
	known, c := d.sightings.Edit(t.Slot).sighting(root), d.claims.ClaimOf(t)
	return c.Contested && (known == nil || !known.Supported) && (d.HasEnvelope(t.Slot) || !c.IsPublished(root))
}

// isHeld reports whether some relay's beacon node is known to have taken a block.
func (d *Releaser) isHeld(b *block) bool {
	return b.vetting.done || b.ballot.accepted || d.sightings.Edit(b.Key.Slot).sighting(b.Root) != nil || d.claims.ClaimOf(b.Turn()).Has(b.Root)
}

func (d *Releaser) mayClaim(b *block) bool {
	return !d.HasEnvelope(b.Key.Slot) || d.isHeld(b) && !d.awaitsVotes(b.Turn(), b.Root)
}

// vet gives a block to beacon nodes until one holds it, or says why none will.
func (d *Releaser) vet(b *block) *auction.Refusal {
	slot, c := b.Key.Slot, d.claims.ClaimOf(b.Turn())
	switch {
	case !d.HasEnvelope(slot):
		if d.awaitsVotes(b.Turn(), b.Root) && b.publication.rounds == 0 {
			return Equivocation
		}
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
