package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// maxFinishes is as many tries as a request can wait for.
	maxFinishes = 2
	// nearEnough is more than two relays differ by on a link, so that they cannot each leave a region to the other.
	nearEnough = 2 * time.Millisecond
)

// finishStranded has coordinators stand in for entry relays. A bid that voters have echoed may have won a date, and no other can be served
// for that. Its entry relay may be dead, and gives up on one that is beaten since. Its echoes may also have had lower bids called outbid.
func (r *Replicator) finishStranded() {
	for stranded := range r.stamps.Stranded {
		if !stranded.Lapsed && !r.node.Asked() { // no request waits, so its entry relay has the first try
			continue
		}
		f := r.facts[stranded.ID]
		if f == nil || f.bid == nil || f.copy == nil || f.finishes.count == maxFinishes || !r.Due(f.finishes.dueAt) {
			continue
		}
		silent, held, entry := r.stamps.Silent(), f.receipts.Regions(), r.Roster.RegionOf(stranded.Date.Entry)
		n := need{tries: &f.finishes, bid: f.bid, order: new(*f.copy), asked: f.sentTo, lost: stranded.Lost || silent.Has(entry) || r.seemsDead(stranded.Date.Entry)}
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
}
