package ledger

import (
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// holding is what a voter says of its stored bids, as far as they concern a query.
type holding struct {
	// Partial is set if it may lack bids that it should hold under the newest roster, and Lost if it may lack some that it once held.
	Partial, Lost bool
	// Refilled is set if its last refill ended under the newest roster, and so perhaps without the leavers, whom it may not know.
	Refilled bool
	// Former are the voters of earlier rosters that the bids may have been stored by.
	Former []roster.RelayID
	// Untraced is set if there may be others, or a later roster that this voter has forgotten.
	Untraced bool
	// Undrained is set if the last roster had yet to fetch the bids of the one before it.
	Undrained bool
	Expiry    expiry
}

func (l *Ledger) holdingFor(q Query) (h holding) {
	view := l.delivered.View()
	if q.Kind != Received {
		return h
	}
	if q.Oldest < view.From {
		h.Former, h.Untraced, h.Undrained = view.Former, view.Untraced, view.Undrained
		h.Refilled = l.config.Store.WholeFrom() >= view.From
	}
	h.Untraced = h.Untraced || !l.delivered.IsSure()
	h.Partial = q.Oldest < max(l.firstSlot, view.From) && (!l.hasAllBids() || l.mayHaveMissed())
	h.Lost = h.Partial && l.config.Refilling != nil && l.config.Refilling()
	// A full disk deletes bids before others have enough copies, and their rows go with them.
	if disk := l.config.Store; disk.WholeFrom() == repair.Refilling && q.Oldest < max(l.firstSlot, disk.VouchesFrom()) {
		h.Partial, h.Lost = true, true
	}
	h.Lost = h.Lost || q.Newest == 0 && l.isJustFilled() && !l.knowsMissed() // for askDeletions
	return h
}

// coverage says when a query has met every row. An acknowledged bid's holders are a quorum of
// the roster that had its slot, so any quorum of that roster has one, unless it has been lost there.
type coverage struct {
	// previous is set if it has some of the query's slots, and newest unless previous has them all.
	previous, newest *roster.Roster

	mu    sync.Mutex
	heard map[roster.RelayID]holding
}

func newCoverage(view replicated.View, q Query) *coverage {
	c := &coverage{newest: view.Roster, heard: map[roster.RelayID]holding{}}
	if q.Kind == Received && view.Previous != nil && !view.Skipped && q.Oldest < view.From {
		if c.previous = view.Previous; q.Newest < view.From {
			c.newest = nil
		}
	}
	return c
}

func (c *coverage) rosters() []*roster.Roster {
	return slices.DeleteFunc([]*roster.Roster{c.previous, c.newest}, func(r *roster.Roster) bool { return r == nil })
}

func (c *coverage) voters() (all []roster.RelayID) {
	for _, members := range c.rosters() {
		all = append(all, members.AllVoters()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

func (c *coverage) note(voter roster.RelayID, h holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard[voter] = h
}

func (c *coverage) enough(answered func(roster.RelayID) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	silent := func(voter roster.RelayID) bool { return !answered(voter) }
	lost := func(voter roster.RelayID) bool { return c.heard[voter].Lost }
	// Beside the last roster, the newest need have only its own slots.
	whole := func(voter roster.RelayID) bool {
		return answered(voter) && !lost(voter) && (c.previous != nil && !c.heard[voter].Undrained || !c.heard[voter].Partial)
	}
	// The voters that stay in a change have a copy of every bid between them, until one loses its disk.
	leaverNeeded, wiped := false, func(voter roster.RelayID) bool { return lost(voter) || c.heard[voter].Refilled }
	for _, h := range c.heard {
		leaverNeeded = leaverNeeded || h.Untraced || slices.ContainsFunc(h.Former, silent) && slices.ContainsFunc(h.Former, wiped)
	}
	return !slices.ContainsFunc(c.rosters(), func(members *roster.Roster) bool {
		return !members.IsQuorum(whole) && (leaverNeeded || slices.ContainsFunc(members.AllVoters(), silent))
	})
}
