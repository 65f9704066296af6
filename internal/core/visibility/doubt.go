package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// quiet spans two of the beats at which every region's words come.
const quiet = 4*Beat + 2*hop

// listening is how a voter tells that a region may be lost.
type listening struct {
	// heardAt has the last message from each region's voters.
	heardAt [roster.MaxRegions]time.Duration
	// beatingSince is since when words have been pushed, or Forever.
	beatingSince time.Duration
}

// Heard notes that a message has come from a relay.
func (t *Table) Heard(from roster.RelayID) {
	if h := t.host; h.Roster.Votes(from) {
		t.heardAt[h.Roster.RegionOf(from)] = h.Now
	}
}

// Beating says since when words have been pushed, which is Forever if they are not.
func (t *Table) Beating(since time.Duration) { t.beatingSince = since }

// Silent returns the other regions that seem lost. While words are pushed that shows within a few beats.
func (t *Table) Silent() roster.Regions {
	h := t.host
	silent := (1<<h.Roster.Regions() - 1) &^ t.planned().live
	if !h.HeldUpWithin(hop) { // their words may lie unread
		for region := range h.Roster.Regions() {
			if h.Now-quiet-h.Peers.RoundTrip(region) > t.beatingSince && t.isQuiet(region) {
				silent = silent.With(region)
			}
		}
	}
	return silent.Without(h.Self.Region)
}

func (t *Table) isQuiet(region roster.Region) bool {
	return t.host.Now-t.heardAt[region] > quiet+2*t.host.Peers.Queueing()
}

// doubted returns the voters that may be lost. One that is about to speak past a bid that others may echo goes by less.
func (t *Table) doubted(passing bool) agreement.Voters {
	lost := t.Silent()
	for region := range t.host.Roster.Regions() {
		if passing && region != t.host.Self.Region && t.isQuiet(region) {
			lost = lost.With(region)
		}
	}
	var spare agreement.Voters
	if lost != 0 {
		spare = t.words.Spare(slices.SortedStableFunc(lost.All, func(a, b roster.Region) int { return cmp.Compare(t.heardAt[a], t.heardAt[b]) }))
	}
	// A pushed word that is further behind than any bid can hold it is a lost voter's.
	if passing && t.host.Now-quiet-2*t.host.Peers.Farthest() > t.beatingSince {
		spare = t.words.OrTrailing(spare, t.after(-t.host.Peers.Farthest()-2*Beat)-lateness)
	}
	return spare
}
