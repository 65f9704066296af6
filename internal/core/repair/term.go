package repair

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Term is all that repair needs to know of the rosters in hand.
type Term struct {
	// Roster is the one whose voters are to have every bid, and From its first slot.
	Roster *roster.Roster
	From   auction.Slot
	// Home names it, and Oldest the oldest roster that can still add bids. When either changes, no audit so far counts.
	Home, Oldest roster.Fingerprint
	Past         Past
	// Latest, if set, is the newest roster that is sure to take over. A relay that is left out of it may never retire its own, and must still be a source.
	Latest *roster.Roster
}

// Follow takes news of the rosters.
func (m *Machine) Follow(now time.Duration, term Term) {
	if term.Home == m.home && term.Oldest == m.oldest {
		m.latest = term.latest()
		m.SetPast(now, term.Past)
		return
	}
	next := New(now, Config{Self: m.self, Term: term, Incarnation: m.round + 1, Closed: m.closed, Width: m.width, WholeFrom: m.handOn(term.From)})
	next.heardAt, next.archived, next.poll.round = m.heardAt, m.archived, m.poll.round+1
	*m = *next
}

func (t Term) latest() *roster.Roster { return cmp.Or(t.Latest, t.Roster) }

// handOn returns the WholeFrom under another roster, whose first slot is given. A refill
// that ended since then was judged by a roster that was out of date, as a wiped relay's may be.
func (m *Machine) handOn(from auction.Slot) auction.Slot {
	if m.wholeFrom > 0 && m.wholeFrom >= from {
		return Refilling
	}
	return m.wholeFrom
}

func markOf(home, oldest roster.Fingerprint) uint64 {
	return (uint64(home) ^ bits.RotateLeft64(uint64(oldest), 1)) | 1
}
