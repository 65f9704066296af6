package repair

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Level 6 has no Poll, so one goes as a query that no audit makes: for none of the bids of a slot that will never come.
// v0.6.0 answers with how far it has disowned, which is never further than it has archived. A later release marks its answer as Failed.

// expirySkew is by how many slots the answers of voters with one retention may differ.
const expirySkew = 1

func (p Poll) asQuery() *Query {
	return &Query{Round: p.Round, Slots: Span{First: lastSlot - p.Before, Last: lastSlot - p.Before}}
}

func (q *Query) isPoll() bool { return q.Enough == 0 && q.Slots.First > lastSlot/2 }

func (m *Machine) answerPollInQuery(now time.Duration, from roster.RelayID, q *Query) {
	a := m.polled(Poll{Round: q.Round, Before: lastSlot - q.Slots.First})
	m.send(now, from, Message{Inventory: &Inventory{Round: a.Round, Failed: true, KeepsFrom: a.Below + 1, WholeFrom: a.WholeFrom}})
}

func (i *Inventory) asAnswer() answer {
	return answer{Polled{Round: i.Round, Below: max(i.KeepsFrom, 1) - 1, WholeFrom: i.WholeFrom}, !i.Failed}
}

// WatchEarlier is for a relay with an archive to call about once a second.
func (m *Machine) WatchEarlier(now time.Duration, at level.Level) {
	p := &m.poll
	if p.watching = at < level.Mended && m.votes(); !p.watching {
		return
	}
	disowned := m.disownedUnasked()
	if 0 < p.disowned && p.disowned < disowned {
		p.movedAt = m.closed
	}
	if p.disowned = disowned; now >= p.askedAt+queryInterval {
		m.askArchived(now, at)
	}
}

func (p *poll) latest(id roster.RelayID) (a answer, known bool) {
	if a, known = p.answers[id]; !known {
		a, known = p.earlier[id]
	}
	return a, known
}

// disownedUnasked returns the slot up to which so many voters of v0.6.0 decline copies that audits take bids for expired.
func (m *Machine) disownedUnasked() auction.Slot {
	c := census{roster: m.roster, inventories: map[roster.RelayID]*Inventory{}}
	for _, id := range m.asked {
		if a, _ := m.poll.latest(id); a.unasking {
			c.inventories[id] = &Inventory{KeepsFrom: a.Below}
		}
	}
	return c.expiredBelow()
}

// mayPassOverWaiting reports whether some of those bids may wait for an archive. v0.6.0 declines even the slot at which it waits itself,
// which shows only in that it gets no further. That takes some slots, so a refill is not trusted until then.
func (m *Machine) mayPassOverWaiting(now time.Duration) bool {
	if !m.poll.watching {
		return false
	}
	disowned := m.disownedUnasked()
	if disowned == 0 {
		return false
	}
	return m.closed > m.poll.movedAt+expirySkew || slices.ContainsFunc(m.asked, func(id roster.RelayID) bool {
		a, known := m.poll.latest(id)
		justRefilled := m.closed-min(a.WholeFrom, m.closed) <= expirySkew+1
		return known && m.isLive(now, id) && (a.Below+expirySkew < disowned || justRefilled)
	})
}
