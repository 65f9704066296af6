package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// From Gloas on a proposer need send its block only to the chain. Events can be lost or come too soon,
// and relays can be down, so each relay asks its beacon nodes what they hold. A node may take an envelope and
// pass it to nobody, so each voter goes on until each of its own has it. A follower stops once any node has.

const (
	// LookEvery is how often beacon nodes are asked what they hold.
	LookEvery = 100 * time.Millisecond
	// Standby is how long a follower leaves a block that it has seen on the chain to the voters. It is about
	// the time in which it hears of their success, and leaves time to deliver the block within a second.
	Standby = 300 * time.Millisecond
	// UnclaimedStandby is how long it waits to hear that anybody else has the block at all.
	UnclaimedStandby = 100 * time.Millisecond
)

// Sighting is the block that a beacon node has on its chain for a slot.
type Sighting struct {
	Slot auction.Slot
	Root auction.Hash
	// Proposer has signed it, if the relay knows who has.
	Proposer *auction.PublicKey
	// Block is set if it needs this network's envelope, and its root was not Known to the Look.
	Block *env.SignedBlock
	// Supported is set if revealing its payload is safe: from Gloas on most votes
	// are for it, and before Gloas the node's having it shows the payload to be public.
	Supported bool
	// Doubted is set if Block may break a rule that only some beacon nodes have. Its votes then show which are right.
	Doubted bool
	// Enveloped is set if that node has taken the envelope from this relay.
	Enveloped bool
	// Everywhere is set, before Gloas, if each of the relay's working nodes has shown it.
	Everywhere bool
}

// sightings are the blocks that this relay's beacon nodes have had for a slot.
type sightings struct{ blocks []Sighting }

// Sighted takes one node's answer to a Look.
func (d *Releaser) Sighted(news Sighting) {
	if news.Proposer != nil {
		d.claims.NoteSigned(env.Turn{Slot: news.Slot, Proposer: *news.Proposer}, news.Root, false)
	}
	s := d.sightings.Edit(news.Slot)
	if known := s.sighting(news.Root); known != nil {
		if paused := d.submissionOf(news.Root, false); paused != nil && news.Supported && !known.Supported {
			paused.notBefore, paused.unprovenPause = d.Now, 0 // the votes may change the nodes' answer, and time is short
		}
		known.Supported, known.Everywhere = known.Supported || news.Supported, known.Everywhere || news.Everywhere
	} else if len(s.blocks) < env.MaxBlocksPerTurn {
		s.blocks = append(s.blocks, news)
	}
	if known := s.sighting(news.Root); known != nil && known.Block != nil && (known.Supported || !known.Doubted) && d.awaitsEnvelope(news.Slot) && d.isWorthATry(known.Block, news.Enveloped) {
		d.follow(*known.Block)
	}
}

// isDischarged reports whether this relay has no more to do for a turn's envelope.
func (d *Releaser) isDischarged(c claims.Claim) bool { return c.Published && !d.Self.Voter }

// isWorthATry paces the attempts at a published block, each of which ends once this relay's nodes have been asked.
func (d *Releaser) isWorthATry(b *env.SignedBlock, enveloped bool) bool {
	c := d.claims.ClaimOf(b.Turn())
	return !c.Published || !enveloped && !d.isDischarged(c) && d.mayRelease(b) && d.submissionOf(b.Root, false) == nil
}

// owesEnvelope reports whether any of a slot's proposers may need more of this relay.
func (d *Releaser) owesEnvelope(slot auction.Slot) bool {
	if !d.awaitsEnvelope(slot) {
		return false
	}
	owed := func(a *window.Auction) bool {
		return a.IsOpen() && !d.isDischarged(d.claims.ClaimOf(env.Turn{Slot: slot, Proposer: a.Opening.Proposer}))
	}
	for _, c := range d.claims.ClaimsIn(slot) {
		if d.isDischarged(*c) {
			return slices.ContainsFunc(d.Window.InSlot(slot), owed)
		}
	}
	return true
}

// wantsVotes reports whether some block of a slot can go no further without support.
func (d *Releaser) wantsVotes(slot auction.Slot) bool {
	stuck := func(known Sighting) bool {
		return known.Block != nil && !known.Supported && (known.Doubted || !d.mayRelease(known.Block))
	}
	return slices.ContainsFunc(d.blocks, func(b *block) bool { return b.Key.Slot == slot && d.needsSupport(b) }) ||
		d.owesEnvelope(slot) && slices.ContainsFunc(d.sightings.Edit(slot).blocks, stuck)
}

func (s *sightings) sighting(root auction.Hash) *Sighting {
	if at := slices.IndexFunc(s.blocks, func(known Sighting) bool { return known.Root == root }); at >= 0 {
		return &s.blocks[at]
	}
	return nil
}

// follow delivers a block that is on the chain. Every relay sees it at once, and a
// thousand followers that fetched its payload would hold up the voters.
func (d *Releaser) follow(signed env.SignedBlock) {
	if b, refusal := d.admit(signed); refusal == nil && !b.onChain {
		b.onChain = true
		if !d.Self.Voter && b.search.Rounds == 0 && len(b.requests) == 0 {
			b.standbySince = new(d.Now)
		}
	}
}

// followed ends an attempt at a block on the chain. The next sighting starts another, if that could go better.
func (d *Releaser) followed(b *block, refusal *auction.Refusal) {
	d.Emit(Followed{Block: b.SignedBlock, Refusal: refusal})
	known := d.sightings.Edit(b.Key.Slot).sighting(b.Root)
	if known != nil && refusal != nil && refusal.Code != auction.Unavailable && refusal.Code != auction.BlockRejected {
		known.Block = nil
	}
}

// seeksRival reports whether a relay should know, before Gloas, of a block that the proposer has published by other means.
// A voter should wherever the slot may have had a bid, and any relay once a node has spoken of one.
func (d *Releaser) seeksRival(slot auction.Slot) bool {
	if d.HasEnvelope(slot) || !d.isOurs(slot) || d.NetworkTime >= d.UnsupportedBy(slot) || len(d.sightings.Edit(slot).blocks) > 0 {
		return false
	}
	unpublished := func(t env.Turn) bool { return !d.claims.ClaimOf(t).Published }
	if slices.ContainsFunc(d.blocks, func(b *block) bool { return b.Key.Slot == slot && b.accusedIn != nil && unpublished(b.Turn()) }) {
		return true
	}
	auctions := d.Window.InSlot(slot)
	return d.Self.Voter && (!d.Node.Vouches(slot) || slices.ContainsFunc(auctions, func(a *window.Auction) bool {
		return a.IsOpen() && len(a.Records) > 0 && unpublished(env.Turn{Slot: slot, Proposer: a.Opening.Proposer})
	}))
}

// watch asks about each slot that awaits its envelope, may have a rival, or has a block that is spare or awaits support.
func (d *Releaser) watch() {
	due, slots := d.Now >= d.nextLook, make([]auction.Slot, 0, 4)
	for slot := d.Window.Oldest(); slot <= d.Window.Newest(); slot++ {
		slots = append(slots, slot)
	}
	// After a reboot no auction may be known of the slot in progress.
	if now := d.SlotOnSale(d.NetworkTime); d.Self.Voter && now > d.Window.Newest()+1 && !d.Node.Vouches(now-1) {
		slots = append(slots, now-1)
	}
	for _, slot := range slots {
		support := d.wantsVotes(slot)
		if !support && !d.owesEnvelope(slot) && !d.hasSpare(slot) && !d.seeksRival(slot) || !d.Due(d.Now+d.UntilStart(slot)) {
			continue
		}
		if due {
			look := Look{Slot: slot, Support: support}
			for _, known := range d.sightings.Edit(slot).blocks {
				look.Known = append(look.Known, known.Root)
			}
			d.Emit(look)
			d.nextLook = d.Now + LookEvery
		}
		d.WakeAt(d.nextLook)
	}
}

// standsBy reports whether a block is still left to others, and finishes it if they have published it.
func (d *Releaser) standsBy(b *block) bool {
	if d.isSpare(b) {
		return d.holdsBack(b)
	} else if b.standbySince == nil {
		return false
	}
	if d.claims.ClaimOf(b.Turn()).IsPublished(b.Root) {
		b.publication.done = true
	} else if d.Due(*b.standbySince+Standby) || !d.claims.IsClaimed(b.Turn()) && d.Due(*b.standbySince+UnclaimedStandby) {
		b.standbySince = nil
	}
	return b.standbySince != nil
}
