package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

const (
	// maxFinishes is as many tries as a request can wait for.
	maxFinishes = 2
	// nearEnough is more than two relays differ by on a link, so that they cannot each leave a region to the other.
	nearEnough = 2 * time.Millisecond
	// leftPause is the time between tries for a bid that no request waits for.
	leftPause = 500 * time.Millisecond
)

// finishStranded has coordinators stand in for entry relays. A bid that voters have echoed may have won a date, and no other can be served
// for that. Its entry relay may be dead, and gives up on one that is beaten since. Its echoes may also have had lower bids called outbid.
func (r *Replicator) finishStranded() {
	for stranded := range r.stamps.Stranded {
		if !stranded.Lapsed && !r.node.Asked() { // no request waits, so its entry relay has the first try
			continue
		}
		if f := r.facts[stranded.ID]; f != nil && f.bid != nil && f.copy != nil && f.finishes.count < maxFinishes && r.Due(f.finishes.dueAt) {
			r.finish(f, stranded)
		}
	}
}

// finishLeft keeps trying for each auction's best firm bid that is held here, once its entry relay is lost or has given up.
// A relay that is cut off may have the receipts that this one lacks, and have called lower bids outbid. So it is wanted for as long as it could win.
func (r *Replicator) finishLeft() {
	for _, a := range r.window.Auctions() {
		var best *facts
		for _, f := range r.prospects[a.Key] {
			if f.copy != nil && !f.bid.Replaceable() && len(f.receipts) < r.Roster.Majority() && r.lags(f) && (best == nil || f.bid.Rank.Beats(&best.bid.Rank)) {
				best = f
			}
		}
		if best == nil || r.TooLate(a.Key.Slot) || !r.Due(max(best.firstAt, best.finishes.dueAt)+leftPause) {
			continue
		}
		if r.hasLost(best.date.Entry) || r.overdue(best.firstAt) {
			r.finish(best, visibility.Stranded{Date: best.date})
		}
	}
}

func (r *Replicator) hasLost(entry roster.RelayID) bool {
	return r.stamps.Silent().Has(r.Roster.RegionOf(entry)) || r.seemsDead(entry)
}

func (r *Replicator) finish(f *facts, stranded visibility.Stranded) {
	silent, held, entry := r.stamps.Silent(), f.receipts.Regions(), r.Roster.RegionOf(stranded.Date.Entry)
	n := need{tries: &f.finishes, bid: f.bid, order: new(*f.copy), asked: f.sentTo, lost: stranded.Lost || r.hasLost(stranded.Date.Entry)}
	n.sentAt, n.order.Staged, n.order.Date = max(n.sentAt, f.firstAt), false, &stranded.Date
	for region := range (r.allRegions() &^ held &^ silent &^ stranded.Awaited).All {
		// The first try is left to any holder that is nearer, but for the entry's own, whose links may be the fault.
		nearer := func(other roster.Region) bool {
			return r.Peers.OneWay(other, region)+nearEnough < r.Peers.OneWay(r.Self.Region, region)
		}
		if n.count > 0 || !slices.ContainsFunc(slices.Collect((held&^silent).Without(entry).All), nearer) {
			n.lacking = n.lacking.With(region)
		}
	}
	if asked, sent := r.copyFurther(n); sent {
		f.sentTo, r.Counts.Finishes = append(f.sentTo, asked.Relays()...), r.Counts.Finishes+uint64(len(asked))
		n.count++
		r.nextTry(n.tries, asked, n.order.NewBytes)
	}
}
