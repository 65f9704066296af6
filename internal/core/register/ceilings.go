package register

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Ceilings are one builder's cuts on a slot and parent that name a value. Each ends just those of its earlier bids
// that are worth more, whenever they come. It is no step of a lane, since it spares the rest. Instead every relay makes
// the same plain cut for each step that it ends. They merge in any order, and a value of Ceilings never changes.
type Ceilings []Step

// ends reports whether a ceiling ends a bid. It leaves a firm one that is pledged.
func ends(ceiling, bid *auction.Bid) bool {
	return bid.Rank.Builder == ceiling.Rank.Builder && ceiling.AllStairs().End(bid)
}

// implies reports whether a ceiling ends every bid that another does.
func implies(ceiling, other *auction.Bid) bool {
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
		if bid := step.Bid; ends(c.Bid, bid) {
			cuts = append(cuts, Step{Bid: auction.Cut(bid.Key, bid.Rank.Builder, bid.Sequence+1), VisibleAt: max(c.VisibleAt, step.VisibleAt), Deadline: c.Deadline, NewAt: c.NewAt})
		}
	}
	return cuts
}

// Forget returns them without those whose work another ceiling, or a step of the lanes, has done since the horizon.
func (cs Ceilings) Forget(lanes Lanes, horizon, now time.Duration) Ceilings {
	settled := func(s Step) bool { return s.VisibleAt <= horizon && s.Deadline <= now }
	needless := func(c Step) bool {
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

// Has reports whether one of them has the same stairs as a ceiling.
func (cs Ceilings) Has(ceiling *auction.Bid) bool {
	return slices.ContainsFunc(cs, func(c Step) bool { return slices.Equal(c.Bid.AllStairs(), ceiling.AllStairs()) })
}
