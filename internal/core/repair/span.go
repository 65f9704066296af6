package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Span is the slots from First to Last, both included.
type Span struct {
	First, Last auction.Slot
}

const lastSlot = auction.Slot(math.MaxUint64)

// AllSlots is all of history.
var AllSlots = Span{Last: lastSlot}

func (s Span) contains(other Span) bool { return s.First <= other.First && other.Last <= s.Last }

func (s Span) hull(other Span) Span {
	return Span{First: min(s.First, other.First), Last: max(s.Last, other.Last)}
}

const maxSpans = 64

// spans is a set of slots, as spans in order that neither overlap nor touch.
type spans []Span

func (set *spans) add(s Span) {
	all := append(*set, s)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	merged := all[:1]
	for _, next := range all[1:] {
		if last := &merged[len(merged)-1]; next.First <= last.Last || next.First-1 == last.Last {
			*last = last.hull(next)
		} else {
			merged = append(merged, next)
		}
	}
	if len(merged) > maxSpans {
		// Auditing the gap between two spans is wasted, but harmless.
		merged[1] = merged[1].hull(merged[0])
		merged = merged[1:]
	}
	*set = merged
}

func (set *spans) remove(s Span) {
	var rest spans
	for _, held := range *set {
		if held.First < s.First {
			rest = append(rest, Span{First: held.First, Last: min(held.Last, s.First-1)})
		}
		if held.Last > s.Last {
			rest = append(rest, Span{First: max(held.First, s.Last+1), Last: held.Last})
		}
	}
	*set = rest
}

func (set *spans) takeNewest() Span {
	last := len(*set) - 1
	newest := (*set)[last]
	*set = (*set)[:last]
	return newest
}
