package register

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Ceilings are one builder's cuts on a slot and parent that name a value. Each ends just those of its earlier bids
// that are worth more, whenever they come. It is no step of a lane, since it spares the rest. Instead every relay makes
// the same plain cut for each step that it ends. They merge in any order, and a value of Ceilings never changes.
//
// A failure is kept and spread in the same way, and ends the pledges of one bid.
type Ceilings []Step

// cutFor returns the plain cut with which a ceiling ends a bid, or nil. Only a failure ends a firm one that is pledged.
func cutFor(ceiling, bid *auction.Bid) *auction.Bid {
	switch {
	case ceiling.IsFailure() && bid.Pledged && bid.Rank == ceiling.Rank:
		return auction.Cut(bid.Key, bid.Rank.Builder, bid.Sequence).AsPledged(true)
	case !ceiling.IsFailure() && bid.Rank.Builder == ceiling.Rank.Builder && ceiling.AllStairs().End(bid):
		return auction.Cut(bid.Key, bid.Rank.Builder, bid.Sequence+1)
	}
	return nil
}

// implies reports whether a ceiling ends every bid that another does.
func implies(ceiling, other *auction.Bid) bool {
	if ceiling.IsFailure() || other.IsFailure() {
		return ceiling.Rank == other.Rank
	}
	return ceiling.Sequence >= other.Sequence && ceiling.Rank.Builder == other.Rank.Builder &&
		!slices.ContainsFunc(other.AllStairs(), func(s auction.Stair) bool { return !ceiling.AllStairs().Imply(s) })
}

// Merge returns the ceilings with one added, and whether that changed them.
func (cs Ceilings) Merge(step Step) (_ Ceilings, changed bool) {
	covers := func(a, b Step) bool { return a.VisibleAt <= b.VisibleAt && implies(a.Bid, b.Bid) }
	if slices.ContainsFunc(cs, func(held Step) bool { return covers(held, step) }) {
		return cs, false
	}
	cs = slices.DeleteFunc(slices.Clone(cs), func(held Step) bool {
		if !covers(step, held) {
			return false
		}
		step.Deadline = min(step.Deadline, held.Deadline) // it answers for those that it replaces
		return true
	})
	return append(cs, step), true
}

// Cuts returns the plain cuts that they make for a step. None counts before its ceiling, or the step, does.
func (cs Ceilings) Cuts(step Step) (cuts []Step) {
	for _, c := range cs {
		if cut := cutFor(c.Bid, step.Bid); cut != nil {
			cuts = append(cuts, Step{Bid: cut, VisibleAt: max(c.VisibleAt, step.VisibleAt), Deadline: c.Deadline, NewAt: c.NewAt})
		}
	}
	return cuts
}

// Forget returns them without those whose work another ceiling, or a step of the lanes, has done since the horizon.
func (cs Ceilings) Forget(lanes Lanes, horizon, now time.Duration) Ceilings {
	settled := func(s Step) bool { return s.VisibleAt <= horizon && s.Deadline <= now }
	needless := func(c Step) bool {
		if c.Bid.IsFailure() { // its bid may come again with any sequence
			return false
		}
		return slices.ContainsFunc(lanes.Of(c.Bid.Rank.Builder).steps, func(s Step) bool { return settled(s) && s.Bid.Sequence >= c.Bid.Sequence }) ||
			slices.ContainsFunc(cs, func(other Step) bool {
				return other.Bid != c.Bid && settled(other) && implies(other.Bid, c.Bid) && !implies(c.Bid, other.Bid)
			})
	}
	if !slices.ContainsFunc(cs, needless) {
		return cs
	}
	return slices.DeleteFunc(slices.Clone(cs), needless)
}

// Has reports whether one of them has the same rank and stairs as a ceiling.
func (cs Ceilings) Has(ceiling *auction.Bid) bool {
	return slices.ContainsFunc(cs, func(c Step) bool {
		return c.Bid.Rank == ceiling.Rank && slices.Equal(c.Bid.AllStairs(), ceiling.AllStairs())
	})
}
