package tips

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// clockAllows reports whether the voter's clock has a slot on sale, or about to be.
func (t *Tip) clockAllows(slot auction.Slot) bool { return slot <= t.OnSale+1 }

func (t *Tip) announcedSlot(slot auction.Slot) bool {
	return slices.ContainsFunc(t.Words, func(w auction.Word) bool { return w.Announced && w.Key.Slot == slot })
}

func (t *Tip) reaches(slot auction.Slot) bool { return t.clockAllows(slot) || t.announcedSlot(slot) }

// QuorumReaches reports whether a quorum's clocks or feeds allow a slot's auction to open.
func (t *Table) QuorumReaches(slot auction.Slot) bool {
	return t.quorum(func(tip *Tip) bool { return tip.reaches(slot) })
}

// QuorumIsIn reports whether both a quorum's clocks and a quorum's feeds do.
func (t *Table) QuorumIsIn(slot auction.Slot) bool {
	return t.quorum(func(tip *Tip) bool { return tip.clockAllows(slot) }) && t.quorum(func(tip *Tip) bool { return tip.announcedSlot(slot) })
}
