package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay takes no copies of a slot that has expired there. So with an archive, a slot may expire only once each
// of its bids is in one, whoever holds it. A bid is on a quorum, less the disks that have lost some since. It is therefore
// archived unless the voters that wait, are silent or have lost bids are a quorum too.
//
// Repair may move a bid to a voter that has just answered. So a disk counts as whole only if it was before the poll began.

// poll asks every relay how far it has archived.
type poll struct {
	round   uint64
	askedAt time.Duration
	// answers are this round's, and earlier has the last of those before.
	answers, earlier map[roster.RelayID]Polled
	// cleared is the slot before which every bid has been shown to be archived, and wanted the one that was last asked for.
	cleared, wanted auction.Slot
	// hasty is set if that did without a voter that is gone, and begun once TakeBack has been called.
	hasty, begun bool
}

// TakeBack reports, once, that Cleared has started again from nothing. The disk must then take copies of any slot.
func (m *Machine) TakeBack() (due bool) {
	due, m.poll.begun = !m.poll.begun, true
	return due
}

// noteReturn is for a voter that was gone, and may have the last copy of a bid that no archive has.
func (p *poll) noteReturn() {
	if p.hasty {
		p.cleared, p.hasty, p.begun = 0, false, false
	}
}

// Cleared returns how far the slots before one may expire at a relay with an archive. If that is short of it, it polls for more.
func (m *Machine) Cleared(now time.Duration, before auction.Slot) auction.Slot {
	p := &m.poll
	if p.wanted = before; p.cleared < before && (len(p.answers) == 0 || len(p.answers) == len(m.asked) || now >= p.askedAt+queryInterval) {
		m.askArchived(now)
	}
	return min(before, p.cleared)
}

func (m *Machine) askArchived(now time.Duration) {
	p := &m.poll
	maps.Copy(p.earlier, p.answers)
	clear(p.answers)
	p.round, p.askedAt = p.round+1, now
	question := Message{Poll: &Poll{Round: p.round, Before: p.wanted}}
	for _, id := range m.asked {
		m.send(now, id, question)
	}
}

func (m *Machine) polled(question Poll) *Polled {
	below, doubtful := m.archived(question.Before)
	own := &Polled{Round: question.Round, Below: below, WholeFrom: m.wholeFrom}
	if doubtful {
		own.WholeFrom = Refilling
	}
	return own
}

func (m *Machine) takePolled(from roster.RelayID, a Polled) {
	p := &m.poll
	if a.Round != p.round {
		return
	}
	p.answers[from] = a
	for _, id := range m.asked {
		if below := p.answers[id].Below; below > p.cleared && m.isArchived(below) {
			p.cleared = below
		} else if below > p.cleared && m.isArchivedByTheRest(below) {
			p.cleared, p.hasty = below, true
		}
	}
}

func (m *Machine) isArchived(before auction.Slot) bool {
	p := &m.poll
	waits := func(id roster.RelayID) bool { return p.answers[id].Below < before }
	if m.past.Untraced {
		return false
	} else if !slices.ContainsFunc(m.asked, waits) {
		return true
	}
	// A follower does not know the former rosters.
	return m.votes() && !slices.ContainsFunc(m.rosters(), func(r Former) bool {
		return r.Roster.IsQuorum(func(id roster.RelayID) bool {
			earlier, known := p.earlier[id]
			return waits(id) || !known || earlier.WholeFrom != p.answers[id].WholeFrom || earlier.WholeFrom >= r.Until
		})
	})
}

// isArchivedByTheRest does without the voters that are gone, or the last quorum's disks would fill.
func (m *Machine) isArchivedByTheRest(before auction.Slot) bool {
	done := func(id roster.RelayID) bool { return m.poll.answers[id].Below >= before }
	return !m.past.Untraced && m.roster.IsQuorum(done) && !slices.ContainsFunc(m.asked, func(id roster.RelayID) bool {
		return !done(id) && (id == m.self || !m.peers[id].gone && !m.peers[id].waived)
	})
}
