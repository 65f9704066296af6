package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A beacon node with no peers accepts a block, and passes it to nobody. So before Gloas the publisher sends
// the voters the blinded block, and each delivers it once, unless every one of its nodes soon has it.

// SpreadPatience is how long a published block has to reach a relay's nodes by itself.
const SpreadPatience = 500 * time.Millisecond

// spread follows the news that this relay's nodes have accepted a block.
func (d *Releaser) spread(job Publish) {
	if d.HasEnvelope(job.Slot) || d.NetworkTime >= d.UnsupportedBy(job.Slot) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(d.Roster.AllVoters()), func(id roster.RelayID) bool { return id == d.Self.ID })
	d.Broadcast(others, &message.SignedBlock{
		Key: job.Bid.Key, Proposer: job.Proposer, BlockHash: job.Bid.Rank.BlockHash, Seal: job.Bid.Seal, Root: job.Root, Bytes: job.Block,
	})
}

// isSpare reports whether a published block is in hand only in case this relay's nodes lack it.
func (d *Releaser) isSpare(b *block) bool {
	return !d.HasEnvelope(b.Key.Slot) && len(b.requests) == 0 && b.publication.rounds == 0 && d.claims.ClaimOf(b.Turn()).IsPublished(b.Root)
}

func (d *Releaser) hasSpare(slot auction.Slot) bool {
	return slices.ContainsFunc(d.blocks, func(b *block) bool { return b.Key.Slot == slot && d.isSpare(b) })
}

// holdsBack reports whether a spare block is not to be delivered now, and finishes it if it never is.
// Its payload may still be secret, so it does not leave once it is too late for votes.
func (d *Releaser) holdsBack(b *block) bool {
	slot := b.Key.Slot
	known := d.sightings.Edit(slot).sighting(b.Root)
	b.publication.done = known != nil && known.Everywhere || d.NetworkTime >= d.UnsupportedBy(slot)
	return b.publication.done || !d.Due(min(d.claims.ClaimOf(b.Turn()).PublishedAt+SpreadPatience, d.Now+d.lateAt(slot)-d.NetworkTime))
}
