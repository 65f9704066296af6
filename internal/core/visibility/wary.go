package visibility

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Voters that each guessed whether a bid will be stored in time would differ, and a loss would then leave them tied.
// So its entry relay guesses for all, and a wary date has its bid echoed only once it is stored. A voter adds only what
// may have happened since: a region has fallen silent, or an earlier date from the entry's has lapsed.

// tryingDisks covers a copy's way to a region that has had none, a slow sync, and the news of that.
const tryingDisks = 500 * time.Millisecond

// isRisky makes that guess.
func (t *Table) isRisky(bid *auction.Bid) bool {
	h, p := t.host, t.planned()
	// A region that refuses to hold a pledge does not echo it, but once voters doubt a silent region, fewer echoes can win.
	if bid.Pledged && (h.Level < level.Facts || t.Silent() != 0 || h.Peers.ShortOfCPU(h.Now)) {
		return true
	}
	// After one region's loss it would need a slow disk, and be stored later than a request waits.
	return p.slow != 0 && ((p.live&^p.slow).Len() <= h.Roster.Majority() || h.Now < t.untriedUntil)
}

// DateBid dates a bid that this relay has found valid, and whose receipts from some regions should be everywhere after a wait.
// Doubtful is set if a second opinion may be late.
func (t *Table) DateBid(bid *auction.Bid, to roster.Regions, wait time.Duration, doubtful bool) message.Date {
	date := t.Date(to, wait)
	date.Wary = t.host.Level >= level.Facts && (doubtful || t.isRisky(bid))
	return date
}

func (t *Table) isWary(e expected) bool {
	if t.host.Level < level.Facts { // a date cannot say
		return e.unseconded || t.isRisky(e.bid)
	}
	return e.date.Wary
}
