package repair

import (
	"cmp"
	"slices"
)

// stretch is some slots whose bids are to be listed, with about how many copies the relays have of them.
type stretch struct {
	slots  Span
	copies int
}

// backlog is the stretches that no proof has covered, oldest first. It has about one for each range with bids, at most.
type backlog struct {
	stretches []stretch
	copies    int
}

func (b *backlog) add(s stretch) {
	at, _ := slices.BinarySearchFunc(b.stretches, s, func(a, b stretch) int { return cmp.Compare(a.slots.First, b.slots.First) })
	b.stretches, b.copies = slices.Insert(b.stretches, at, s), b.copies+s.copies
}

// removeWithin is for slots that are about to be audited afresh.
func (b *backlog) removeWithin(slots Span) {
	b.stretches = slices.DeleteFunc(b.stretches, func(s stretch) bool {
		if slots.contains(s.slots) {
			b.copies -= s.copies
		}
		return slots.contains(s.slots)
	})
}

// takeNewest joins the stretches that touch and fit one page, since each page costs some round trips.
func (b *backlog) takeNewest() stretch {
	last := len(b.stretches) - 1
	newest := b.stretches[last]
	for ; last > 0; last-- {
		next := b.stretches[last-1]
		if next.slots.Last+1 != newest.slots.First || next.copies+newest.copies > pageCopies {
			break
		}
		newest = stretch{newest.slots.hull(next.slots), newest.copies + next.copies}
	}
	b.stretches, b.copies = b.stretches[:last], b.copies-newest.copies
	return newest
}
