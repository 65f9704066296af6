package replicated

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// handoverPatience is how long a voter waits for the last roster's copies before the new one's will do.
const handoverPatience = 2 * time.Second

// refillPatience is how long a refill may take before the operator is told what it waits for.
const refillPatience = 3 * time.Second

var (
	errPartial  = errors.New("this voter's copy is still being refilled")
	errOutdated = errors.New("the peer knows of a later roster")
	errProposed = errors.New("this relay's roster is not in force yet")
)

// standing says whether a copy counts toward a quorum's answer.
//
// A read meets a write at a voter that took it, which proves nothing if that voter has forgotten.
// So a copy that is new, damaged or restored is not whole until it has been compared with whole
// copies that meet every quorum, or else with every voter's. That settles it. The roster
// must be the newest, and one of those voters knows if it is not. A whole copy is
// settled anew at each start, and when the voters change, as two rosters' quorums need not meet.
type standing struct {
	self  roster.RelayID
	group *Group
	// changed wakes the refill.
	changed wait.Signal

	mu   sync.Mutex
	view View
	// previous is the roster that made way at changedAt, until the copy is settled.
	previous  *roster.Roster
	changedAt time.Time
	gone      []roster.RelayID

	whole, settled bool
	// keptAll is set while the copy has lost nothing since it was opened.
	keptAll bool
	// joins is a roster under which the copy has lost nothing, as it began to fill before that took over.
	joins roster.Fingerprint
	// carries is the Serial of the last roster under which it was settled. It has all that earlier ones confirmed.
	carries uint64
	// partialSince is when the copy was last found not to be whole.
	partialSince time.Time
	// round tells apart the attempts to settle, and heard has whether each copy that this one has taken in was whole.
	round int
	heard map[roster.RelayID]bool
}

func (s *standing) start(view View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view, s.previous = view, view.Previous
}

func (s *standing) setView(view View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, voted := s.view, s.votes()
	s.view = view
	switch {
	case !before.Proposed && !before.Roster.SameQuorums(view.Roster):
		s.previous, s.changedAt = before.Roster, time.Now()
		s.unsettle()
	case before.Proposed && view.Previous != nil:
		s.previous, s.changedAt = view.Previous, time.Now()
		s.unsettle()
	case before.Proposed != view.Proposed || s.votes() && !voted:
		s.unsettle()
	}
}

func (s *standing) votes() bool { return s.view.Elect || s.view.Roster.Votes(s.self) }

func (s *standing) unsettle() {
	s.settled, s.round, s.heard = false, s.round+1, nil
	s.changed.Raise()
}

// forget notes that the copy may have lost what it once confirmed.
func (s *standing) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whole, s.keptAll, s.joins, s.carries, s.partialSince = false, false, 0, 0, time.Now()
	s.unsettle()
}

func (s *standing) waive(gone []roster.RelayID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gone = gone
}

// wanted returns the voters whose copies could help to settle this one.
func (s *standing) wanted() (voters []roster.RelayID, round int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.settled || s.view.Proposed || !s.votes() {
		return nil, s.round
	}
	voters = slices.Clone(s.view.Roster.AllVoters())
	if s.previous != nil {
		voters = slices.Compact(slices.Sorted(slices.Values(append(voters, s.previous.AllVoters()...))))
	}
	return slices.DeleteFunc(voters, func(id roster.RelayID) bool { return id == s.self || s.heard[id] }), s.round
}

func (s *standing) waitsFor() []roster.RelayID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.whole || s.view.Proposed || !s.view.Roster.Votes(s.self) || time.Since(s.partialSince) < refillPatience {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.view.Roster.AllVoters()), func(id roster.RelayID) bool {
		_, heard := s.heard[id]
		return heard || id == s.self || slices.Contains(s.gone, id)
	})
}

// spares reports whether this copy is up to date, and its roster gives a relay no seat.
func (s *standing) spares(relay roster.RelayID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.settled && s.whole && !s.inDoubt() && !s.view.Roster.Votes(relay) && (s.view.Previous == nil || !s.view.Previous.Votes(relay))
}

// tookIn notes that this copy has all that a peer's had at some time in a round.
// It refuses a peer with a later roster, under which this copy may have confirmed what it has forgotten.
func (s *standing) tookIn(round int, peer roster.RelayID, theirs condition) (counted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.whole && theirs.newest > s.view.Serial {
		return false
	}
	if round != s.round {
		return true
	}
	// No quorum counts on a follower, so it has nothing to have forgotten. A wiped relay's own roster could be out of date.
	if theirs.sparesAsker && !s.whole && !s.votes() && !s.view.Proposed {
		s.whole = true
		s.changed.Raise()
	}
	if s.settled {
		return true
	}
	if s.heard == nil {
		s.heard = map[roster.RelayID]bool{}
	}
	s.heard[peer] = s.heard[peer] || theirs.whole
	// A joiner lacks only what earlier rosters confirmed, and their voters may have gone.
	if theirs.whole && theirs.carries == s.view.Serial && s.isJoiner() && s.votes() {
		s.settle()
	}
	s.conclude()
	return true
}

// conclude settles the copy if it has heard enough. Nobody counts on a follower's, so one voter will do for that.
func (s *standing) conclude() {
	switch {
	case s.settled || s.view.Proposed:
	case !s.votes():
		s.settled = slices.ContainsFunc(s.view.Roster.AllVoters(), func(id roster.RelayID) bool { return s.heard[id] })
	case !s.whole && !s.isJoiner() && !s.covers(s.view.Roster): // the last roster's voters lack what was confirmed since
	case s.previous != nil && s.covers(s.previous), !s.handingOver() && s.covers(s.view.Roster):
		s.settle()
	}
}

func (s *standing) settle() {
	s.whole, s.settled, s.previous, s.carries = true, true, nil, s.view.Serial
	s.changed.Raise()
}

// isJoiner reports whether the copy is filling, but has every write that it confirmed under the roster in force.
func (s *standing) isJoiner() bool {
	s.noteAwaited()
	return !s.whole && !s.view.Proposed && s.joins != 0 && s.joins == s.view.Fingerprint
}

// noteAwaited lets no later roster take the place of the one in force.
func (s *standing) noteAwaited() {
	if awaited := roster.Fingerprint(s.group.awaited.Load()); s.keptAll && awaited != 0 && (s.joins == 0 || s.joins != s.view.Fingerprint) {
		s.joins = awaited
	}
}

// lasting is the part of a standing that is kept on disk.
type lasting struct {
	whole   bool
	joins   roster.Fingerprint
	carries uint64
}

func (s *standing) lasting() lasting {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noteAwaited(); s.whole {
		return lasting{whole: true, carries: s.carries}
	}
	return lasting{joins: s.joins}
}

// load takes in what a database says as it is opened. That stands only if nothing has cast doubt on the copy.
func (s *standing) load(found lasting) {
	s.mu.Lock()
	trusted := s.whole && !s.keptAll
	s.mu.Unlock()
	if !found.whole {
		s.forget()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if trusted {
		s.joins, s.carries = found.joins, found.carries
	}
}

func (s *standing) opened() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keptAll = true
}

func (s *standing) handingOver() bool {
	return s.previous != nil && time.Since(s.changedAt) < handoverPatience
}

// covers reports whether this copy has every write that a roster's quorum confirmed, and that any voter still has.
func (s *standing) covers(members *roster.Roster) bool {
	whole := func(id roster.RelayID) bool { return s.heard[id] || id == s.self && s.whole }
	unheard := func(id roster.RelayID) bool {
		_, heard := s.heard[id]
		return !heard && id != s.self && !slices.Contains(s.gone, id)
	}
	// If too few copies are whole, none of those voters need remember the roster that has the rest.
	return members.KeepsACopy(whole) || !s.inDoubt() && !slices.ContainsFunc(members.AllVoters(), unheard)
}

func (s *standing) isSettled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conclude()
	return s.settled
}

func (s *standing) isWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole
}

func (s *standing) current() (View, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view, s.round
}

// Roster returns the relays with which the table is shared.
func (t *Table) Roster() *roster.Roster {
	view, _ := t.standing.current()
	return view.Roster
}

// View returns all that is known of them.
func (t *Table) View() View {
	view, _ := t.standing.current()
	return view
}

// InForce is View, but fails unless the roster's voters make a quorum.
func (t *Table) InForce() (View, error) {
	view, _ := t.standing.current()
	if view.Proposed {
		return view, errProposed
	}
	return view, nil
}

// Counts fails unless this copy may answer for a voter in a quorum's read.
func (t *Table) Counts() error {
	s := &t.standing
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.whole || !s.settled && s.handingOver() || s.inDoubt() {
		return errPartial
	}
	return nil
}

// Vouch runs a read of this copy that is to count toward a quorum's answer.
func (t *Table) Vouch(read func() error) error {
	_, round := t.standing.current()
	if err := t.Counts(); err != nil {
		return err
	}
	err := read()
	if _, now := t.standing.current(); err == nil && now != round {
		return errPartial // the database may have been replaced under it
	}
	return err
}
