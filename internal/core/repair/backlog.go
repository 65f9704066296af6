package repair

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// backlog is how many copies the voters have in slots that an audit has left for later. It only informs operators.
type backlog struct {
	slots Span
	// counted is what copies was when the disks were last asked.
	copies, counted int
}

// backlogOf returns what is known of some slots, unless the disks should count again. A long
// history is counted only roughly, so they do that each time that half of it is done.
func (m *Machine) backlogOf(slots Span) (known backlog, fresh bool) {
	at := slices.IndexFunc(m.backlogs, func(b backlog) bool { return b.slots == slots && 2*b.copies > b.counted })
	if at < 0 {
		return backlog{}, false
	}
	return m.backlogs[at], true
}

// noteBacklog records what an audit leaves below a floor.
func (m *Machine) noteBacklog(a *audit, floor auction.Slot) {
	var looked, left int
	for _, inventory := range a.inventories {
		left += int(inventory.Older)
		for _, ref := range slices.Concat(inventory.Refs, inventory.Unreadable) {
			if ref.Slot < floor {
				left++
			} else {
				looked++
			}
		}
	}
	rest := backlog{Span{First: a.slots.First, Last: floor - 1}, left, left}
	if known, fresh := m.backlogOf(a.slots); fresh {
		rest.copies, rest.counted = max(known.copies-looked, left), known.counted
	}
	m.backlogs = slices.DeleteFunc(m.backlogs, func(b backlog) bool { return a.slots.contains(b.slots) })
	if floor > a.slots.First {
		m.backlogs = append(m.backlogs, rest)
	}
}
