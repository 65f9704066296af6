package delivery

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// pledges returns each builder's best bid for a block, if that may have been sold on collateral and is not known to have passed.
func (d *Deliverer) pledges(b *block) (unproved []auction.Pledge) {
	var seen []auction.PublicKey
	for _, bid := range b.search.bids {
		if slices.Contains(seen, bid.Rank.Builder) {
			continue
		}
		if seen = append(seen, bid.Rank.Builder); bid.Pledged {
			unproved = append(unproved, bid.Pledge())
		}
	}
	if len(b.search.bids) > 0 {
		return unproved
	}
	for _, held := range b.search.copies { // a disk does not show whether a staged copy was pledged
		if d.Covers(&held.bid.Rank) && !slices.Contains(unproved, held.bid.Pledge()) {
			unproved = append(unproved, held.bid.Pledge())
		}
	}
	return unproved
}

// Sold reports whether a signed block is known for a proposer's turn, and whether it has been published.
func (d *Deliverer) Sold(slot auction.Slot, proposer auction.PublicKey) (claimed, published bool) {
	t := turn{slot, proposer}
	return d.isClaimed(t), d.claimOf(t).published
}

// Imported reports whether a beacon node has executed and kept a claimed block's payload.
func (d *Deliverer) Imported(m *message.Claim) bool {
	return d.claimOf(turn{m.Slot, m.Proposer}).isImported(m.Root)
}
