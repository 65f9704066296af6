// Package freshness tracks how up to date a relay can prove itself to be.
//
// A relay is fresh for a region as of an instant if it has everything that most
// of the region's voters had at that instant. Every acknowledged bid is known
// to most voters of most regions, so a relay that is fresh for most regions as
// of an instant has seen every bid acknowledged before it, or a better one.
//
// Instants are read from the relay's own monotonic clock, and travel as ages.
package freshness

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Never is earlier than any instant, and safe to add to and subtract from.
const Never = time.Duration(math.MinInt64 / 4)

// Limit is the promised 400 ms, less a margin for the rates of clocks.
const Limit = 395 * time.Millisecond

// Mark says that knowledge of the slots from From on is complete up to At.
type Mark struct {
	From auction.Slot
	At   time.Duration
	// VisibleBy is a network time by which all of that knowledge is visible in this relay's registers.
	VisibleBy time.Duration
}

// Report is a Mark in a form that means something on another relay's clock.
type Report struct {
	Region    roster.Region
	From      auction.Slot
	Age       time.Duration
	VisibleBy time.Duration
}

// Table holds a relay's freshness for every region. It only moves forward.
type Table struct {
	roster *roster.Roster
	oldest auction.Slot
	// marks has more than one entry for a region only while restarted voters
	// can vouch for new slots but not for old ones.
	marks [][]Mark
	// earlier has each region's latest marks that differ in VisibleBy, for as long as they could keep a relay fresh.
	earlier [][]Mark
	// replies has each voter's latest, by region and seat.
	replies [][]Mark
}

// NewTable returns a table that is fresh for nothing.
func NewTable(r *roster.Roster) *Table {
	t := &Table{roster: r, marks: make([][]Mark, r.Regions()), earlier: make([][]Mark, r.Regions())}
	for region := range r.Regions() {
		t.replies = append(t.replies, slices.Repeat([]Mark{{From: math.MaxUint64, At: Never}}, len(r.Voters(region))))
	}
	return t
}

// Advance merges a mark into a region's freshness.
func (t *Table) Advance(region roster.Region, mark Mark) {
	mark.From = max(mark.From, t.oldest)
	if t.Region(region, mark.From) >= mark.At {
		return
	}
	t.marks[region] = append(slices.DeleteFunc(t.marks[region], func(old Mark) bool {
		return max(old.From, t.oldest) >= mark.From && old.At <= mark.At
	}), mark)
	t.remember(region, mark)
}

func (t *Table) remember(region roster.Region, mark Mark) {
	t.earlier[region] = append(slices.DeleteFunc(t.earlier[region], func(old Mark) bool {
		return old.At < mark.At-Limit || old.At <= mark.At && old.From >= mark.From && old.VisibleBy >= mark.VisibleBy
	}), mark)
}

// Replied counts a relay's reply, which has been merged, if it is a voter's. Replies
// from most of a region's voters make it fresh, even if they cannot hear each other.
func (t *Table) Replied(from roster.RelayID, reply Mark) {
	region := t.roster.RegionOf(from)
	seat := slices.Index(t.roster.Voters(region), from)
	if replies := t.replies[region]; seat >= 0 && reply.At >= replies[seat].At && reply != replies[seat] {
		replies[seat] = reply
		t.Poll(region, replies)
	}
}

// Poll advances a region's freshness from the latest replies of its voters,
// each marked with the time at which it was asked for.
func (t *Table) Poll(region roster.Region, replies []Mark) {
	most := len(t.roster.Voters(region))/2 + 1
	for i, candidate := range replies {
		if slices.ContainsFunc(replies[:i], func(m Mark) bool { return m.From == candidate.From }) {
			continue
		}
		var room [roster.MaxVotersPerRegion]time.Duration
		times, visibleBy := room[:0], Never
		for _, reply := range replies {
			if reply.From <= candidate.From {
				times, visibleBy = append(times, reply.At), max(visibleBy, reply.VisibleBy)
			}
		}
		if len(times) >= most {
			t.Advance(region, Mark{From: candidate.From, At: NthLatest(times, most), VisibleBy: visibleBy})
		}
	}
}

// Adopt takes over a peer's freshness once its whole reply has been merged. The
// reply was written after it was asked for, so counting from then is safe.
func (t *Table) Adopt(reports []Report, askedAt time.Duration) { t.each(reports, askedAt, t.Advance) }

// AdoptForBids is for a reply of which only the bids were whole. It counts in ServesAsOf, and makes no relay fresh.
func (t *Table) AdoptForBids(reports []Report, askedAt time.Duration) {
	t.each(reports, askedAt, t.remember)
}

func (t *Table) each(reports []Report, askedAt time.Duration, take func(roster.Region, Mark)) {
	for _, report := range reports {
		if report.Region < t.roster.Regions() && report.Age >= 0 {
			take(report.Region, Mark{From: report.From, At: askedAt - report.Age, VisibleBy: report.VisibleBy})
		}
	}
}

// Within reports whether a peer was fresh for a slot, to within an age, in most regions.
func (t *Table) Within(reports []Report, slot auction.Slot, age time.Duration) bool {
	return t.roster.MostRegions(func(region roster.Region) bool {
		return slices.ContainsFunc(reports, func(r Report) bool { return r.Region == region && r.From <= slot && r.Age <= age })
	})
}

// Reports describes the table to a peer, for whom nothing that it lacks will be visible before a time.
func (t *Table) Reports(now, visibleFrom time.Duration) []Report {
	reports := make([]Report, 0, len(t.marks))
	for region := range t.roster.Regions() {
		for _, mark := range t.marks[region] {
			reports = append(reports, Report{Region: region, From: max(mark.From, t.oldest), Age: now - mark.At, VisibleBy: max(mark.VisibleBy, visibleFrom)})
		}
	}
	return reports
}

// Region returns the instant as of which a region is fresh for a slot.
func (t *Table) Region(region roster.Region, slot auction.Slot) time.Duration {
	at := Never
	for _, mark := range t.marks[region] {
		if max(mark.From, t.oldest) <= slot {
			at = max(at, mark.At)
		}
	}
	return at
}

// Majority returns the instant as of which most regions are fresh for a slot.
func (t *Table) Majority(slot auction.Slot) time.Duration {
	var room [roster.MaxRegions]time.Duration
	times := room[:0]
	for region := range t.roster.Regions() {
		times = append(times, t.Region(region, slot))
	}
	return NthLatest(times, t.roster.Majority())
}

// ServesAsOf reports whether the winner as of a moment is as good as any bid that was acknowledged before the
// limit. That may be so though a later winner's deadline has passed, which allows for the relay's worst staleness.
func (t *Table) ServesAsOf(slot auction.Slot, moment, now time.Duration) bool {
	return t.roster.MostRegions(func(region roster.Region) bool {
		return slices.ContainsFunc(t.earlier[region], func(m Mark) bool {
			return max(m.From, t.oldest) <= slot && m.VisibleBy <= moment && now-m.At < Limit
		})
	})
}

// Forget stops vouching for the slots before oldest, which the relay has dropped.
func (t *Table) Forget(oldest auction.Slot) { t.oldest = oldest }

// NthLatest sorts some instants, and returns the latest that n of them have reached.
func NthLatest(times []time.Duration, n int) time.Duration {
	slices.Sort(times)
	return times[len(times)-n]
}
