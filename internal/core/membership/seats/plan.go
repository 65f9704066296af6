package seats

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// standing is what a voter has found out about a relay.
type standing struct {
	// quiet is set once it has missed a few calls, and gone once it has missed them for ReplaceAfter.
	quiet, gone bool
	// steady is set if it has been fit to vote for ReplaceAfter.
	steady bool
	// repaired is set if, as of its last reply, it had audited all of history and had nothing left to refill.
	repaired bool
}

// plan returns the seating that should follow a term's, or the zero value if that is as it should be.
func plan(t Term, of func(roster.RelayID) standing) roster.Seating {
	voters, someoneStandsDown := t.Seated.AllVoters(), false
	for _, region := range mostUrgentFirst(t.Seated, of) {
		chosen := choose(t, region, of)
		leaves := func(id roster.RelayID) bool { return t.Seated.RegionOf(id) == region && !slices.Contains(chosen, id) }
		next := append(without(voters, func(id roster.RelayID) bool { return t.Seated.RegionOf(id) == region }), chosen...)

		// Copies on a follower's disk are not served. So living voters stand down in one region
		// at a time, and only if all that they hold is held by others, of whom none is refilling.
		living := without(t.Seated.Voters(region), func(id roster.RelayID) bool { return !leaves(id) || of(id).gone })
		keeps := func(id roster.RelayID) bool {
			return slices.Contains(next, id) && !of(id).quiet && (len(living) == 0 || of(id).repaired)
		}
		if len(living) > 0 && someoneStandsDown ||
			slices.ContainsFunc(living, func(id roster.RelayID) bool { return !of(id).repaired }) ||
			!t.Seated.KeepsACopy(keeps) {
			continue
		}
		voters, someoneStandsDown = next, someoneStandsDown || len(living) > 0
	}
	if roster.SetOf(voters) == roster.SetOf(t.Seated.AllVoters()) {
		return roster.Seating{}
	}
	silent := without(t.Listed.AllVoters(), func(id roster.RelayID) bool {
		fellSilent := t.Seated.Votes(id) && of(id).gone || slices.Contains(t.Seating.Silent.IDs(), id)
		return slices.Contains(voters, id) || !fellSilent
	})
	return roster.Seating{Turn: t.Seating.Turn + 1, Voters: roster.SetOf(voters), Silent: roster.SetOf(silent), Rises: t.Seating.Rises}
}

// mostUrgentFirst puts the regions that have lost a voter before those that may have one back.
func mostUrgentFirst(seated *roster.Roster, of func(roster.RelayID) standing) (regions []roster.Region) {
	for region := range seated.Regions() {
		regions = append(regions, region)
	}
	prefer(regions, func(region roster.Region) bool {
		return seated.Count(region, func(id roster.RelayID) bool { return of(id).gone }) > 0
	})
	return regions
}

// choose returns the voters that a region should have: as many as the file gives it, or the
// largest odd number that it can find. Nobody loses a seat for being away a short while.
func choose(t Term, region roster.Region, of func(roster.RelayID) standing) []roster.RelayID {
	steady := func(id roster.RelayID) bool { return of(id).steady }
	fit := without(slices.Concat(t.Listed.Voters(region), t.Listed.Followers(region)), func(id roster.RelayID) bool {
		return !steady(id) && (!t.Seated.Votes(id) || of(id).gone)
	})
	prefer(fit, t.Listed.Votes, t.Seated.Votes)
	fit = fit[:min(len(fit), len(t.Listed.Voters(region)))]
	if len(fit)%2 == 0 && len(fit) > 0 {
		prefer(fit, t.Seated.Votes, steady)
		fit = fit[:len(fit)-1]
	}
	// A region that is out of reach, or has only just come back, keeps its seats as they are.
	if 2*len(without(fit, steady)) >= len(fit) {
		return t.Seated.Voters(region)
	}
	return fit
}

// prefer moves to the front the items that pass the first test, and breaks ties by the next.
func prefer[T any](items []T, tests ...func(T) bool) {
	rank := func(item T) (rank int) {
		for _, test := range tests {
			if rank *= 2; !test(item) {
				rank++
			}
		}
		return rank
	}
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(rank(a), rank(b)) })
}

func without(ids []roster.RelayID, drop func(roster.RelayID) bool) []roster.RelayID {
	return slices.DeleteFunc(slices.Clone(ids), drop)
}
