package record

import (
	"cmp"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// SalePatience is how long the record of an imported block is left to those who published it.
const SalePatience = 2 * RecordPatience

// RecordOnImport has a bid that this relay has seen published recorded, now or once a node imports it.
func (d *Recorder) RecordOnImport(t env.Turn, root auction.Hash, bid *auction.Bid, s *locate.Search, worth auction.Span) {
	c := d.claims.EditClaim(t)
	for _, sale := range c.SalesOf(root) {
		sale.Bid, sale.Delivery, worth = bid, cmp.Or(sale.Delivery, s), cmp.Or(worth, sale.Worth)
	}
	if c.IsImported(root) {
		d.Record(t, message.Sale{Root: root, Key: bid.Key, BlockHash: bid.Rank.BlockHash, Seal: bid.Seal, Worth: worth}, s)
	}
}

// RecordImported sees that a sale whose payload is public and imported gets its row.
func (d *Recorder) RecordImported(t env.Turn, c *claims.Claim, s *claims.Sale) (settled bool) {
	switch d.claims.KeepImported(s); {
	case c.Recorded:
	case s.Bid != nil:
		d.RecordOnImport(t, s.Root, s.Bid, nil, s.Worth)
	case c.IsPublished(s.Root) && !d.Due(max(c.PublishedAt, c.ImportedAt)+SalePatience):
		return false
	default:
		c.Recorded = true
		d.standIn(&unrecorded{KeptSale: d.claims.ToKeep(s.Sale)})
	}
	return true
}
