package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// taken reports whether a bid had one of the answers that the API gives as 200 or 202.
func taken(b *history.Bid) bool {
	return b.Outcome == history.OK || b.Outcome == history.Outbid || b.Sequence != 0 && slices.Contains([]history.Outcome{"stored", "replaced", "not_needed"}, b.Outcome)
}

// replacements checks that no bid is served 400 ms after a later one of its builder was taken, and that only firm bids are gossiped.
func (a *auditor) replacements() {
	if !slices.ContainsFunc(a.Bids, func(b *history.Bid) bool { return b.Sequence != 0 }) {
		return
	}
	gone, firm := a.rule("P7-replaced", safety), a.rule("P7-gossip", safety)
	for _, ask := range a.Asks {
		if ask.Outcome == history.OK {
			a.notReplaced(gone, &ask.Call, offerOf(ask.Key, ask.Served), cmp.Or(ask.Date, ask.Sent), ask)
		}
	}
	for _, o := range a.Offers {
		call, served := &history.Call{Relay: o.From, Sent: o.At, Answered: o.At}, offerOf(o.Key, o.Served)
		if o.Gossip == nil {
			a.notReplaced(gone, call, served, o.Since, o)
		} else if firm.Judged++; first(a.byOffer[served], func(b *history.Bid) bool { return b.Sequence == 0 }) == nil {
			a.breach(firm, call, "gossiped a bid that was not firm", o)
		}
	}
}

// notReplaced demands some submission of an offer that still stood at a date.
func (a *auditor) notReplaced(rule *Rule, call *history.Call, served offer, date history.Time, shown history.Record) {
	var old, later *history.Bid
	rule.Judged++
	for _, bid := range a.byOffer[served] {
		if bid.Sent > call.Answered.Add(a.skew) {
			break
		}
		old, later = bid, first(a.byAuction[served.Key], func(b *history.Bid) bool {
			return b.Sequence > bid.Sequence && b.Builder == bid.Builder && b.Answered.Add(staleness+a.skew) <= date && taken(b)
		})
		if bid.Sequence == 0 || later == nil {
			return
		}
	}
	if later != nil {
		a.breach(rule, call, fmt.Sprintf("served a bid whose replacement was answered %d ms earlier", date.Sub(later.Answered).Milliseconds()), old, later, shown)
	}
}
