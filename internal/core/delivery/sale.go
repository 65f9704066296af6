package delivery

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A relay can die after its beacon node has broadcast a payload, and before it has written or told of that. A quorum has
// the claim by then, so the claim says what was sold, and each voter follows the sale until it has a row or is void.
// It gets a row once its payload is public and imported. No answer to a publication shows the second: see trial.go.

// salePatience is how long the record of an imported block is left to those who published it.
const salePatience = 2 * recordPatience

// sale is one of a claim's blocks.
type sale struct {
	message.Sale
	trial
	keeping
	// given is set once this relay's nodes have been sent the payload, and shown once they have shown it to be public.
	given, shown bool
	// bid is set if this relay has had a part in publishing it.
	bid *auction.Bid
	// delivery is the search that found it. What voters said then stands, though their disks are lost before the import.
	delivery *search
	// settled is set once there is no more to do for it.
	settled bool
}

func (b *SignedBlock) sale() message.Sale {
	return message.Sale{Root: b.Root, Key: b.Key, BlockHash: b.BlockHash, Seal: b.Seal, Worth: b.Worth}
}

// sale names the bid's own auction, which may be one of the block's twins.
func (b *block) sale() message.Sale {
	s := b.SignedBlock.sale()
	s.Key = b.search.any().Key
	return s
}

// addSales keeps those of the claim's own blocks.
func (d *Deliverer) addSales(c *claim, news ...message.Sale) {
	for _, s := range news {
		if c.has(s.Root) && !slices.ContainsFunc(c.sales, func(known *sale) bool { return known.Sale == s }) {
			c.sales = append(c.sales, &sale{Sale: s, trial: d.newTrial(s.Key.Slot)})
			d.keep(c.sales[len(c.sales)-1])
		}
	}
}

func (c claim) salesOf(root auction.Hash) []*sale {
	return slices.DeleteFunc(slices.Clone(c.sales), func(s *sale) bool { return s.Root != root })
}

// recordOnImport has a bid that this relay has seen published recorded, now or once a node imports it.
func (d *Deliverer) recordOnImport(t turn, root auction.Hash, bid *auction.Bid, s *search, worth auction.Span) {
	c := d.editClaim(t)
	for _, sale := range c.salesOf(root) {
		sale.bid, sale.delivery, worth = bid, cmp.Or(sale.delivery, s), cmp.Or(worth, sale.Worth)
	}
	if c.isImported(root) {
		d.record(t, message.Sale{Root: root, Key: bid.Key, BlockHash: bid.Rank.BlockHash, Seal: bid.Seal, Worth: worth}, s)
	}
}

// followSales does what a claim may still need once no block is in hand.
func (d *Deliverer) followSales() {
	isOpen := func(s *sale) bool { return !s.settled && (d.Self.Voter || s.given || s.bid != nil) }
	var open []turn
	for slot, s := range d.slots {
		for proposer, c := range s.claims {
			if slices.ContainsFunc(c.sales, isOpen) {
				open = append(open, turn{slot, proposer})
			}
		}
	}
	slices.SortFunc(open, turn.compare)
	for _, t := range open {
		c := d.editClaim(t)
		for _, s := range c.sales {
			s.settled = s.settled || isOpen(s) && d.followSale(t, c, s)
		}
	}
}

func (d *Deliverer) followSale(t turn, c *claim, s *sale) (settled bool) {
	published := c.isPublished(s.Root)
	if !c.isImported(s.Root) || !published && !s.shown {
		return d.try(t, c, s)
	}
	switch d.keepImported(s); {
	case c.recorded:
	case s.bid != nil:
		d.recordOnImport(t, s.Root, s.bid, nil, s.Worth)
	case published && !d.Due(max(c.publishedAt, c.importedAt)+salePatience):
		return false
	default:
		c.recorded = true
		d.standIn(&unrecorded{KeptSale: d.toKeep(s.Sale)})
	}
	return true
}
