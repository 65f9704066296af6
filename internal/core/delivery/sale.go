package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A relay can die after its beacon node has broadcast a block, and before it has written or told of that. A quorum has
// the claim by then, so the claim says what was sold, and each voter sees to the record. From Gloas on they deliver the block themselves.

const (
	// saleLookEvery is how often a voter looks for a claimed block that nobody has called published.
	saleLookEvery = 500 * time.Millisecond
	// salePatience is how long the record of a published block is left to those who published it.
	salePatience = 2 * recordPatience
)

func (b *SignedBlock) sale() message.Sale {
	return message.Sale{Root: b.Root, Key: b.Key, BlockHash: b.BlockHash, Seal: b.Seal}
}

// addSales keeps those of the claim's own blocks.
func (d *Deliverer) addSales(c *claim, news ...message.Sale) {
	for _, sale := range news {
		if c.has(sale.Root) && !slices.Contains(c.sales, sale) && !d.hasEnvelope(sale.Key.Slot) {
			c.sales, c.nextLook = append(slices.Clip(c.sales), sale), d.After(saleLookEvery)
		}
	}
}

// followClaims does what a claim may still need once no block is in hand.
func (d *Deliverer) followClaims() {
	unrecorded := func(c *claim) bool { return d.Self.Voter && len(c.sales) > 0 && !c.recorded }
	unjudged := func(c *claim) bool { return c.isSuspect() && !c.inquiry.over && (d.Self.Voter || c.inquiry.raised) }
	var open []turn
	for slot, s := range d.slots {
		for proposer, c := range s.claims {
			if unrecorded(c) || unjudged(c) {
				open = append(open, turn{slot, proposer})
			}
		}
	}
	slices.SortFunc(open, turn.compare)
	for _, t := range open {
		if c := d.editClaim(t); unrecorded(c) {
			d.followSale(t, c)
		}
		if c := d.editClaim(t); unjudged(c) {
			d.inquire(t, c)
		}
	}
}

// followSale starts a recording if a claimed block is public, and may have no row.
func (d *Deliverer) followSale(t turn, c *claim) {
	if c.published && !d.Due(c.publishedAt+salePatience) {
		return
	}
	for _, sale := range c.sales {
		if known := d.slot(t.slot).sighting(sale.Root); c.isPublished(sale.Root) || !c.published && known != nil && known.Supported {
			d.recordUnlessDone(t, sale)
		}
	}
	if !c.published && !c.recorded && d.Due(c.nextLook) && d.Due(d.Now+d.untilStart(t.slot)) {
		d.Emit(Look{Slot: t.slot, Support: true})
		c.nextLook = d.After(saleLookEvery)
	}
}
