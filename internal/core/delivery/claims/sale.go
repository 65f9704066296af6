package claims

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A relay can die after its beacon node has broadcast a payload, and before it has written or told of that. A quorum has
// the claim by then, so the claim says what was sold, and each voter follows the sale until it has a row or is void.
// It gets a row once its payload is public and imported. No answer to a publication shows the second: see package blame.

// Sale is one of a claim's blocks.
type Sale struct {
	message.Sale
	keeping
	proposer auction.PublicKey
	// Given is set once this relay's nodes have been sent the payload, and shown once they have shown it to be public.
	Given, Shown bool
	// Bid is set if this relay has had a part in publishing it.
	Bid *auction.Bid
	// Delivery is the search that found it. What voters said then stands, though their disks are lost before the import.
	Delivery *locate.Search
	// Settled is set once there is no more to do for it.
	Settled bool
}

// addSales keeps those of the claim's own blocks.
func (d *Book) addSales(t env.Turn, news ...message.Sale) {
	c := d.EditClaim(t)
	for _, s := range news {
		if c.Has(s.Root) && !slices.ContainsFunc(c.Sales, func(known *Sale) bool { return known.Sale == s }) {
			added := &Sale{Sale: s, proposer: t.Proposer}
			c.Sales = append(c.Sales, added)
			d.Watcher.Opened(t, added)
			d.keep(added)
		}
	}
}

func (c Claim) SalesOf(root auction.Hash) []*Sale {
	return slices.DeleteFunc(slices.Clone(c.Sales), func(s *Sale) bool { return s.Root != root })
}
