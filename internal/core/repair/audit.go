package repair

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The pace of one voter's audits.
const (
	// answerTime is allowed to every voter, even one that seems silent, after each query.
	answerTime    = 400 * time.Millisecond
	queryInterval = time.Second
	auditInterval = 100 * time.Millisecond
	// settleTime lets the bids of an open auction reach their holders unaided.
	settleTime = 500 * time.Millisecond
	// stuckInterval is the rest after finding bids that cannot be repaired for now.
	stuckInterval = 2 * time.Second
	// stuckAfter is how many tries in a row may restore nothing before a page counts as stuck.
	stuckAfter = cheapestTries + 1

	// pageCopies is about how many bids all the inventories of a page list together.
	pageCopies = 49_152

	// MaxOrdered is the most bids in one order.
	MaxOrdered = 1024
	// ReportInterval is how often a voter says that an order is still under way.
	ReportInterval    = 500 * time.Millisecond
	copyTimeout       = 3 * time.Second
	maxOrdersInFlight = 64
)

// page is some slots whose bids, or else whose seals, fit in one inventory.
type page struct {
	stretch
	sealed bool
	// left is how many bids the last look found short of copies.
	left int
	// risk is the worst among them.
	risk Risk
	// copied is how many copies have been reported since. It only informs operators.
	copied int
	// failures counts the copies that have timed out, and fruitless the tries since one restored a bid.
	failures, fruitless uint64
}

func (p page) isStuck() bool { return p.fruitless >= stuckAfter }

// audit is the work on one page: rounds of looking, each followed by copying. When
// that fails the page is set aside, so that it holds back no other.
type audit struct {
	page
	// short is what the last look found. Later looks consider only these bids,
	// or new ones on their way to their holders would keep the audit going.
	short map[auction.Ref]bool

	// While looking:
	inventories map[roster.RelayID]*Inventory
	queriedAt   time.Duration
	decideAt    time.Duration

	// While copying:
	orders   []copyOrder
	inFlight []copyOrder // by deadline
}

type copyOrder struct {
	Order
	to       roster.RelayID
	deadline time.Duration
}

func (a *audit) isLooking() bool { return a.inventories != nil }
func (a *audit) isCopying() bool { return len(a.orders)+len(a.inFlight) > 0 }
func (a *audit) mayOrder() bool  { return len(a.orders) > 0 && len(a.inFlight) < maxOrdersInFlight }

// auditWake returns when advance next has something to do.
func (m *Machine) auditWake() (at time.Duration, ok bool) {
	switch a := m.audit; {
	case a == nil && m.untried()+len(m.setAside) == 0:
		return 0, false
	case a == nil && m.untried() == 0 && m.setAside[m.nextRetry()].isStuck():
		at = max(m.restUntil, m.retryAt)
	case a != nil && (a.isLooking() || a.mayOrder()):
		at = a.decideAt
	case a != nil && a.isCopying():
		at = a.inFlight[0].deadline
	default:
		at = m.restUntil
	}
	return at, true
}

func (m *Machine) advance(now time.Duration) {
	if m.audit == nil {
		m.audit = &audit{page: m.takePage()}
	}
	switch a := m.audit; {
	case a.isLooking():
		m.awaitInventories(now)
	case a.isCopying():
		m.orderCopies(now)
	default:
		m.round++
		a.inventories = map[roster.RelayID]*Inventory{}
		m.query(now)
	}
}

// untried counts the spans that no page has been made of yet.
func (m *Machine) untried() int { return len(m.due) + len(m.backlog.stretches) }

func (m *Machine) takePage() page {
	if len(m.due) > 0 {
		return m.pageFor(m.due.takeNewest())
	} else if m.untried() > 0 {
		return page{stretch: m.backlog.takeNewest()}
	}
	at := m.nextRetry()
	next := m.setAside[at]
	m.setAside = slices.Delete(m.setAside, at, at+1)
	return next
}

// nextRetry returns the place of the first of the riskiest pages that are not stuck, or else of the first.
func (m *Machine) nextRetry() (at int) {
	for i, p := range m.setAside {
		if best := m.setAside[at]; !p.isStuck() && (best.isStuck() || p.claim() > best.claim()) {
			at = i
		}
	}
	return at
}

func (m *Machine) putAside(now time.Duration) {
	m.setAside, m.audit, m.unfinished = append(m.setAside, m.audit.page), nil, true
	m.restUntil, m.retryAt = now+auditInterval, now+stuckInterval
}

func (m *Machine) query(now time.Duration) {
	a := m.audit
	a.queriedAt, a.decideAt = now, now+answerTime
	query := &Query{Round: m.round, Slots: a.slots, Sealed: a.sealed, Enough: uint32(pageCopies / len(m.asked))}
	for _, id := range m.asked {
		// A follower looks at its own disk first, since it rarely has any bid.
		if a.inventories[id] == nil && (m.votes() || id == m.self || a.inventories[m.self] != nil) {
			m.ask(now, id, Message{Query: query})
		}
	}
}

func (m *Machine) takeInventory(now time.Duration, from roster.RelayID, inventory *Inventory) {
	a := m.audit
	if a == nil || !a.isLooking() || inventory.Round != m.round || inventory.Floor > a.slots.Last {
		return
	}
	first := a.inventories[from] == nil
	a.inventories[from] = inventory
	m.noteStanding(from, inventory)
	if from == m.self && !m.votes() && first {
		if len(inventory.Refs)+len(inventory.Unreadable)+len(inventory.Seals) == 0 && !inventory.Failed && inventory.Floor <= a.slots.First {
			m.audit = nil
			return
		}
		m.query(now)
	}
	// A former voter may be gone for good, and every page would wait for it.
	if !slices.ContainsFunc(m.asked, func(id roster.RelayID) bool {
		return a.inventories[id] == nil && (m.roster.Votes(id) || m.isLive(now, id))
	}) {
		a.decideAt = now
	}
}

// awaitInventories decides once every live voter has answered. They must be a
// quorum, or a voter that is cut off would find nothing missing.
func (m *Machine) awaitInventories(now time.Duration) {
	a := m.audit
	answered := func(id roster.RelayID) bool { return a.inventories[id] != nil }
	awaited := func(id roster.RelayID) bool { return !answered(id) && m.isLive(now, id) }
	switch {
	case m.roster.IsQuorum(answered) && !slices.ContainsFunc(m.asked, awaited):
		m.decide(now)
	case now >= a.queriedAt+queryInterval:
		m.query(now)
	default:
		a.decideAt = min(now+auditInterval, a.queriedAt+queryInterval)
	}
}

func (m *Machine) decide(now time.Duration) {
	a, firstLook := m.audit, m.audit.short == nil
	m.passedOver = max(m.passedOver, (&census{roster: m.roster, inventories: a.inventories}).expiredBelow())
	if m.narrowToPage(); a.sealed {
		m.compare(a)
		m.audit = nil
		return
	}
	census := newCensus(m.roster, a.inventories, a.slots)
	short := map[auction.Ref]bool{}
	var refs []auction.Ref
	var newest auction.Slot
	for _, ref := range census.refs {
		if (firstLook || a.short[ref]) && census.isShort(ref) {
			short[ref], refs, newest = true, append(refs, ref), max(newest, ref.Slot)
		}
	}
	orders := census.orders(refs, m.self, a.failures)
	unlisted := slices.ContainsFunc(m.asked, func(id roster.RelayID) bool { return a.inventories[id] != nil && a.inventories[id].Failed })
	if len(short) < a.left {
		a.fruitless = 0
	}
	a.short, a.left, a.copies, a.copied, a.inventories = short, len(short), 0, 0, nil
	if a.risk = Short; len(orders) > 0 {
		a.risk = orders[0].Risk
	}
	elsewhere := m.riskElsewhere(census)
	switch {
	case len(short) == 0 && !unlisted:
		m.prove(a.slots, census)
		m.audit, m.restUntil = nil, now+auditInterval
	case firstLook && newest > m.closed && a.risk == Short:
		m.restUntil = now + settleTime
	case len(orders) == 0:
		a.fruitless = stuckAfter
		m.putAside(now)
	case a.risk < elsewhere:
		m.putAside(now)
	default:
		orders = slices.DeleteFunc(orders, func(o copyOrder) bool { return o.Risk < elsewhere })
		// The bids that filled the last try's flights go last.
		a.orders = rotated(orders, a.failures*maxOrdersInFlight)
	}
}

// narrowToPage keeps the slots that every inventory covers, and leaves the rest for later.
func (m *Machine) narrowToPage() {
	a := m.audit
	floor := a.slots.First
	for _, inventory := range a.inventories {
		floor = max(floor, inventory.Floor)
	}
	if floor > a.slots.First {
		if rest := (Span{First: a.slots.First, Last: floor - 1}); a.sealed {
			m.due.add(rest)
		} else {
			m.backlog.add(stretch{rest, a.copiesBelow(floor)})
		}
		a.slots.First, m.behind = floor, m.behind || a.isStuck()
	}
	m.setAside = slices.DeleteFunc(m.setAside, func(p page) bool { return a.slots.contains(p.slots) && a.short == nil })
	m.noteAbsent(a)
}

func (a *audit) copiesBelow(floor auction.Slot) int {
	var above, below int
	for _, inventory := range a.inventories {
		for _, ref := range slices.Concat(inventory.Refs, inventory.Unreadable) {
			if ref.Slot < floor {
				below++
			} else {
				above++
			}
		}
	}
	return max(a.copies-above, below)
}

func (m *Machine) orderCopies(now time.Duration) {
	a := m.audit
	if len(a.inFlight) > 0 && now >= a.inFlight[0].deadline {
		// The other orders may involve the same broken voter or link, so plan afresh.
		a.failures++
		a.fruitless++
		m.putAside(now)
		return
	}
	for a.mayOrder() {
		next := a.orders[0]
		next.deadline = now + copyTimeout
		a.orders, a.inFlight = a.orders[1:], append(a.inFlight, next)
		m.send(now, next.to, Message{Order: &next.Order})
	}
}

func (m *Machine) takeStored(now time.Duration, from roster.RelayID, stored *Stored) {
	a := m.audit
	if a == nil {
		return
	}
	if i := slices.IndexFunc(a.inFlight, func(o copyOrder) bool { return o.Refs[0] == stored.First && o.to == from }); i >= 0 {
		order := a.inFlight[i]
		if a.inFlight = slices.Delete(a.inFlight, i, i+1); stored.Soon {
			order.deadline = now + copyTimeout
			a.inFlight = append(a.inFlight, order)
		} else {
			a.copied += int(stored.Bids)
		}
	}
}
