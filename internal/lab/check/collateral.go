package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// showing is a relay's naming of a bid as the winner at a date.
type showing struct {
	record     history.Record
	relay      string
	key        history.Key
	rank       history.Rank
	date, when history.Time
}

func showings(x *evidence.Index) (all []showing) {
	for _, ask := range x.Asks {
		if ask.Outcome == history.OK {
			all = append(all, showing{ask, ask.Relay, ask.Key, ask.Served, cmp.Or(ask.Date, ask.Sent), ask.Answered})
		}
	}
	for _, o := range x.Offers {
		all = append(all, showing{o, o.From, o.Key, o.Served, o.Since, o.At})
	}
	return all
}

// pledges returns the submissions, sent by a time, by which an invalid bid may be served on collateral.
func pledges(x *evidence.Index, key history.Key, rank history.Rank, by history.Time) []*history.Bid {
	return evidence.Filter(x.Auction(key).Copies(rank), func(bid *history.Bid) bool { return bid.SecuredInvalid() && bid.Sent <= by.Add(x.Skew) })
}

// servable reports whether a bid is valid, or stands on collateral.
func servable(x *evidence.Index, key history.Key, rank history.Rank, by history.Time) bool {
	return offered(x, key, rank, by) || len(pledges(x, key, rank, by)) > 0
}

// hadFailed reports whether a bid's failure binds every relay at a date.
func hadFailed(x *evidence.Index, bid *history.Bid, date history.Time) bool {
	return auction.Code(bid.Outcome) == auction.SimulationFailed && bid.Answered <= date.Add(-evidence.Grace-x.Skew)
}

// withdrawnBy is how long a relay may serve a bid that has no verdict.
const withdrawnBy = 2 * time.Second

func failedGone(x *evidence.Index, c *Check) {
	type sighting struct {
		relay string
		bid   *history.Bid
	}
	first := map[sighting]history.Time{}
	for _, s := range evidence.InOrder(showings(x), func(s showing) history.Time { return s.when }) {
		bids := pledges(x, s.key, s.rank, s.when)
		if x.NoExcuses && len(bids) == 0 { // a valid twin of a failed bid
			bids = evidence.Filter(x.Auction(s.key).Copies(s.rank), func(bid *history.Bid) bool { return hadFailed(x, bid, s.date) })
		}
		if len(bids) == 0 {
			c.pass()
			continue
		}
		seen := sighting{s.relay, bids[0]}
		first[seen] = cmp.Or(first[seen], s.when)
		switch failed := slices.IndexFunc(bids, func(bid *history.Bid) bool { return hadFailed(x, bid, s.date) }); {
		case failed >= 0:
			c.fail(s.key.Slot, fmt.Sprintf("%s served a bid %v after it had failed", s.relay, between(bids[failed].Answered, s.date)), s.record, bids[failed])
		case s.date > first[seen].Add(withdrawnBy+x.Skew):
			c.fail(s.key.Slot, fmt.Sprintf("%s served an invalid bid for %v", s.relay, between(first[seen], s.date)), s.record, bids[0])
		default:
			c.pass()
		}
	}
}

func privilegeEnds(x *evidence.Index, c *Check) {
	var served [][]*history.Bid
	note := func(bids []*history.Bid) {
		if len(bids) > 0 && !slices.ContainsFunc(served, func(known []*history.Bid) bool { return known[0] == bids[0] }) {
			served = append(served, evidence.Filter(x.Auction(bids[0].Key).Copies(bids[0].Rank), (*history.Bid).SecuredInvalid))
		}
	}
	for _, s := range showings(x) {
		note(pledges(x, s.key, s.rank, s.when))
	}
	for _, top := range x.Tops {
		note(pledges(x, top.Key, top.Rank, top.At))
	}
	for _, later := range served {
		// Any of a bid's submissions may have been the one that was pledged.
		at := slices.IndexFunc(served, func(earlier []*history.Bid) bool {
			return earlier[0].Builder == later[0].Builder && !slices.ContainsFunc(earlier, func(bid *history.Bid) bool { return !hadFailed(x, bid, later[0].Sent) })
		})
		if at < 0 {
			c.pass()
		} else {
			c.fail(later[0].Slot, "an invalid bid was served after its builder had forfeited", served[at][0], later[0])
		}
	}
}

// spendsCollateral returns the invalid bid that a block was signed for, if collateral backs it.
func spendsCollateral(x *evidence.Index, block history.Block) *history.Bid {
	if signing := x.Release(block.Slot).Signed(block); signing != nil {
		for _, bid := range x.Auction(history.Key{Slot: block.Slot, Parent: signing.Parent}).WithBlock(block.BlockHash) {
			if bid.SecuredInvalid() {
				return bid
			}
		}
	}
	return nil
}

func oneLoss(x *evidence.Index, c *Check) {
	lost := map[history.PublicKey]*history.Bid{}
	for _, p := range x.Publications {
		bid := spendsCollateral(x, p.Block)
		if bid != nil {
			lost[bid.Builder] = cmp.Or(lost[bid.Builder], bid)
		}
		if bid != nil && lost[bid.Builder].Slot != bid.Slot {
			c.fail(bid.Slot, "a second invalid block was released on one builder's collateral", lost[bid.Builder], bid, p)
		} else {
			c.pass()
		}
	}
}
