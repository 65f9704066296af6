package audit

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// terms checks each answer alone against the terms and lists that may have bound its slot.
func (a *auditor) terms() {
	if len(a.Terms) == 0 && first(a.Bids, (*history.Bid).Unwanted) == nil {
		return
	}
	rule := a.rule("P8-terms", safety)
	explain := func(bid *history.Bid, call *history.Call, what string, fits func(t *history.Terms, untrusted, listed bool) bool) {
		rule.Judged++
		asked := slices.DeleteFunc(slices.Clone(a.Terms), func(t *history.Terms) bool { return !slices.Contains(t.Auctions, bid.Key) })
		for _, t := range mayBind(a, asked, func(t *history.Terms) history.Call { return t.Call }, bid.Slot, call.Answered) {
			for _, l := range mayBind(a, a.AddressLists, func(l *history.AddressList) history.Call { return l.Call }, bid.Slot, call.Answered) {
				for _, kept := range t.MayKeep(a.AddressLists, a.skew) {
					if fits(t, len(t.Trusted) > 0 && !slices.Contains(t.Trusted, bid.Builder), t.Filtered && slices.Contains(l.With(kept).Builders, bid.Builder)) {
						return
					}
				}
			}
		}
		a.breach(rule, call, what, bid)
	}
	for _, bid := range a.Bids {
		switch bid.Outcome {
		case history.OK:
			explain(bid, &bid.Call, "acknowledged a bid against its proposer's terms", func(_ *history.Terms, untrusted, listed bool) bool { return !untrusted && !listed })
		case history.UntrustedBuilder:
			explain(bid, &bid.Call, "refused a builder that the proposer allows", func(_ *history.Terms, untrusted, _ bool) bool { return untrusted })
		case history.ListedAddress:
			explain(bid, &bid.Call, "filtered a block that the proposer allows", func(_ *history.Terms, _, listed bool) bool { return listed })
		}
	}
	for _, ask := range a.Asks {
		if bids := a.byOffer[offerOf(ask.Key, ask.Served)]; ask.Outcome == history.OK && len(bids) > 0 {
			explain(bids[0], &ask.Call, "served a bid against its proposer's terms", func(t *history.Terms, untrusted, listed bool) bool {
				return !untrusted && !listed && (!t.SimulatedOnly || !bids[0].SecuredInvalid())
			})
		}
	}
}

// mayBind drops the changes that were refused, sent too late, or overtaken by one confirmed two slots ahead. The zero value stands for none.
func mayBind[T any](a *auditor, changes []*T, callOf func(*T) history.Call, slot uint64, by history.Time) (binding []*T) {
	var lastSure history.Time
	for _, change := range changes {
		if call := callOf(change); call.Outcome == history.OK && call.Answered.Add(a.skew+2*a.Run.SlotDuration) < a.Run.SlotStart(slot) {
			lastSure = max(lastSure, call.Sent)
		}
	}
	if lastSure == 0 {
		binding = append(binding, new(T))
	}
	for _, change := range changes {
		call := callOf(change)
		mayBeStored := call.Outcome == history.OK || call.Outcome == "unavailable"
		if call.Sent <= by.Add(a.skew) && (call.Outcome == history.NoAnswer || mayBeStored && call.Answered.Add(a.skew) >= lastSure) {
			binding = append(binding, change)
		}
	}
	return binding
}
