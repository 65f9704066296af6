package standing

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// RefillPatience is how long a refill may take before the operator is told what it waits for.
const RefillPatience = 3 * time.Second

// Question opens a comparison of two copies, in which the asker takes in all that the other has.
type Question struct {
	Asker roster.RelayID
	// Refills is set if the asker is a voter that has yet to settle, and Attempt tells its refills apart.
	Refills bool
	Attempt uint64
}

// Condition is what a copy says of itself in answer. It holds only for records that are read in the same Life.
type Condition struct {
	Life  uint64
	Whole bool
	// SparesAsker is set if the asker is no voter.
	SparesAsker bool
	// Newest is the Serial of the last roster that may have taken over, as far as this relay knows.
	Newest  uint64
	Carries uint64
}

// Ask returns this copy's question, for the present Round.
func (c *Copy) Ask() Question {
	return Question{Asker: c.self, Refills: !c.settled && c.votes(), Attempt: c.life + uint64(c.round)} //nolint:gosec // rounds count up from zero
}

// Answer must come before any record is read for the asker. InTouch is set if this relay has lately heard from another region.
func (c *Copy) Answer(q Question, inTouch bool) Condition {
	if q.Refills {
		c.helps(q.Asker, q.Attempt)
	}
	view, whole := c.view(), c.lasting.Whole && c.IsSure()
	seated := view.Roster.Votes(q.Asker) || view.Previous != nil && view.Previous.Votes(q.Asker)
	return Condition{
		Life: c.life, Whole: whole, Newest: c.relay.newest(), Carries: c.lasting.Carries,
		// A relay that is cut off may have missed the change that gave the asker a seat.
		SparesAsker: whole && c.settled && !seated && (inTouch || view.Roster.Regions() == 1),
	}
}

// TookIn notes that this copy has all that a peer's had when it answered a round's question.
// It refuses a peer with a later roster, under which this copy may have confirmed what it has forgotten.
func (c *Copy) TookIn(round int, peer roster.RelayID, theirs Condition) (counted bool) {
	host.Assert(round <= c.round, "a comparison belongs to a round that has begun")
	if !c.lasting.Whole && theirs.Newest > c.view().Serial {
		return false
	}
	if round != c.round {
		return true
	}
	// No quorum counts on a follower, so it has nothing to have forgotten. A wiped relay's own roster could be out of date.
	if theirs.SparesAsker && !c.lasting.Whole && !c.votes() && !c.view().Proposed {
		c.lasting = Lasting{Whole: true}
	}
	if c.settled {
		return true
	}
	if c.heard == nil {
		c.heard = map[roster.RelayID]bool{}
	}
	c.heard[peer] = c.heard[peer] || theirs.Whole
	// Such a copy lacks only what earlier rosters confirmed, and their voters may have gone.
	lacksOnlyThePast := c.isJoiner() || c.lasting.Whole && c.handingOver() && c.lasting.Carries != c.view().Serial
	if carries := theirs.Whole && theirs.Carries == c.view().Serial; carries && lacksOnlyThePast && c.votes() {
		c.settle()
	} else if carries && c.view().Previous == nil {
		c.previous = nil
	}
	c.conclude()
	return true
}

// Review settles the copy if it needs to hear from nobody. A refill begins with it.
func (c *Copy) Review() { c.conclude() }

// conclude settles the copy if it has heard enough. Nobody counts on a follower's, so one voter will do for that.
func (c *Copy) conclude() {
	view, awaited := c.view(), c.relay.facts.Awaited
	// No later roster takes the place of the one in force.
	if c.keptAll && !c.lasting.Whole && awaited != 0 && (c.lasting.Joins == 0 || c.lasting.Joins != view.Fingerprint) {
		c.lasting.Joins = awaited
	}
	switch {
	case c.settled || view.Proposed || !c.open:
	case !c.votes():
		c.settled = slices.ContainsFunc(view.Roster.AllVoters(), func(id roster.RelayID) bool { return c.heard[id] })
	case !c.lasting.Whole && !c.isJoiner() && !c.covers(view.Roster): // the last roster's voters lack what was confirmed since
	case c.previous != nil && c.covers(c.previous) && (c.direct || c.covers(view.Roster)), !c.handingOver() && c.covers(view.Roster):
		c.settle()
	}
}

func (c *Copy) settle() {
	host.Assert(!c.view().Proposed && c.votes(), "only a voter of a roster in force is settled by a refill")
	c.lasting, c.settled, c.previous = Lasting{Whole: true, Carries: c.view().Serial}, true, nil
}

// isJoiner reports whether the copy is filling, but has every write that it confirmed under the roster in force.
func (c *Copy) isJoiner() bool {
	return !c.lasting.Whole && !c.view().Proposed && c.lasting.Joins != 0 && c.lasting.Joins == c.view().Fingerprint
}

// covers reports whether this copy has every write that a roster's quorum confirmed, and that any voter still has.
func (c *Copy) covers(members *roster.Roster) bool {
	whole := func(id roster.RelayID) bool { return c.heard[id] || id == c.self && c.lasting.Whole }
	// If too few copies are whole, none of those voters need remember the roster that has the rest.
	return members.KeepsACopy(whole) || c.IsSure() && len(c.unheard(members)) == 0
}

func (c *Copy) unheard(members *roster.Roster) []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(members.AllVoters()), func(id roster.RelayID) bool {
		_, heard := c.heard[id]
		return heard || id == c.self || slices.Contains(c.relay.facts.Gone, id)
	})
}

// Wanted returns the voters whose copies could help to settle this one.
func (c *Copy) Wanted() []roster.RelayID {
	if c.settled || c.view().Proposed || !c.votes() {
		return nil
	}
	voters := slices.Clone(c.view().Roster.AllVoters())
	if c.previous != nil {
		voters = slices.Compact(slices.Sorted(slices.Values(append(voters, c.previous.AllVoters()...))))
	}
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == c.self || c.heard[id] })
}

// WaitsFor returns the voters that a voter's copy has yet to take in, once it has been partial for some seconds.
func (c *Copy) WaitsFor() []roster.RelayID {
	if view := c.view(); c.lasting.Whole || view.Proposed || !view.Roster.Votes(c.self) || c.relay.now-c.partialSince < RefillPatience {
		return nil
	}
	return c.unheard(c.view().Roster)
}
