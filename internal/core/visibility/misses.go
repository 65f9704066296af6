package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Dates and leads take half of a round trip for each way. Where news comes more slowly than it leaves, a voter would speak
// past bid after bid, and tie with the others whenever one is lost. So it gives up as much lead as that news keeps missing it by.

// misses has how far this voter's full lead had passed the dates of a region's last few bids when their news came.
type misses struct {
	by [3]time.Duration
	at time.Duration
}

// Announced notes the date that a bid was first sent with, as that news comes from its entry relay.
func (t *Table) Announced(date message.Date) {
	h := t.host
	entry, member := h.Roster.Member(date.Entry)
	// News that has waited for a core says nothing of its link, and a shorter lead would delay headers that are late already.
	if !member || h.HeldUpWithin(hop) || h.Peers.CoresFull(h.Now) {
		return
	}
	m := &t.misses[entry.Region]
	copy(m.by[:], m.by[1:])
	m.by[len(m.by)-1], m.at = h.NetworkTime+t.planned().lead-date.At.Time(), h.Now
}

// missedBy goes by the least of each region's, so that no lost packet or short stall counts.
func (t *Table) missedBy() (most time.Duration) {
	for region := range t.planned().live.All {
		if m := &t.misses[region]; t.host.Now-m.at < t.host.SlotDuration {
			most = max(most, slices.Min(m.by[:]))
		}
	}
	if most <= Beat { // news has until the next beat, and dates count on that
		return 0
	}
	return most
}
