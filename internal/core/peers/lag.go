package peers

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay's lag is how long work that comes at a random moment waits for it, which its timers show whether it has a role or not.
// Each voter tells a grade of its lag, and every role goes to those with the best. See journal/slow-voters.md.

const (
	// lagMemory spans a slot, so that a burst is part of every grade.
	lagMemory = 12 * time.Second
	// One long pause says little of the next moment, so it counts as longestLag, and for no longer.
	longestLag = 100 * time.Millisecond
	// An idle machine's timers are up to grain late. The best grade is for less than as much again, and each further one for twice the last.
	grain = time.Millisecond
)

type lag struct {
	mean, span, wokeAt time.Duration
	// grade is the one that peers are told, which was given for the auction of a slot.
	grade int
	slot  auction.Slot
}

// note weighs a timer's lateness by the time that it stands for, since a stalled relay has fewer timers.
func (l *lag) note(now, late time.Duration) {
	weight := min(max(now-l.wokeAt, 1), longestLag)
	l.wokeAt, l.span = now, min(l.span+weight, lagMemory)
	l.mean += (min(late, longestLag) - l.mean) * weight / l.span //nolint:durationcheck // divided by a third
}

// Regrade changes the grade once for each auction, since a new holder needs every piece of its slot again.
func (v *View) Regrade(slot auction.Slot) {
	if l := &v.lag; slot != l.slot {
		l.slot, l.grade = slot, min(bits.Len64(uint64(max(l.mean/grain-1, 0))), message.Strained-1) //nolint:gosec // not negative
	}
}

// grade returns a voter's, from zero for the quickest.
func (v *View) grade(voter roster.RelayID) int {
	region, seat := v.seat(voter)
	return v.regions[region].voters[seat].Grade()
}

// usualGrade returns the median of some voters'.
func (v *View) usualGrade(voters []roster.RelayID) int {
	var counts [message.Strained + 1]int
	for _, voter := range voters {
		counts[v.grade(voter)]++
	}
	grade := 0
	for seen := counts[0]; 2*seen < len(voters); seen += counts[grade] {
		grade++
	}
	return grade
}

// QuickestFirst sorts some of a region's voters by their grades, in place.
// If most are strained then the load is to blame, and moving it would only add to it.
func (v *View) QuickestFirst(voters []roster.RelayID) []roster.RelayID {
	if v.usualGrade(voters) < message.Strained {
		slices.SortStableFunc(voters, func(a, b roster.RelayID) int { return cmp.Compare(v.grade(a), v.grade(b)) })
	}
	return voters
}

// QuickVoters returns VotersUp, less those that are clearly slower than most. A role itself may cost its voter one grade, and does not move for that.
func (v *View) QuickVoters(region roster.Region, now time.Duration) []roster.RelayID {
	up := v.VotersUp(region, now)
	usual := v.usualGrade(up)
	worst := max(usual, min(usual+1, message.Strained-1))
	return slices.DeleteFunc(up, func(voter roster.RelayID) bool { return v.grade(voter) > worst })
}
