package check

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// termsLead is how many slots before its start a slot's terms may be fixed.
const termsLead = 2

func hasTerms(x *evidence.Index) bool {
	return len(x.Terms) > 0 || slices.ContainsFunc(x.Bids, (*history.Bid).Unwanted)
}

// termsKept looks for one set of terms and one list that explain all that every relay did in an auction.
// Other rules owe nothing to a bid that was refused for its terms, so this one must show each such refusal to be true.
func termsKept(x *evidence.Index, c *Check) {
	served := shownBids(x)
	entered := func(bid *history.Bid) bool { return evidence.Stored(bid) || served[bid] }
	for _, a := range x.Auctions() {
		judged := evidence.Filter(a.Bids, func(bid *history.Bid) bool { return entered(bid) || bid.Unwanted() })
		asked := evidence.Filter(x.Terms, func(t *history.Terms) bool { return slices.Contains(t.Auctions, a.Key) })
		if len(judged) == 0 || len(asked) == 0 && !slices.ContainsFunc(judged, (*history.Bid).Unwanted) {
			continue
		}
		from, until := x.Run.SlotStart(a.Key.Slot).Add(-termsLead*x.Run.SlotDuration), fixedBy(x, a.Key, judged)
		var against []history.Record
		explained := false
		for _, terms := range inForce(x, asked, func(t *history.Terms) *history.Call { return &t.Call }, from, until) {
			for _, list := range listsUnder(x, terms, from, until) {
				if bid := contradiction(x, a, served, terms, list); bid == nil {
					explained = true
				} else {
					against = append(against, terms, list, bid)
				}
			}
		}
		if explained {
			c.pass()
		} else {
			c.fail(a.Key.Slot, "whichever terms and list were in force, a relay judged some bid by others", against...)
		}
	}
}

// fixedBy returns the first answer that depended on an auction's terms.
func fixedBy(x *evidence.Index, key history.Key, bids []*history.Bid) history.Time {
	until := x.Run.SlotStart(key.Slot + 1)
	for _, bid := range bids {
		if evidence.Stored(bid) || bid.Unwanted() {
			until = min(until, bid.Answered)
		}
	}
	for _, ask := range x.Asks {
		if x.NoExcuses && ask.Key == key && ask.Outcome == history.OK {
			until = min(until, ask.Answered)
		}
	}
	return until
}

// listsUnder returns what some terms may have avoided in a period: a list in force, with the one that they keep.
func listsUnder(x *evidence.Index, terms *history.Terms, from, until history.Time) (lists []*history.AddressList) {
	for _, list := range inForce(x, x.AddressLists, func(l *history.AddressList) *history.Call { return &l.Call }, from, until) {
		for _, kept := range terms.MayKeep(x.AddressLists, x.Skew) {
			lists = append(lists, list.With(kept))
		}
	}
	return lists
}

// shownBids returns those that any relay served, or showed as its best.
func shownBids(x *evidence.Index) map[*history.Bid]bool {
	served := map[*history.Bid]bool{}
	note := func(key history.Key, rank history.Rank) {
		for _, bid := range x.Auction(key).Copies(rank) {
			served[bid] = true
		}
	}
	for _, ask := range x.Asks {
		note(ask.Key, ask.Served)
	}
	for _, offer := range x.Offers {
		note(offer.Key, offer.Served)
	}
	for _, top := range x.Tops {
		note(top.Key, top.Rank)
	}
	return served
}

// contradiction returns a bid that cannot have fared as it did under some terms and a list, or nil.
func contradiction(x *evidence.Index, a *evidence.Auction, served map[*history.Bid]bool, terms *history.Terms, list *history.AddressList) *history.Bid {
	due := func(bid *history.Bid) history.Outcome {
		switch {
		case len(terms.Trusted) > 0 && !slices.Contains(terms.Trusted, bid.Builder):
			return history.UntrustedBuilder
		case terms.Filtered && slices.Contains(list.Builders, bid.Builder):
			return history.ListedAddress
		}
		return history.OK
	}
	mayRaise := func(bid *history.Bid) bool { return due(bid) == history.OK && evidence.MayBeStored(bid) }
	bar := evidence.NewLadder(evidence.Filter(a.Bids, mayRaise), func(bid *history.Bid) history.Time { return bid.Sent })
	for _, bid := range a.Bids {
		best := bar.At(bid.Answered.Add(x.Skew))
		beaten := best != nil && best.Compare(&bid.Rank) > 0
		if served[bid] && terms.SimulatedOnly && bid.SecuredInvalid() {
			return bid
		}
		if (evidence.Stored(bid) || served[bid]) && due(bid) != history.OK || bid.Unwanted() && due(bid) != bid.Outcome || bid.Outcome == history.Outbid && !beaten {
			return bid
		}
	}
	return nil
}

// inForce returns the changes that may have been the latest at some moment of a period. The zero value stands for none.
func inForce[T any](x *evidence.Index, changes []*T, callOf func(*T) *history.Call, from, until history.Time) []*T {
	replacedAfter := func(at history.Time) bool {
		return slices.ContainsFunc(changes, func(change *T) bool {
			later := callOf(change)
			return later.Outcome == history.OK && later.Sent > at.Add(x.Skew) && later.Answered.Add(x.Skew) < from
		})
	}
	possible := evidence.Filter(changes, func(change *T) bool {
		call := callOf(change)
		failed := call.Outcome == history.Outcome(auction.Unavailable)
		mayLandLater := call.Outcome == history.NoAnswer || failed && !x.NoExcuses
		return call.Sent <= until.Add(x.Skew) && (mayLandLater || (failed || call.Outcome == history.OK) && !replacedAfter(call.Answered))
	})
	if !replacedAfter(0) {
		possible = append(possible, new(T))
	}
	return possible
}
