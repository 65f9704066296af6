package standing

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// handoverPatience is how long a voter waits for the last roster's copies, if others may have come between.
const handoverPatience = 2 * time.Second

// Lasting is the part of a standing that is kept on disk.
type Lasting struct {
	// Whole is set if the copy has every write that it helped to confirm.
	Whole bool
	// Joins is a roster under which a copy that is not whole has lost nothing, as it began to fill before that took over.
	Joins roster.Fingerprint
	// Carries is the Serial of the last roster under which it was settled. It has all that earlier ones confirmed.
	Carries uint64
}

// Copy is the standing of one table at one relay.
type Copy struct {
	relay *Relay
	self  roster.RelayID
	// life changes whenever the copy may have lost something.
	life    uint64
	lasting Lasting
	// keptAll is set while the copy has lost nothing since it was opened.
	open, keptAll bool
	// partialSince is when it was last found not to be whole.
	partialSince time.Duration

	// A copy is settled once it has been compared with enough others since it was opened, lost something or the voters changed.
	settled bool
	// round tells apart the attempts to settle, and heard has whether each copy that this one has taken in was whole.
	round int
	heard map[roster.RelayID]bool
	// previous is the roster that made way, until the copy is settled. Direct is set if no other came between.
	previous     *roster.Roster
	direct       bool
	patientUntil time.Duration

	calm calm
}

// Add returns a copy that is about to be opened. Life must differ from run to run. Doubted is set if the folder may be an old one.
func (r *Relay) Add(self roster.RelayID, life uint64, doubted bool) *Copy {
	c := &Copy{relay: r, self: self, life: life, lasting: Lasting{Whole: !doubted}, partialSince: r.now}
	c.previous, c.direct = r.facts.View.predecessor(), true
	r.copies = append(r.copies, c)
	return c
}

// Load takes in what a database says, each time that it is opened. That stands only if nothing has cast doubt on the copy.
func (c *Copy) Load(found Lasting) {
	trusted := c.lasting.Whole && !c.open
	if !found.Whole {
		c.Forget()
	}
	if trusted {
		c.lasting = found
	}
}

// Opened says that the table is ready for use.
func (c *Copy) Opened() {
	c.open, c.keptAll = true, true
	c.disturb()
	c.conclude()
}

// Forget notes that the copy may have lost what it once confirmed.
func (c *Copy) Forget() {
	c.life, c.lasting, c.keptAll, c.partialSince = c.life+1, Lasting{}, false, c.relay.now
	c.disturb()
	c.unsettle()
	if last := c.view().predecessor(); last != nil { // the other voters may have yet to get its writes
		c.previous, c.direct = last, true
	}
}

func (c *Copy) unsettle() { c.settled, c.round, c.heard = false, c.round+1, nil }

func (c *Copy) view() *View { return &c.relay.facts.View }

func (c *Copy) votesIn(view *View) bool { return view.Elect || view.Roster.Votes(c.self) }

func (c *Copy) votes() bool { return c.votesIn(c.view()) }

func (c *Copy) viewChanged(before View) {
	view := c.view()
	moved, last := !before.Proposed && !before.Roster.SameQuorums(view.Roster), view.predecessor()
	c.direct = c.direct && before.Serial == view.Serial
	switch {
	// This relay may have missed a roster, and so cannot go by the one that it had.
	case last != nil && (moved || before.Proposed || before.Serial != view.Serial && !last.SameQuorums(view.Roster)):
		c.handOver(last)
	case moved:
		c.handOver(before.Roster)
	case before.Proposed != view.Proposed || c.votes() && !c.votesIn(&before):
		c.unsettle()
	}
}

func (c *Copy) handOver(from *roster.Roster) {
	c.previous, c.direct, c.patientUntil = from, from == c.view().predecessor(), c.relay.now+handoverPatience
	c.unsettle()
}

// handingOver reports whether the copy must have the last roster's writes before it counts, as two rosters' quorums need not meet.
func (c *Copy) handingOver() bool {
	owed := (c.direct || c.view().predecessor() != nil) && c.lasting.Carries != c.view().Serial
	return !c.settled && c.previous != nil && (owed || c.relay.now < c.patientUntil)
}

// IsSure reports whether the copy is no older than it seems, and nor is its roster.
func (c *Copy) IsSure() bool {
	facts := &c.relay.facts
	return !facts.Withheld && (!facts.Recovering || !facts.View.Roster.Votes(c.self))
}

// Counts reports whether the copy may answer for a voter in a quorum's read. Its Round must then last for the whole read.
func (c *Copy) Counts() bool { return c.lasting.Whole && !c.handingOver() && c.IsSure() }

// MayConfirm reports whether the relay has forgotten no roster change. Even one that takes itself for a follower
// may have voted in the writer's roster, and have agreed to its end.
func (c *Copy) MayConfirm() bool { return !c.relay.facts.Withheld && !c.relay.facts.Recovering }

// Confirms reports whether a write that the copy has just synced counts for a roster's quorum. MayConfirm must have held as it began.
// A later roster's does, since the records stay when this relay catches up.
func (c *Copy) Confirms(serial uint64) bool { return serial >= c.relay.newest() }

// IsSettled reports whether the copy has no refill to do.
func (c *Copy) IsSettled() bool { return c.settled }

// Round changes whenever the copy must be settled anew.
func (c *Copy) Round() int { return c.round }

// Lives reports whether the copy has lost nothing since it gave a Condition with a Life.
func (c *Copy) Lives(life uint64) bool { return c.life == life }

// Lasting returns what the disk should have.
func (c *Copy) Lasting() Lasting {
	host.Assert(!c.lasting.Whole || c.lasting.Joins == 0, "a whole copy is no joiner")
	return c.lasting
}
