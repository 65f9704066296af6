package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// From Gloas on a proposer need send its block only to the chain. Events can be lost or come too soon,
// and relays can be down, so each relay asks its beacon nodes what they hold. A node may take an envelope and
// pass it to nobody, so each voter goes on until each of its own has it. A follower stops once any node has.

const (
	lookEvery = 100 * time.Millisecond
	// standby is how long a follower leaves a block that it has seen on the chain to the voters. It is about
	// the time in which it hears of their success, and leaves time to deliver the block within a second.
	standby = 300 * time.Millisecond
	// unclaimedStandby is how long it waits to hear that anybody else has the block at all.
	unclaimedStandby = 100 * time.Millisecond
)

// Sighting is the block that a beacon node has on its chain for a slot.
type Sighting struct {
	Slot auction.Slot
	Root auction.Hash
	// Block is set if it needs this network's envelope, and its root was not Known to the Look.
	Block *SignedBlock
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

// Sighted takes one node's answer to a Look.
func (d *Deliverer) Sighted(news Sighting) {
	s := d.slot(news.Slot)
	if known := s.sighting(news.Root); known != nil {
		if paused := d.submissionOf(news.Root, false); paused != nil && news.Supported && !known.Supported {
			paused.notBefore, paused.unprovenPause = d.Now, 0 // the votes may change the nodes' answer, and time is short
		}
		known.Supported, known.Everywhere = known.Supported || news.Supported, known.Everywhere || news.Everywhere
	} else if len(s.sightings) < maxBlocksPerTurn {
		s.sightings = append(s.sightings, news)
	}
	if known := s.sighting(news.Root); known != nil && known.Block != nil && (known.Supported || !known.Doubted) && d.awaitsEnvelope(news.Slot) && d.isWorthATry(known.Block, news.Enveloped) {
		d.follow(*known.Block)
	}
	d.Tick()
}

// isDischarged reports whether this relay has no more to do for a turn's envelope.
func (d *Deliverer) isDischarged(c claim) bool { return c.published && !d.Self.Voter }

// isWorthATry paces the attempts at a published block, each of which ends once this relay's nodes have been asked.
func (d *Deliverer) isWorthATry(b *SignedBlock, enveloped bool) bool {
	c := d.claimOf(b.turn())
	return !c.published || !enveloped && !d.isDischarged(c) && d.mayRelease(b) && d.submissionOf(b.Root, false) == nil
}

// owesEnvelope reports whether any of a slot's proposers may need more of this relay.
func (d *Deliverer) owesEnvelope(slot auction.Slot) bool {
	if !d.awaitsEnvelope(slot) {
		return false
	}
	owed := func(a *window.Auction) bool {
		return a.IsOpen() && !d.isDischarged(d.claimOf(turn{slot, a.Opening.Proposer}))
	}
	for _, c := range d.slot(slot).claims {
		if d.isDischarged(*c) {
			return slices.ContainsFunc(d.window.InSlot(slot), owed)
		}
	}
	return true
}

// wantsVotes reports whether some block of a slot can go no further without support.
func (d *Deliverer) wantsVotes(slot auction.Slot) bool {
	stuck := func(known Sighting) bool {
		return known.Block != nil && !known.Supported && (known.Doubted || !d.mayRelease(known.Block))
	}
	return slices.ContainsFunc(d.blocks, func(b *block) bool { return b.Key.Slot == slot && d.needsSupport(b) }) ||
		d.owesEnvelope(slot) && slices.ContainsFunc(d.slot(slot).sightings, stuck)
}

func (s *slotState) sighting(root auction.Hash) *Sighting {
	if at := slices.IndexFunc(s.sightings, func(known Sighting) bool { return known.Root == root }); at >= 0 {
		return &s.sightings[at]
	}
	return nil
}

// follow delivers a block that is on the chain. Every relay sees it at once, and a
// thousand followers that fetched its payload would hold up the voters.
func (d *Deliverer) follow(signed SignedBlock) {
	if b, refusal := d.admit(signed); refusal == nil && !b.onChain {
		b.onChain = true
		if !d.Self.Voter && b.search.rounds == 0 && len(b.requests) == 0 {
			b.standbySince = new(d.Now)
		}
	}
}

// followed ends an attempt at a block on the chain. The next sighting starts another, if that could go better.
func (d *Deliverer) followed(b *block, refusal *auction.Refusal) {
	d.Emit(Followed{Block: b.SignedBlock, Refusal: refusal})
	known := d.slot(b.Key.Slot).sighting(b.Root)
	if known != nil && refusal != nil && refusal.Code != auction.Unavailable && refusal.Code != auction.BlockRejected {
		known.Block = nil
	}
}

// watch asks about each slot that awaits its envelope, or has a block that is spare or awaits support.
func (d *Deliverer) watch() {
	due := d.Now >= d.nextLook
	for slot := d.window.Oldest(); slot <= d.window.Newest(); slot++ {
		support := d.wantsVotes(slot)
		if !support && !d.owesEnvelope(slot) && !d.hasSpare(slot) || !d.Due(d.Now+d.untilStart(slot)) {
			continue
		}
		if due {
			look := Look{Slot: slot, Support: support}
			for _, known := range d.slot(slot).sightings {
				look.Known = append(look.Known, known.Root)
			}
			d.Emit(look)
			d.nextLook = d.Now + lookEvery
		}
		d.WakeAt(d.nextLook)
	}
}

// standsBy reports whether a block is still left to others, and finishes it if they have published it.
func (d *Deliverer) standsBy(b *block) bool {
	if d.isSpare(b) {
		return d.holdsBack(b)
	} else if b.standbySince == nil {
		return false
	}
	if d.claimOf(b.turn()).isPublished(b.Root) {
		b.publication.done = true
	} else if d.Due(*b.standbySince+standby) || !d.isClaimed(b.turn()) && d.Due(*b.standbySince+unclaimedStandby) {
		b.standbySince = nil
	}
	return b.standbySince != nil
}
