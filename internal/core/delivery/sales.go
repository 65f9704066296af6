package delivery

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
)

// followSales does what a claim may still need once no block is in hand.
func (d *Deliverer) followSales() {
	isOpen := func(s *claims.Sale) bool { return !s.Settled && (d.Self.Voter || s.Given || s.Bid != nil) }
	var open []env.Turn
	for t, c := range d.Every {
		if slices.ContainsFunc(c.Sales, isOpen) {
			open = append(open, t)
		}
	}
	slices.SortFunc(open, env.Turn.Compare)
	for _, t := range open {
		c := d.EditClaim(t)
		for _, s := range c.Sales {
			s.Settled = s.Settled || isOpen(s) && d.followSale(t, c, s)
		}
	}
}

func (d *Deliverer) followSale(t env.Turn, c *claims.Claim, s *claims.Sale) (settled bool) {
	if !c.IsImported(s.Root) || !c.IsPublished(s.Root) && !s.Shown {
		return d.Try(t, c, s)
	}
	return d.RecordImported(t, c, s)
}
