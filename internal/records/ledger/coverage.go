package ledger

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

var errExpired = auction.Refuse(auction.Expired, "this slot is past the retention period, and its bids can no longer all be listed")

// holding is what a voter says of the rows that it gives for a query.
type holding struct {
	// Closed are the slots that its book speaks for, and Whole those that it has proof of.
	Closed, Whole spans
	Marks         marks
	// Wish is the slot before which its own settings would keep no record.
	Wish auction.Slot

	// The rest is of its stored bids, which answer for other slots.

	// Before PartialBelow it may lack bids that it should hold under the newest roster.
	PartialBelow auction.Slot
	// In Lost it may lack some that it once held, and in Unsure some that no repair can bring. Unread had too many for one query.
	Lost, Unsure, Unread spans
	// Tenures are what an earlier release knew of expired bids' rows.
	Tenures []tenure
	// Forgetful is set if it may have forgotten a later roster.
	Forgetful bool

	// These concern only the slots before the newest roster's first.

	// Former are the voters of earlier rosters that the bids may have been stored by. Untraced is set if there may be others.
	Former   []roster.RelayID
	Untraced bool
	// Refilled is set if its last refill ended under the newest roster, and so perhaps without the leavers, whom it may not know.
	Refilled bool
	// Undrained is set if the last roster had yet to fetch the bids of the one before it.
	Undrained bool
}

func (l *Ledger) holdingAsVoter() holding {
	view := l.book.View()
	return holding{
		Former: view.Former, Untraced: view.Untraced, Undrained: view.Undrained,
		Refilled: l.config.Store.WholeFrom() >= view.From, Forgetful: !l.book.IsSure(),
	}
}

// coverage says of which slots some voters' answers have every acknowledged bid. It has no clock, lock or I/O.
type coverage struct {
	view  replicated.View
	heard map[roster.RelayID]holding
	// gone are the voters that an operator has given up. Nothing waits for them.
	gone []roster.RelayID
}

// rosterOf returns the one whose voters hold a slot's bids.
func (c *coverage) rosterOf(slot auction.Slot) *roster.Roster {
	if c.hasTwoRosters() && slot < c.view.From {
		return c.view.Previous
	}
	return c.view.Roster
}

// hasTwoRosters is true while the last one has slots to finish. Each then answers for its own, and needs no bid of the other's.
func (c *coverage) hasTwoRosters() bool { return c.view.Previous != nil && !c.view.Skipped }

func (c *coverage) voters(slots span) []roster.RelayID {
	first := c.rosterOf(slots.First)
	last := c.rosterOf(max(slots.End, 1) - 1)
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first.AllVoters(), last.AllVoters()))))
}

func (c *coverage) answered(voter roster.RelayID) bool { _, heard := c.heard[voter]; return heard }

func (c *coverage) any(says func(holding) bool) bool {
	for _, h := range c.heard {
		if says(h) {
			return true
		}
	}
	return false
}

// marks raises the horizon once the voters that would keep a slot's record are no quorum. One voter's settings thus end nothing.
func (c *coverage) marks() (m marks) {
	for _, h := range c.heard {
		m.Deleted, m.Horizon = max(m.Deleted, h.Marks.Deleted), max(m.Horizon, h.Marks.Horizon)
		if h.Wish > m.Horizon && !c.view.Roster.IsQuorum(func(id roster.RelayID) bool { return c.heard[id].Wish < h.Wish }) {
			m.Horizon = h.Wish
		}
	}
	return m
}

// verdict is nil if the answers have all of a slot's acknowledged bids, errExpired if none ever will, and otherwise errIncomplete.
func (c *coverage) verdict(slot auction.Slot) error {
	members := c.rosterOf(slot)
	switch {
	case slot < c.marks().Horizon:
		return errExpired
	case !members.IsQuorum(c.answered):
		return errIncomplete
	case c.any(func(h holding) bool { return h.Whole.has(slot) }):
		return nil
	case c.any(func(h holding) bool { return h.Closed.has(slot) }):
		if c.proof(slot) != nil {
			return errExpired
		}
		return nil
	case !c.meetsHolders(slot):
		return errIncomplete
	case slices.ContainsFunc(members.AllVoters(), func(id roster.RelayID) bool { return c.heard[id].Unsure.has(slot) }):
		return c.proof(slot)
	}
	return nil
}

// meetsHolders reports whether the answers have every bid that any disk still holds. An acknowledged bid's
// holders are a quorum of the roster that had its slot, so any quorum of that roster has one, unless it has been lost there.
func (c *coverage) meetsHolders(slot auction.Slot) bool {
	members := c.rosterOf(slot)
	silent := func(id roster.RelayID) bool { return !c.answered(id) || c.heard[id].Unread.has(slot) }
	lost := func(id roster.RelayID) bool { return c.heard[id].Lost.has(slot) }
	whole := func(id roster.RelayID) bool { return c.answered(id) && !c.mayMend(id, slot) }
	// The voters that stay in a change have a copy of every bid between them, until one loses its disk.
	wiped := func(id roster.RelayID) bool { return lost(id) || c.heard[id].Refilled }
	leaverNeeded := c.any(func(h holding) bool {
		return h.Forgetful || slot < c.view.From && (h.Untraced || slices.ContainsFunc(h.Former, silent) && slices.ContainsFunc(h.Former, wiped))
	})
	return members.IsQuorum(whole) || !leaverNeeded && !slices.ContainsFunc(members.AllVoters(), silent)
}

// proof looks for voters that vouch for a slot, and that meet every quorum of their roster.
func (c *coverage) proof(slot auction.Slot) error {
	members := c.rosterOf(slot)
	awaited := func(id roster.RelayID) bool {
		return members.Votes(id) && !c.answered(id) && !slices.Contains(c.gone, id)
	}
	// A voter that has yet to hear of a deletion cannot tell whether its refill came after that.
	deleted := slot < c.marks().Deleted
	mayMend := func(id roster.RelayID) bool {
		h, heard := c.heard[id]
		return c.mayMend(id, slot) || heard && deleted && slot >= h.Marks.Deleted && !h.Unsure.has(slot)
	}
	verdict := error(errExpired)
	for _, among := range c.rostersOfTenures(slot, members) {
		first, retired := c.claims(slot, among, false), c.claims(slot, among, true)
		last := func(id roster.RelayID) bool {
			h, heard := c.heard[id]
			return retired(id) || heard && among.SameQuorums(members) && members.Votes(id) && !h.Unsure.has(slot) && !mayMend(id)
		}
		// A silent voter may have the folder of one that has had another id.
		heirSilent := slices.ContainsFunc(members.AllVoters(), func(id roster.RelayID) bool { return awaited(id) && !among.Votes(id) })
		mayYet := func(vouches func(roster.RelayID) bool) bool {
			return among.KeepsACopy(func(id roster.RelayID) bool {
				return vouches(id) || awaited(id) || among.SameQuorums(members) && members.Votes(id) && mayMend(id) || !members.Votes(id) && heirSilent
			})
		}
		// Repair moves bids, so original and final holders must never count toward one quorum.
		if among.KeepsACopy(last) || among.KeepsACopy(first) {
			return nil
		} else if mayYet(last) || mayYet(first) {
			verdict = errIncomplete
		}
	}
	return verdict
}

// mayMend is true of a voter that may yet vouch, once it has been repaired or asked again.
func (c *coverage) mayMend(id roster.RelayID, slot auction.Slot) bool {
	h := c.heard[id]
	hasOwnRosters := c.hasTwoRosters() && (!h.Undrained || slot >= c.view.From)
	return h.Unread.has(slot) || h.Lost.has(slot) || slot < h.PartialBelow && !hasOwnRosters
}

// parts cuts some slots wherever the verdict may change.
func (c *coverage) parts(slots span) (parts []span) {
	cuts := []auction.Slot{slots.End, c.view.From, c.marks().Horizon}
	for _, h := range c.heard {
		cuts = append(cuts, h.PartialBelow, h.Marks.Deleted)
		for _, s := range slices.Concat(h.Closed, h.Whole, h.Lost, h.Unread, h.Unsure) {
			cuts = append(cuts, s.First, s.End)
		}
		for _, t := range h.Tenures {
			cuts = append(cuts, t.First, t.End)
		}
	}
	slices.Sort(cuts)
	for _, cut := range cuts {
		if slots.First < cut && cut <= slots.End {
			parts, slots.First = append(parts, span{slots.First, cut}), cut
		}
	}
	return parts
}

// concerns returns the slots whose rosters answer a query. Delivered blocks are a table, and so are all the newest roster's.
func (q Query) concerns() span {
	if q.Kind != Received || q.slots().isEmpty() {
		return span{lastSlot - 1, lastSlot}
	}
	return q.slots()
}

func (c *coverage) hasQuorum(slots span) bool {
	return c.rosterOf(slots.End - 1).IsQuorum(c.answered)
}

// check refuses an answer that may be short. One that spans slots lists whatever is left of those that have expired.
func (c *coverage) check(q Query, rows []Row) error {
	slots := q.concerns()
	switch {
	case q.Kind == Received && q.Oldest == q.Newest:
		return c.verdict(q.Newest)
	case q.Kind != Received || len(rows) == 0:
	case q.BlockHash != nil: // a block has one slot
		slots = span{rows[len(rows)-1].Key.Slot, rows[0].Key.Slot + 1}
	case q.isFull(rows):
		slots.First = rows[len(rows)-1].Key.Slot
	}
	if !c.hasQuorum(slots) || slices.ContainsFunc(c.parts(slots), func(part span) bool { return errors.Is(c.verdict(part.First), errIncomplete) }) {
		return errIncomplete
	}
	return nil
}
