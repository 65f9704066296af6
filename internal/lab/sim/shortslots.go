package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// No payload leaves once attestations are due, and drawn slots are shortened while links are not. So a
// timely block can come too late for its claim's journeys. Its delivery is still demanded, and the slot makes room.

// claimSlack covers a claim's syncs and jitter.
const claimSlack = 20 * ms

// lienExpiry returns for how long after a refill a slot's liens go to a quorum.
func (w *world) lienExpiry(slot auction.Slot) time.Duration {
	if w.rosterOf(slot).Level < level.Facts {
		return host.VoteExpiry
	}
	return host.KeptVoteLifetime + host.KeptVoteLifetime/20
}

// leaveTimeToClaim comes before a block is sent to a relay. In Gloas a block that misses the deadline goes on its votes.
func (w *world) leaveTimeToClaim(signed *block, to *relay) {
	if w.inGloas(signed.Slot) || !w.isFaithful(signed) || w.now >= w.lateAt(signed.Slot)-w.clockError() {
		return
	}
	needed := w.longestRoundTrip(only(to))
	if signed.bid.pledge != nil && w.now-w.pledging.refilledAt < w.lienExpiry(signed.Slot) {
		// Voters that have just started must be asked what was pledged, and take each lien to a quorum.
		needed = 2*needed + tableWrite*time.Duration(w.linkPercent)/100
	}
	w.leaveTime(signed.Slot, needed+claimSlack)
}

// leaveTime puts off a slot's attestations, if they are due within a span.
func (w *world) leaveTime(slot auction.Slot, span time.Duration) {
	if short := w.now + span - w.votesDueAt(slot); short > 0 {
		if w.extended == nil {
			w.extended = map[auction.Slot]time.Duration{}
		}
		w.extended[slot] += short
	}
}

func (w *world) longestRoundTrip(from group) (longest time.Duration) {
	for _, r := range w.list(from) {
		for _, other := range w.regions {
			longest = max(longest, time.Duration(kestrelRoundTrips[w.regions[r.Region].site][other.site]*w.linkPercent)*ms/100)
		}
	}
	return longest
}
