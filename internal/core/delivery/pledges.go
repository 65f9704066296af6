package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// listPoll is how often a block looks whether the list of builders has caught up.
const listPoll = 10 * time.Millisecond

// pledges returns the bids at which a block may have been sold on collateral, unless it is known to have passed.
// If the block does not state its value, they are each builder's highest and lowest.
func (d *Deliverer) pledges(b *block) (unproved []auction.Pledge) {
	bids := slices.Clone(b.search.bids)
	for _, held := range b.search.copies {
		if d.mayBePledged(b.search, held) && d.lodged(held.bid) == trust.Within {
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

func (d *Deliverer) lodged(bid *auction.Bid) trust.Lodging {
	if d.Lodged == nil {
		return trust.NobodyHas
	}
	return d.Lodged(&bid.Rank)
}

// mayBePledged reports whether only the list of builders can tell. A disk does not show whether a staged copy was pledged.
func (d *Deliverer) mayBePledged(s *search, held replica) bool {
	accountsFor := func(bid *auction.Bid) bool {
		return bid.ID == held.bid.ID || !bid.Pledged && (d.hasEnvelope(bid.Key.Slot) || !held.bid.Rank.Beats(&bid.Rank))
	}
	return len(s.bids) == 0 || !s.remembers(held.holder.Peer) && !slices.ContainsFunc(s.bids, accountsFor)
}

// knowsPledges reports whether a claim can name them. With only staged copies to go by, that takes
// the list of builders, and for a builder with collateral a quorum's word that none knows the bid to have passed.
func (d *Deliverer) knowsPledges(b *block) bool {
	s := b.search
	mayBeSold := func(bid *auction.Bid) bool {
		return !bid.Pledged || b.Worth == auction.Span{} || b.Worth.Has(bid.Rank.Value)
	}
	if len(s.bids) > 0 && !slices.ContainsFunc(s.bids, mayBeSold) && !d.Roster.IsQuorum(s.replied) {
		return false // a lien at another value would blur the debt
	}
	for _, held := range s.copies {
		if !d.mayBePledged(s, held) {
			continue
		}
		if lodged := d.lodged(held.bid); lodged == trust.Unknown || lodged == trust.Within && !d.Roster.IsQuorum(s.replied) {
			d.WakeAt(d.Now + listPoll)
			return false
		}
	}
	return true
}

// knowsEnough reports whether a block may be released with no more replies. Another key may have pledged
// it for more, unless it has passed. Before Gloas even that does not show that a higher payment would.
func (d *Deliverer) knowsEnough(s *search) bool {
	suffices := func(bid *auction.Bid) bool {
		return !bid.Pledged && (d.hasEnvelope(bid.Key.Slot) || d.lodged(bid) == trust.NobodyHas)
	}
	return slices.ContainsFunc(s.bids, suffices) || d.Roster.IsQuorum(s.replied)
}

// name sets the pledges that a vote must have liens for. The votes so far have none for a new one.
func (v *ballot) name(pledges []auction.Pledge, now time.Duration) {
	if !includes(v.pledges, pledges) {
		v.votes, v.won, v.nextRound = host.Votes{}, false, now
	}
	v.pledges = pledges
}

func includes(all, some []auction.Pledge) bool {
	return !slices.ContainsFunc(some, func(p auction.Pledge) bool { return !slices.Contains(all, p) })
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

// Rival reports whether a claim's turn has another signed block, and what that sold if it is known to have been released.
func (d *Deliverer) Rival(m *message.Claim) (signed bool, released *message.Sale) {
	c := d.claimOf(turn{m.Slot, m.Proposer})
	for _, s := range c.sales {
		if s.Root != m.Root && (s.given || c.isPublished(s.Root)) {
			return true, &s.Sale
		}
	}
	return slices.ContainsFunc(c.roots, func(root auction.Hash) bool { return root != m.Root }), nil
}
