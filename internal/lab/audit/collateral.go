package audit

import (
	"cmp"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// servable reports whether an offer had left by a time, and was valid or within its builder's collateral.
func (a *auditor) servable(o offer, by history.Time) bool {
	return a.source(o, by) != nil || first(a.byOffer[o], func(b *history.Bid) bool { return b.SecuredInvalid() && b.Sent <= by.Add(a.skew) }) != nil
}

// withdrawals checks that no bid is served on collateral 400 ms after its builder was told that it had failed.
func (a *auditor) withdrawals() {
	if first(a.Bids, (*history.Bid).SecuredInvalid) == nil {
		return
	}
	rule := a.rule("P9-withdrawn", safety)
	for _, ask := range a.Asks {
		if ask.Outcome != history.OK {
			continue
		}
		rule.Judged++
		failed := first(a.byOffer[offerOf(ask.Key, ask.Served)], func(b *history.Bid) bool {
			return b.Outcome == "simulation_failed" && b.Answered.Add(staleness+a.skew) <= cmp.Or(ask.Date, ask.Sent)
		})
		if failed != nil {
			a.breach(rule, &ask.Call, "served a bid that had failed its simulation", failed, ask)
		}
	}
}
