package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// listPoll is how often a block looks whether the list of builders has caught up.
const listPoll = 10 * time.Millisecond

// pledges returns the bids at which a block may have been sold on collateral, unless it is known to have passed.
// If the block does not state its value, they are each builder's highest and lowest.
func (d *Releaser) pledges(b *block) (unproved []auction.Pledge) {
	bids := slices.Clone(b.search.Bids)
	for _, held := range b.search.Copies {
		if d.mayBePledged(b.search, held) && d.Lodging(held.Bid) == trust.Within {
			bids = append(bids, held.Bid.AsPledged(true))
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

// mayBePledged reports whether only the list of builders can tell. A disk does not show whether a staged copy was pledged.
func (d *Releaser) mayBePledged(s *locate.Search, held locate.Replica) bool {
	accountsFor := func(bid *auction.Bid) bool {
		return bid.ID == held.Bid.ID || !bid.Pledged && (d.HasEnvelope(bid.Key.Slot) || !held.Bid.Rank.Beats(&bid.Rank))
	}
	return len(s.Bids) == 0 || !s.Remembers(held.Holder.Peer) && !slices.ContainsFunc(s.Bids, accountsFor)
}

// knowsPledges reports whether a claim can name them. With only staged copies to go by, that takes
// the list of builders, and for a builder with collateral a quorum's word that none knows the bid to have passed.
func (d *Releaser) knowsPledges(b *block) bool {
	s := b.search
	mayBeSold := func(bid *auction.Bid) bool {
		return !bid.Pledged || b.Worth == auction.Span{} || b.Worth.Has(bid.Rank.Value)
	}
	if len(s.Bids) > 0 && !slices.ContainsFunc(s.Bids, mayBeSold) && !d.Roster.IsQuorum(s.Replied) {
		return false // a lien at another value would blur the debt
	}
	for _, held := range s.Copies {
		if !d.mayBePledged(s, held) {
			continue
		}
		if lodged := d.Lodging(held.Bid); lodged == trust.Unknown || lodged == trust.Within && !d.Roster.IsQuorum(s.Replied) {
			d.WakeAt(d.Now + listPoll)
			return false
		}
	}
	return true
}

// knowsEnough reports whether a block may be released with no more replies. Another key may have pledged
// it for more, unless it has passed. Before Gloas even that does not show that a higher payment would.
func (d *Releaser) knowsEnough(s *locate.Search) bool {
	suffices := func(bid *auction.Bid) bool {
		return !bid.Pledged && (d.HasEnvelope(bid.Key.Slot) || d.Lodging(bid) == trust.NobodyHas)
	}
	return slices.ContainsFunc(s.Bids, suffices) || d.Roster.IsQuorum(s.Replied)
}

// name sets the pledges that a vote must have liens for. The votes so far have none for a new one.
func (v *ballot) name(pledges []auction.Pledge, now time.Duration) {
	if !includes(v.pledges, pledges) {
		v.votes, v.kept, v.chosen, v.won, v.nextRound = host.Votes{}, host.Votes{}, false, false, now
	}
	v.pledges = pledges
}

func includes(all, some []auction.Pledge) bool {
	return !slices.ContainsFunc(some, func(p auction.Pledge) bool { return !slices.Contains(all, p) })
}
