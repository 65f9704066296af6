package repair

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	helloInterval = time.Second
	// silentAfter is how long audits wait for a voter. It outlasts a restart.
	silentAfter = 3500 * time.Millisecond
	// GoneAfter is how long a voter may be away before all its copies are replaced.
	GoneAfter = time.Minute
)

// peer is what is known of another voter.
type peer struct {
	heardAt   time.Duration
	reachedAt time.Duration // when the link last worked both ways
	gone      bool
	// missed covers the slots that were audited without it. It may hold bids that nobody else does.
	missed *Span
}

func (m *Machine) isLive(now time.Duration, id roster.RelayID) bool {
	return id == m.self || now-m.peers[id].reachedAt < silentAfter
}

func (m *Machine) greet(now time.Duration) {
	m.helloAt = now + helloInterval
	for _, id := range m.roster.AllVoters() {
		p := m.peers[id]
		if p == nil {
			continue
		}
		m.send(now, id, Message{Hello: &Hello{HearsYou: now-p.heardAt < silentAfter}})
		if !p.gone && now-p.reachedAt >= GoneAfter {
			p.gone = true
			if m.auditorOf(now, 0) == m.self {
				m.due.add(allSlots)
			}
		}
	}
}

func (m *Machine) hear(now time.Duration, from roster.RelayID, hello *Hello) {
	p := m.peers[from]
	p.heardAt = now
	if !hello.HearsYou {
		return
	}
	p.reachedAt, p.gone = now, false
	if p.missed != nil {
		m.due.add(*p.missed)
		p.missed = nil
	}
}

func (p *peer) miss(slots Span) {
	if p.missed != nil {
		slots = slots.hull(*p.missed)
	}
	p.missed = &slots
}

// auditorOf returns the first live voter from the one that a slot's number picks.
// Voters that disagree on who is live may both audit it, which is harmless.
func (m *Machine) auditorOf(now time.Duration, slot auction.Slot) roster.RelayID {
	order := rotated(m.roster.AllVoters(), uint64(slot))
	return order[slices.IndexFunc(order, func(id roster.RelayID) bool { return m.isLive(now, id) })]
}

func rotated[T any](items []T, by uint64) []T {
	if len(items) == 0 {
		return nil
	}
	start := by % uint64(len(items))
	return slices.Concat(items[start:], items[:start])
}
