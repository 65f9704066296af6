package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// listPoll is how often a block looks whether the list of builders has caught up.
const listPoll = 10 * time.Millisecond

// pledges returns the bids at which a block may have been sold on collateral, unless it is known to have passed.
// If the block does not state its value, they are each builder's highest and lowest.
func (d *Deliverer) pledges(b *block) (unproved []auction.Pledge) {
	bids := slices.Clone(b.search.bids)
	for _, held := range b.search.copies { // a disk does not show whether a staged copy was pledged
		if within, _ := d.lodged(held.bid); within && len(b.search.bids) == 0 {
			bids = append(bids, held.bid.AsPledged(true))
		}
	}
	if stated := slices.DeleteFunc(slices.Clone(bids), func(bid *auction.Bid) bool { return !b.Worth.Has(bid.Rank.Value) }); len(stated) > 0 && b.Worth != (auction.Span{}) {
		bids = stated
	}
	slices.SortStableFunc(bids, func(x, y *auction.Bid) int { return y.Rank.Compare(&x.Rank) })
	for len(bids) > 0 {
		highest, lowest := bids[0], bids[0]
		bids = slices.DeleteFunc(bids, func(bid *auction.Bid) bool {
			same := bid.Rank.Builder == highest.Rank.Builder
			if same {
				lowest = bid
			}
			return same
		})
		if highest.Pledged {
			unproved = append(unproved, highest.Pledge(), lowest.Pledge())
		}
	}
	return slices.Compact(unproved)
}

func (d *Deliverer) lodged(bid *auction.Bid) (within, known bool) {
	if d.Lodged == nil {
		return false, true
	}
	return d.Lodged(&bid.Rank)
}

// knowsPledges reports whether a claim can name them. With only staged copies to go by, that takes
// the list of builders, and for a builder with collateral a quorum's word that none knows the bid to have passed.
func (d *Deliverer) knowsPledges(s *search) bool {
	for _, held := range s.copies {
		if within, known := d.lodged(held.bid); len(s.bids) == 0 && (!known || within && !d.Roster.IsQuorum(s.replied)) {
			d.WakeAt(d.Now + listPoll)
			return false
		}
	}
	return true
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
