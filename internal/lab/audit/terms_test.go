package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func TestEachAnswerMustFitTermsThatMayHaveBoundItsSlot(t *testing.T) {
	const early, binding, racing = -30_000, -24_200, -20_000
	const usual, rival = 0, 2
	trusting := func(ms int, outcome history.Outcome, builder byte) history.Terms {
		return history.Terms{Call: call("a", ms, ms+100, outcome), Auctions: []history.Key{key}, Trusted: []history.PublicKey{{builder}}}
	}
	rivals := func(outcome history.Outcome) history.Bid {
		b := history.Bid{Call: call("b", -5000, -4900, outcome), Key: key, Rank: rank(9), Secured: true, Invalid: history.InvalidBlock}
		b.Builder = history.PublicKey{rival}
		return b
	}
	wary := history.Terms{Call: call("a", early, early, history.OK), Auctions: []history.Key{key}, Filtered: true, SimulatedOnly: true}
	list := history.AddressList{Call: wary.Call, Builders: []history.PublicKey{{rival}}}
	for name, c := range map[string]struct {
		records []history.Record
		broken  bool
	}{
		"kept":                  {[]history.Record{trusting(binding, history.OK, usual), rivals(history.UntrustedBuilder)}, false},
		"ignored":               {[]history.Record{trusting(binding, history.OK, rival)}, true},
		"too late to be sure":   {[]history.Record{trusting(racing, history.OK, rival)}, false},
		"undone by a failure":   {[]history.Record{trusting(early, "unavailable", usual), trusting(binding, history.OK, rival)}, true},
		"never asked for":       {[]history.Record{rivals(history.UntrustedBuilder)}, true},
		"filtered":              {[]history.Record{wary, list, rivals(history.ListedAddress)}, false},
		"filtered with no list": {[]history.Record{wary, rivals(history.ListedAddress)}, true},
		"served a pledge":       {[]history.Record{wary, rivals("simulation_failed"), ask("a", -4950, history.Probe, rank(9))}, true},
	} {
		h := sound()
		h.Add(c.records...)
		verdict, err := Judge(h)
		require.NoError(t, err)
		rule := first(verdict.Rules, func(r *Rule) bool { return r.Name == "P8-terms" })
		require.Equal(t, c.broken, len(rule.Breaches) > 0, name)
	}
}
