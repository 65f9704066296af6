package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// quiet spans two of the beats at which every region's words come.
	quiet = 4*Beat + 2*hop
	// lateBeat allows for a region's words to be gathered.
	lateBeat = Beat / 2
)

// listening is how a voter tells that a region may be lost.
type listening struct {
	// heardAt has the last message from each region's voters, and pushedAt the last that brought their words unasked.
	heardAt, pushedAt [roster.MaxRegions]time.Duration
	// beatingSince is since when words have been pushed, or Forever.
	beatingSince time.Duration
}

// Heard notes that a message has come from a relay.
func (t *Table) Heard(from roster.RelayID, m message.Message) {
	if h := t.host; h.Roster.Votes(from) {
		region := h.Roster.RegionOf(from)
		t.heardAt[region] = h.Now
		if _, pushed := m.(*message.Said); pushed {
			t.pushedAt[region] = h.Now
		}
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

// nextFrom returns by when another region should be heard from again. That is Forever unless words are pushed.
func (t *Table) nextFrom(region roster.Region) time.Duration {
	if t.beatingSince == host.Forever || region == t.host.Self.Region {
		return host.Forever
	}
	beats := 2 * Beat
	if t.planned().speakers.Has(region) {
		beats = Beat
	}
	return t.heardAt[region] + beats + lateBeat + 2*t.host.Peers.Queueing()
}

// AliveUntil returns when a region will have missed a beat, which is the first sign of its loss. That is Forever unless it pushes its words.
func (t *Table) AliveUntil(region roster.Region) time.Duration {
	if region == t.host.Self.Region || t.heardAt[region]-t.pushedAt[region] > quiet || t.host.HeldUpWithin(hop) || t.beatingSince == host.Forever {
		return host.Forever
	}
	return t.nextFrom(region) + t.jitter(region)
}

// reach returns how far ahead this voter may speak. Its word stands still from a region's missed beat until that is heard or doubted.
// It might otherwise pass a bid whose news was lost with that region, and tie with the voters that had it.
func (t *Table) reach() time.Duration {
	p, late := t.planned(), time.Duration(0)
	for region := range (p.live &^ t.Silent()).All {
		late = max(late, t.host.Now-t.nextFrom(region))
	}
	return max(p.leadAt(p.lead, t.host.NetworkTime)-t.missedBy()-late, -overdue.Time())
}

func (t *Table) isQuiet(region roster.Region) bool {
	return t.host.Now-t.heardAt[region] > quiet+t.jitter(region)+2*t.host.Peers.Queueing()
}

func (t *Table) jitter(region roster.Region) time.Duration {
	return min(t.host.Peers.Jitter(region), maxJitter)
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
		var jitter time.Duration
		for region := range t.planned().live.All {
			jitter = max(jitter, t.jitter(region))
		}
		spare = t.words.OrTrailing(spare, t.after(-t.host.Peers.Farthest()-2*Beat-jitter)-lateness)
		// So is one that has missed a beat which its neighbours kept. They stop for the same bids, and their words travel together.
		spare = t.words.OrLagging(spare, message.MilliOf(Beat+lateBeat+jitter))
	}
	return spare
}
