package ledger

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const lastSlot = ^auction.Slot(0)

// span is the slots from First to before End.
type span struct{ First, End auction.Slot }

func (s span) has(slot auction.Slot) bool { return s.First <= slot && slot < s.End }

func (s span) isEmpty() bool { return s.First >= s.End }

func (s span) within(other span) span { return span{max(s.First, other.First), min(s.End, other.End)} }

func (q Query) slots() span { return span{q.Oldest, min(q.Newest, lastSlot-1) + 1} }

// spans is a set of slots, as spans in order that neither overlap nor touch.
type spans []span

func spansOf(all ...span) (set spans) {
	all = slices.DeleteFunc(slices.Clone(all), span.isEmpty)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.First, b.First) })
	for _, s := range all {
		set = set.followedBy(s)
	}
	return set
}

// followedBy adds a span, and joins it to the last one if they touch. The result is in order unless it begins before that.
func (set spans) followedBy(s span) spans {
	last := len(set) - 1
	if s.isEmpty() {
		return set
	} else if last < 0 || s.First > set[last].End || s.First < set[last].First {
		return append(set, s)
	}
	set[last].End = max(set[last].End, s.End)
	return set
}

func (set spans) has(slot auction.Slot) bool {
	return slices.ContainsFunc(set, func(s span) bool { return s.has(slot) })
}

func (set spans) within(bounds span) (left spans) {
	for _, s := range set {
		left = left.followedBy(s.within(bounds))
	}
	return left
}

// gaps returns the slots within some bounds that the set lacks.
func (set spans) gaps(bounds span) (gaps spans) {
	for _, s := range set.within(bounds) {
		gaps, bounds.First = gaps.followedBy(span{bounds.First, s.First}), s.End
	}
	return gaps.followedBy(bounds)
}

// without returns the slots of the set that another lacks.
func (set spans) without(other spans) (left spans) {
	for _, s := range set {
		left = append(left, other.gaps(s)...)
	}
	return left
}
