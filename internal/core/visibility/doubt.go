package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// quiet is less than lateness, so a region whose stamp was lost has been silent for longer. One that waits for the same stamp speaks twice in that time.
const quiet = 40 * time.Millisecond

// Heard notes that a message has come from a relay.
func (t *Table) Heard(from roster.RelayID) {
	if h := t.host; h.Roster.Votes(from) {
		t.heardAt[h.Roster.RegionOf(from)] = h.Now
	}
}

// doubted returns the voters that may be lost, if this one is about to speak past a step that others may have.
func (t *Table) doubted(until message.Milli) agreement.Voters {
	h := t.host
	var silent []roster.Region
	for region := range h.Roster.Regions() {
		if region != h.Self.Region && h.Now-t.heardAt[region] > quiet {
			silent = append(silent, region)
		}
	}
	overdue := func(a *attempt) bool {
		return a.latest() >= t.now()-silence && t.earliest(a, promised) < until && t.open(a) && t.settledFrom(a) > t.spoken
	}
	if len(silent) == 0 || !slices.ContainsFunc(t.attempts, overdue) {
		return 0
	}
	slices.SortStableFunc(silent, func(a, b roster.Region) int { return cmp.Compare(t.heardAt[a], t.heardAt[b]) })
	return t.words.Spare(silent)
}
