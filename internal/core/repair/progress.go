package repair

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Progress is how far one relay's repair has got.
type Progress struct {
	// Pending is zero only when this relay knows of nothing that is short of copies or unknown. It counts the
	// bids that are short, the copies and spans of slots that have yet to be listed, and the silent relays that may have bids.
	Pending int
	// CaughtUp is set if all that was lost has been audited, and has been restored unless that is out of reach for now.
	CaughtUp bool
	// Resumed is set if an earlier run caught up under the same rosters, and the disk has lost nothing since.
	Resumed bool
	// Whole is set if nothing is out of reach either, so that no bid depends on a former voter.
	Whole bool
	// AwaitsLeaver is set while a former voter may have the last copy of a bid.
	AwaitsLeaver bool
}

// Progress says how far repair has got. The caller should ask now and then, since a refill is seen to end here.
func (m *Machine) Progress(now time.Duration) Progress {
	pages := m.pages()
	pending := max(m.untried(), m.backlog.copies) + len(m.unassigned)
	for _, p := range pages {
		pending += max(1, p.left-p.copied, p.copies)
	}
	needed := m.past.Untraced
	if needed {
		pending++
	}
	for id, p := range m.peers {
		if !m.votes() || m.isLive(now, id) && len(p.missed) == 0 {
			continue
		}
		// Once all history has been audited without a voter, its copies have been replaced.
		if p.isNeeded() || m.roster.Votes(id) && !p.gone && !slices.Contains(p.missed, AllSlots) {
			pending, needed = pending+1, needed || p.isNeeded()
		}
	}
	if m.untried() == 0 && !slices.ContainsFunc(pages, func(p page) bool { return !p.isStuck() }) {
		m.behind, m.mark = false, markOf(m.home, m.oldest)
	}
	m.unfinished = m.unfinished && m.untried()+len(pages) > 0
	whole := !m.unfinished && !needed
	if whole && m.wholeFrom == Refilling {
		m.wholeFrom = m.closed
	}
	return Progress{Pending: pending, CaughtUp: !m.behind, Resumed: m.resumed, Whole: whole, AwaitsLeaver: m.past.Untraced || slices.ContainsFunc(m.past.Former, m.needs)}
}

// Mark returns what the disk should keep for the next run's Config.
func (m *Machine) Mark() uint64 { return m.mark }

// WholeFrom returns the slot since which this relay's disk has had all that it should, or Refilling.
func (m *Machine) WholeFrom() auction.Slot { return m.wholeFrom }

// PassedOver returns the slot before which audits have taken bids for expired. They may not have been deleted yet.
func (m *Machine) PassedOver() auction.Slot { return m.passedOver }

// Joined reports that this relay has never had a bid to keep, and so is not refilling. The former roster answers for earlier slots.
func (m *Machine) Joined() {
	if m.wholeFrom == Refilling {
		m.wholeFrom = m.closed
	}
}

// AuditedBelow returns the first slot that has an audit to come or to finish. No bid before it depends on a copy that has expired here.
func (m *Machine) AuditedBelow() auction.Slot {
	if !m.isMember(m.self) {
		return 0 // a leaver cannot audit
	}
	first := lastSlot
	if len(m.due) > 0 {
		first = m.due[0].First
	}
	if len(m.backlog.stretches) > 0 {
		first = min(first, m.backlog.stretches[0].slots.First)
	}
	for _, p := range m.pages() {
		first = min(first, p.slots.First)
	}
	return first
}

func (m *Machine) pages() []page {
	if m.audit == nil {
		return m.setAside
	}
	return append(slices.Clip(m.setAside), m.audit.page)
}
