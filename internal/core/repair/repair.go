// Package repair decides which lost copies of bids to restore, and when.
//
// Its goal is that every bid on any voter's disk is on enough voters in each of
// a majority of regions. A voter audits a span of slots by collecting every
// voter's inventory, ordering the missing copies, and looking again until
// nothing is missing. Each closed slot is audited by one voter, in turn. All
// history is audited by a voter that starts or finds its disk damaged, and by
// the lowest live voter when another stays away. The voters of earlier rosters
// are asked too, as sources, and a follower that starts with bids audits for itself.
// A range of slots that has not changed since it was found safe is not listed again: see proof.go.
//
// A Machine has no goroutines, sockets, files or clock. Times are readings of
// any monotonic clock. After each event the caller takes Effects, and calls
// Tick by NextWake.
package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Config describes one relay's run, as it starts.
type Config struct {
	Self roster.RelayID
	Term
	// Incarnation is random, so that answers meant for an earlier run are ignored.
	Incarnation uint64
	// Closed is the last slot whose auction is over.
	Closed auction.Slot
	// WholeFrom is zero for a disk that is as the last run left it, and Refilling for any other.
	WholeFrom auction.Slot
	// Mark is the last run's.
	Mark uint64
	// Width, if set, replaces RangeWidth, so that a short test has many ranges.
	Width Width
	// Archived answers a Poll. It is doubtful if the disk may be a snapshot.
	Archived func(before auction.Slot) (below auction.Slot, doubtful bool)
}

// Refilling is the WholeFrom of a disk that may lack bids which it once had.
const Refilling = lastSlot

// Past is what a relay knows of the rosters before its own.
type Past struct {
	// Former are those whose voters may still have the last copy of a bid.
	Former []Former
	// Untraced is set while there may be more.
	Untraced bool
}

// Former is a roster whose slots ended before Until.
type Former struct {
	Roster *roster.Roster
	Until  auction.Slot
}

// Machine is one relay's part in repair. It is not safe for concurrent use.
type Machine struct {
	self   roster.RelayID
	roster *roster.Roster
	closed auction.Slot
	// home and oldest are the Term's.
	home, oldest roster.Fingerprint
	// heardAt is when each relay last spoke, under any roster.
	heardAt map[roster.RelayID]time.Duration

	past Past
	// latest is the newest roster that is sure to take over, whose voters may have started on it before this relay.
	latest *roster.Roster
	// asked are the relays whose inventories an audit wants, in order of id, and peers has all of them but this one.
	asked   []roster.RelayID
	peers   map[roster.RelayID]*peer
	helloAt time.Duration
	// refilling has what each relay's last inventory said.
	refilling map[roster.RelayID]bool
	// unassigned are the slots whose auditor has not been heard from since they closed.
	unassigned []closedSlot

	due       spans
	backlog   backlog
	audit     *audit // nil between audits
	round     uint64
	restUntil time.Duration // no audit starts or resumes before this
	// setAside are the pages that have yet to be finished, in the order in which they are tried again.
	setAside []page
	retryAt  time.Duration

	width Width
	// parts has, by its first slot, the end of each range that has been found safe so far.
	parts map[auction.Slot]holdings

	mark    uint64
	resumed bool
	// behind is set while an audit is due for something that has been lost, and not merely for a new slot.
	behind bool
	// unfinished is set likewise, but stays set while any of that work is set aside.
	unfinished bool
	wholeFrom  auction.Slot
	keepsFrom  auction.Slot
	passedOver auction.Slot

	poll     poll
	archived func(auction.Slot) (auction.Slot, bool)

	effects Effects
}

// New starts a relay. It begins by auditing all history. A follower asks others only about slots of which it has bids.
func New(now time.Duration, config Config) *Machine {
	m := &Machine{
		self:      config.Self,
		roster:    config.Roster,
		latest:    config.latest(),
		home:      config.Home,
		oldest:    config.Oldest,
		heardAt:   map[roster.RelayID]time.Duration{},
		closed:    config.Closed,
		peers:     map[roster.RelayID]*peer{},
		refilling: map[roster.RelayID]bool{},
		helloAt:   now,
		round:     config.Incarnation,
		wholeFrom: config.WholeFrom,
		width:     cmp.Or(config.Width, RangeWidth),
		parts:     map[auction.Slot]holdings{},
		poll:      poll{round: config.Incarnation, answers: map[roster.RelayID]Polled{}, earlier: map[roster.RelayID]Polled{}},
		archived:  config.Archived,
	}
	if config.Mark == markOf(m.home, m.oldest) && m.wholeFrom != Refilling {
		m.mark, m.resumed = config.Mark, true
	}
	m.restUntil, m.retryAt = now, now
	if m.votes() {
		m.past = config.Past
	}
	m.listAsked(now)
	if m.isMember(m.self) {
		m.fallBehind(AllSlots)
	}
	return m
}

func (m *Machine) listAsked(now time.Duration) {
	m.asked = append(slices.Clone(m.roster.AllVoters()), m.self)
	for _, former := range m.past.Former {
		m.asked = append(m.asked, former.Roster.AllVoters()...)
	}
	slices.Sort(m.asked)
	m.asked = slices.Compact(m.asked)
	maps.DeleteFunc(m.peers, func(id roster.RelayID, _ *peer) bool { return !slices.Contains(m.asked, id) })
	for _, id := range m.asked {
		if id != m.self && m.peers[id] == nil {
			m.peers[id] = &peer{reachedAt: now}
		}
	}
}

// SetPast takes news of former rosters. One that is new here calls for an audit of all history.
func (m *Machine) SetPast(now time.Duration, past Past) {
	if !m.votes() {
		return
	}
	isNew := func(former Former) bool {
		return !slices.ContainsFunc(m.past.Former, func(known Former) bool {
			return known.Until == former.Until && known.Roster.SameQuorums(former.Roster)
		})
	}
	if slices.ContainsFunc(past.Former, isNew) {
		m.fallBehind(AllSlots)
	}
	drained := len(past.Former) < len(m.past.Former)
	m.past = past
	if m.listAsked(now); drained {
		m.reconsiderNeeds()
	}
}

func (m *Machine) fallBehind(slots Span) {
	m.due.add(slots)
	m.behind, m.unfinished = true, true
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
	if !m.votes() {
		m.closed = slot
		return
	}
	// After a leap, one audit of the whole gap is cheaper than one for each slot.
	if slot > m.closed+1 {
		m.due.add(Span{First: m.closed + 1, Last: slot})
	} else if closing := (closedSlot{slot, now}); slot > m.closed && !m.hasAuditor(now, closing) {
		m.unassigned = append(m.unassigned, closing)
	}
	m.closed = slot
}

// Damaged reports that this relay's disk has lost bids of some slots, or cannot read them.
func (m *Machine) Damaged(slots Span) {
	m.mark, m.resumed = 0, false
	if m.wholeFrom = Refilling; m.votes() {
		m.fallBehind(slots)
	}
}

// Expired reports that this relay is about to delete the bids before a slot. Other voters may keep them for longer.
// A lower slot than the last takes the rest back.
func (m *Machine) Expired(before auction.Slot) {
	if before > m.keepsFrom && m.isMember(m.self) {
		m.due.add(Span{First: m.keepsFrom, Last: before - 1})
		if m.width.Of(before) != m.width.Of(m.keepsFrom) {
			m.proveRangeBefore(m.keepsFrom) // without this relay's copies
		}
		m.keepsFrom = before
	} else if before < m.keepsFrom {
		m.fallBehind(Span{First: before, Last: m.keepsFrom})
		m.keepsFrom = before
	}
}

// Listed completes a List.
func (m *Machine) Listed(now time.Duration, auditor roster.RelayID, inventory *Inventory) {
	inventory.WholeFrom = max(inventory.WholeFrom, m.wholeFrom)
	m.send(now, auditor, Message{Inventory: inventory})
}

// Copied reports how a Copy is going.
func (m *Machine) Copied(now time.Duration, auditor roster.RelayID, stored Stored) {
	if m.isMember(auditor) {
		m.send(now, auditor, Message{Stored: &stored})
	}
}

// Receive takes a message from another relay. One that has left the roster may only answer.
func (m *Machine) Receive(now time.Duration, from roster.RelayID, msg Message) {
	m.heardAt[from] = now
	switch {
	case msg.Hello != nil && from != m.self:
		m.hear(now, from, msg.Hello)
	case msg.Inventory != nil && slices.Contains(m.asked, from):
		m.reached(now, from)
		m.takeInventory(now, from, msg.Inventory)
	case msg.Polled != nil && slices.Contains(m.asked, from):
		m.takePolled(from, *msg.Polled)
	case !m.isMember(from):
	case msg.Poll != nil:
		m.send(now, from, Message{Polled: m.polled(*msg.Poll)})
	case msg.Query != nil:
		m.effects.Lists = append(m.effects.Lists, List{from, *msg.Query})
	case msg.Order != nil && msg.Order.From != m.self && len(msg.Order.Refs) > 0 && len(msg.Order.Refs) <= MaxOrdered && msg.Order.Risk <= LastCopy:
		m.effects.Copies = append(m.effects.Copies, Copy{from, *msg.Order})
	case msg.Stored != nil:
		m.takeStored(now, from, msg.Stored)
	}
}

// Serves reports whether a relay may fetch this one's bids.
func (m *Machine) Serves(id roster.RelayID) bool { return m.roster.Votes(id) || m.latest.Votes(id) }

// rosters returns those whose voters may hold bids.
func (m *Machine) rosters() []Former { return append([]Former{{m.roster, lastSlot}}, m.past.Former...) }

func (m *Machine) votes() bool { return m.roster.Votes(m.self) }

func (m *Machine) isMember(id roster.RelayID) bool {
	_, listed := m.roster.Member(id)
	_, joins := m.latest.Member(id)
	return listed || joins
}

func (m *Machine) send(now time.Duration, to roster.RelayID, msg Message) {
	if to == m.self {
		m.Receive(now, to, msg)
		return
	}
	m.effects.Sends = append(m.effects.Sends, Send{to, msg})
}
