package repair

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// A voter is greeted once it has been quiet for quietLimit, or has left a query unanswered, and then every helloInterval until it replies.
	quietLimit    = 10 * time.Second
	helloInterval = time.Second
	// silentAfter is how long audits wait for a voter. It outlasts a restart.
	silentAfter = 3500 * time.Millisecond
	// GoneAfter is how long a voter may be away before all its copies are replaced.
	GoneAfter = time.Minute
)

// peer is what is known of another voter, or of a former one.
type peer struct {
	reachedAt time.Duration // its last reply, which shows that the link works both ways
	// askedAt is the first question since then, if awaited is set.
	askedAt time.Duration
	awaited bool
	gone    bool
	// greetedBackAt keeps two voters from greeting each other without end.
	greetedBackAt time.Duration
	// missed covers the slots that were audited without it. It may hold bids that nobody else does.
	missed spans
	// needed are those whose last audit proves nothing, since all of a bid's other holders may have been silent or refilling.
	needed spans
	// waived is set if an operator has said, during its present silence, that its disk is gone for good.
	waived bool
}

// isNeeded reports whether it may have the last copy of a bid. No silence is long enough to show that it has not.
func (p *peer) isNeeded() bool { return len(p.needed) > 0 && !p.waived }

// needs reports whether a relay that voted in a former roster, and does not now, may have the last copy of a bid.
func (m *Machine) needs(former Former) bool {
	return slices.ContainsFunc(former.Roster.AllVoters(), func(id roster.RelayID) bool {
		p := m.peers[id]
		return p != nil && !m.roster.Votes(id) && p.isNeeded()
	})
}

// Waive takes an operator's word, given at an instant, that some relays are gone for good. It is void for one that has replied since.
// It returns those that have not spoken since.
func (m *Machine) Waive(at time.Duration, gone []roster.RelayID) (silent []roster.RelayID) {
	for _, id := range gone {
		if p := m.peers[id]; p != nil && p.reachedAt <= at {
			p.waived = true
		}
		if spoke, heard := m.heardAt[id]; !heard || spoke <= at {
			silent = append(silent, id)
		}
	}
	return silent
}

// WaitsFor returns the relays that may have last copies, and have been silent for so long that an operator should know.
func (m *Machine) WaitsFor(now time.Duration) []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(m.asked), func(id roster.RelayID) bool {
		p := m.peers[id]
		return p == nil || !p.isNeeded() || now-p.reachedAt < GoneAfter
	})
}

// noteStanding looks again at what needed a silent relay, if another's inventory shows that it may no longer.
func (m *Machine) noteStanding(id roster.RelayID, inventory *Inventory) {
	refilling := inventory.WholeFrom == Refilling
	if m.refilling[id] && !refilling {
		m.reconsiderNeeds()
	}
	m.refilling[id] = refilling
}

func (m *Machine) reconsiderNeeds() {
	for _, id := range m.asked {
		if p := m.peers[id]; p != nil {
			for _, slots := range p.needed {
				m.due.add(slots)
			}
		}
	}
}

func (m *Machine) isLive(now time.Duration, id roster.RelayID) bool {
	return id == m.self || !m.peers[id].awaited || now-m.peers[id].askedAt < silentAfter
}

// ask sends a question whose answer will show that the voter is alive.
func (m *Machine) ask(now time.Duration, id roster.RelayID, question Message) {
	if p := m.peers[id]; p != nil && !p.awaited {
		p.awaited, p.askedAt = true, now
	}
	m.send(now, id, question)
}

func (m *Machine) greet(now time.Duration) {
	m.helloAt = now + helloInterval
	if !m.votes() {
		return
	}
	m.assign(now)
	for _, id := range m.asked {
		p, votes := m.peers[id], m.roster.Votes(id)
		if p == nil {
			continue
		}
		if p.awaited || votes && now-p.reachedAt >= quietLimit {
			m.ask(now, id, Message{Hello: &Hello{}})
		}
		if votes && !p.gone && now-p.reachedAt >= GoneAfter {
			p.gone = true
			if m.auditorOf(now, 0) == m.self {
				m.fallBehind(AllSlots)
			}
		}
	}
}

func (m *Machine) hear(now time.Duration, from roster.RelayID, hello *Hello) {
	if hello.Reply {
		m.reached(now, from)
		return
	}
	if !m.isMember(from) {
		return // it would take this relay for alive, and wait for ever for its inventory
	}
	m.send(now, from, Message{Hello: &Hello{Reply: true}})
	// The reply ends the sender's wait, so the audits that it has missed must become due here as soon.
	if p := m.peers[from]; p != nil && len(p.missed) > 0 && now-p.greetedBackAt >= helloInterval {
		p.greetedBackAt = now
		m.ask(now, from, Message{Hello: &Hello{}})
	}
}

func (m *Machine) reached(now time.Duration, id roster.RelayID) {
	p := m.peers[id]
	if p == nil {
		return
	}
	if p.gone || p.waived {
		m.poll.noteReturn()
	}
	p.reachedAt, p.awaited, p.gone, p.waived = now, false, false, false
	m.assign(now)
	for _, slots := range p.missed {
		m.fallBehind(slots)
	}
	p.missed, p.needed = nil, nil
}

// noteAbsent records who took no part in the audit of a page, and whether the page needs them.
func (m *Machine) noteAbsent(a *audit) {
	for id, p := range m.peers {
		if a.inventories[id] == nil && m.votes() {
			p.missed.add(a.slots)
			p.needed.remove(a.slots)
		}
	}
	for _, r := range m.rosters() {
		unknown := func(id roster.RelayID) bool {
			inventory := a.inventories[id]
			return inventory == nil || inventory.Failed || inventory.WholeFrom >= r.Until
		}
		if a.slots.First >= r.Until || !r.Roster.IsQuorum(unknown) {
			continue
		}
		for _, id := range r.Roster.AllVoters() {
			if p := m.peers[id]; p != nil && a.inventories[id] == nil {
				p.needed.add(a.slots)
			}
		}
	}
}

// auditorOf returns the first live voter from the one that a slot's number picks.
// Voters that disagree on who is live may both audit it, which is harmless.
func (m *Machine) auditorOf(now time.Duration, slot auction.Slot) roster.RelayID {
	order := rotated(m.roster.AllVoters(), uint64(slot))
	return order[slices.IndexFunc(order, func(id roster.RelayID) bool { return m.isLive(now, id) })]
}

type closedSlot struct {
	slot auction.Slot
	at   time.Duration
}

func (m *Machine) assign(now time.Duration) {
	m.unassigned = slices.DeleteFunc(m.unassigned, func(c closedSlot) bool { return m.hasAuditor(now, c) })
}

// hasAuditor takes a slot on if it falls to this voter, and otherwise makes sure that the voter it falls to is alive.
func (m *Machine) hasAuditor(now time.Duration, c closedSlot) bool {
	if now > c.at && !m.roster.IsQuorum(func(id roster.RelayID) bool { return m.isLive(now, id) }) {
		return true // the silence may well be this voter's own
	}
	auditor := m.auditorOf(now, c.slot)
	if auditor == m.self {
		m.due.add(Span{First: c.slot, Last: c.slot})
		// By now the audit of that range's last slot is over.
		if c.slot == m.width.Of(c.slot).First+1 {
			m.proveRangeBefore(c.slot)
		}
		return true
	}
	p := m.peers[auditor]
	if p.reachedAt < c.at && !p.awaited {
		m.ask(now, auditor, Message{Hello: &Hello{}})
	}
	return p.reachedAt >= c.at
}

func rotated[T any](items []T, by uint64) []T {
	if len(items) == 0 {
		return nil
	}
	start := by % uint64(len(items))
	return slices.Concat(items[start:], items[:start])
}
