// Package repair decides which lost copies of bids to restore, and when.
//
// Its goal is that every bid on any voter's disk is on enough voters in each of
// a majority of regions. A voter audits a span of slots by collecting every
// voter's inventory, ordering the missing copies, and looking again until
// nothing is missing. Each closed slot is audited by one voter, in turn. All
// history is audited by a voter that starts or finds its disk damaged, and by
// the lowest live voter when another stays away.
//
// A Machine has no goroutines, sockets, files or clock. Times are readings of
// any monotonic clock. After each event the caller takes Effects, and calls
// Tick by NextWake.
package repair

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Config describes one run of one voter.
type Config struct {
	Self   roster.RelayID
	Roster *roster.Roster
	// Incarnation is random, so that answers meant for an earlier run are ignored.
	Incarnation uint64
	// Closed is the last slot whose auction is over.
	Closed auction.Slot
}

// Machine is one voter's part in repair. It is not safe for concurrent use.
type Machine struct {
	self   roster.RelayID
	roster *roster.Roster
	closed auction.Slot

	peers   map[roster.RelayID]*peer // the other voters
	helloAt time.Duration
	// unassigned are the slots whose auditor has not been heard from since they closed.
	unassigned []closedSlot

	due        spans
	audit      *audit // nil between audits
	round      uint64
	restUntil  time.Duration // no audit starts or resumes before this
	yieldUntil time.Duration

	effects Effects
}

// New starts a voter. It cannot tell an intact disk from a wiped or an old one,
// so it begins by auditing all history.
func New(now time.Duration, config Config) *Machine {
	m := &Machine{
		self:    config.Self,
		roster:  config.Roster,
		closed:  config.Closed,
		peers:   map[roster.RelayID]*peer{},
		helloAt: now,
		due:     spans{allSlots},
		round:   config.Incarnation,
	}
	m.restUntil, m.yieldUntil = now, now
	for _, id := range m.roster.AllVoters() {
		if id != m.self {
			m.peers[id] = &peer{reachedAt: now}
		}
	}
	return m
}

// Pending is zero only when every audit due at this voter has found nothing
// left to copy. Otherwise it counts the bids known to be short of copies, plus
// one for each span of slots that has yet to be looked at, or to find an auditor.
func (m *Machine) Pending() int {
	waiting := len(m.due) + len(m.unassigned)
	if m.audit == nil {
		return waiting
	}
	return waiting + max(1, len(m.audit.short))
}

// Effects returns the work that has built up since the last call.
func (m *Machine) Effects() Effects {
	effects := m.effects
	m.effects = Effects{}
	return effects
}

// NextWake returns the time by which Tick must be called. It may be in the past.
func (m *Machine) NextWake() time.Duration {
	if at, ok := m.auditWake(); ok {
		return min(m.helloAt, at)
	}
	return m.helloAt
}

// Tick does what has fallen due.
func (m *Machine) Tick(now time.Duration) {
	if now >= m.helloAt {
		m.greet(now)
	}
	if at, ok := m.auditWake(); ok && now >= at {
		m.advance(now)
	}
}

// Closed reports that the auctions up to a slot are over. If a fast clock is put
// right, the slots that it closed too soon are audited again as they really close.
func (m *Machine) Closed(now time.Duration, slot auction.Slot) {
	// After a leap, one audit of the whole gap is cheaper than one for each slot.
	if slot > m.closed+1 {
		m.due.add(Span{First: m.closed + 1, Last: slot})
	} else if closing := (closedSlot{slot, now}); slot > m.closed && !m.hasAuditor(now, closing) {
		m.unassigned = append(m.unassigned, closing)
	}
	m.closed = slot
}

// Damaged reports that this voter's disk has lost bids.
func (m *Machine) Damaged() { m.due.add(allSlots) }

// Yield holds this voter's audits back until a time, to leave the network to a burst of bids.
func (m *Machine) Yield(until time.Duration) { m.yieldUntil = max(m.yieldUntil, until) }

// Listed completes a List.
func (m *Machine) Listed(now time.Duration, auditor roster.RelayID, inventory *Inventory) {
	m.send(now, auditor, Message{Inventory: inventory})
}

// Copied reports that a bid sent to this voter is synced.
func (m *Machine) Copied(now time.Duration, auditor roster.RelayID, stored Stored) {
	if m.isVoter(auditor) {
		m.send(now, auditor, Message{Stored: &stored})
	}
}

// Receive takes a message from another voter.
func (m *Machine) Receive(now time.Duration, from roster.RelayID, msg Message) {
	switch {
	case !m.isVoter(from):
	case msg.Hello != nil && from != m.self:
		m.hear(now, from, msg.Hello)
	case msg.Query != nil:
		m.effects.Lists = append(m.effects.Lists, List{from, *msg.Query})
	case msg.Order != nil && m.peers[msg.Order.To] != nil:
		m.effects.Copies = append(m.effects.Copies, Copy{from, *msg.Order})
	case msg.Inventory != nil:
		m.reached(now, from)
		m.takeInventory(now, from, msg.Inventory)
	case msg.Stored != nil:
		m.takeStored(now, from, msg.Stored)
	}
}

func (m *Machine) isVoter(id roster.RelayID) bool { return id == m.self || m.peers[id] != nil }

func (m *Machine) send(now time.Duration, to roster.RelayID, msg Message) {
	if to == m.self {
		m.Receive(now, to, msg)
		return
	}
	m.effects.Sends = append(m.effects.Sends, Send{to, msg})
}
