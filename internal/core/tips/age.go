package tips

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A tip outlasts its voter, so its word that a parent is on the chain counts only while it is known to be the latest.

const (
	// ageUnit lets an age fit in a byte, of which tooOld stands for any greater.
	ageUnit = 4 * time.Millisecond
	tooOld  = math.MaxUint8
	// always is the instant as of which a relay knows its own mind.
	always = -freshness.Never
)

// Fresh is how up to date a relay is.
type Fresh struct {
	// Region returns the instant as of which it has the tips of most of a region's voters.
	Region func(roster.Region) time.Duration
	// Since reports whether an instant is recent enough to go by.
	Since func(time.Duration) bool
}

// Ages tells a peer how long ago each tip was known to be its voter's latest.
func (t *Table) Ages(now time.Duration) []byte {
	ages := make([]byte, len(t.asOf))
	for i, voter := range t.roster.AllVoters() {
		ages[i] = byte(min((max(now-t.HeardAt(voter), 0)+ageUnit-1)/ageUnit, tooOld)) //nolint:gosec // it is bounded
	}
	return ages
}

// AdoptAges takes a peer's, once its tips have been merged.
func (t *Table) AdoptAges(ages []byte, writtenAfter time.Duration) {
	for i, age := range ages[:min(len(ages), len(t.asOf))] {
		if age != tooOld {
			t.asOf[i] = max(t.asOf[i], writtenAfter-time.Duration(age)*ageUnit)
		}
	}
}

// HeardAt returns an instant as of which this relay has all that a voter had.
func (t *Table) HeardAt(voter roster.RelayID) time.Duration {
	switch i, _ := slices.BinarySearch(t.roster.AllVoters(), voter); {
	case voter != t.self:
		return t.asOf[i]
	case t.speaks:
		return always
	}
	return freshness.Never
}

// VouchedAt returns the last instant at which some connected node is known to have had an auction's parent on its chain.
// The few that have it may be hung, so they do not count against a quorum that has another block in its place.
func (t *Table) VouchedAt(key auction.Key) time.Duration {
	if slices.Contains(t.left, key.Bare()) && t.tallyOf(key).left {
		return freshness.Never
	}
	if t.own.vouches(key) {
		return always
	}
	at, vouching := freshness.Never, t.tallyOf(key).vouching
	for i := range t.tips {
		if vouching&(1<<i) != 0 {
			at = max(at, t.asOf[i])
		}
	}
	return at
}

// IsStillGone reports whether connected nodes, this relay's or a quorum's, are known to be without a parent that has gone.
// A word from before a gap or a restart stops the parent from being served, but cannot show that it has not come back.
func (t *Table) IsStillGone(key auction.Key, fresh Fresh) bool {
	if t.own.witnesses(key) {
		return true
	}
	isHeard := func(tip *Tip) bool { return fresh.Since(t.HeardAt(tip.Voter)) }
	// Only an event tells of a withheld payload, so the voters that missed it go by those that did not.
	withheld := t.any(func(tip *Tip) bool {
		return tip.on(key).Stance == auction.Withheld && tip.witnesses(key) && isHeard(tip)
	}) &&
		!t.any(func(tip *Tip) bool { return tip.vouches(key) })
	return t.quorum(func(tip *Tip) bool {
		return (tip.witnesses(key) || withheld && tip.mayHaveMissed(key, true)) && isHeard(tip)
	})
}
