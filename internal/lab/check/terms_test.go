package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func TestOneSetOfTermsMustExplainAnAuction(t *testing.T) {
	const early, binding, racing, late = -30_000, -24_200, -20_000, -100
	const usual, rival = 1, 2
	trusting := func(at int, outcome history.Outcome, builder byte) history.Terms {
		return history.Terms{Call: ht.Call("a", at, at+100, outcome), Auctions: []history.Key{ht.Key}, Trusted: []history.PublicKey{{builder}}}
	}
	filtering := history.Terms{Call: ht.Call("a", early, early, ok), Auctions: []history.Key{ht.Key}, Filtered: true}
	signed := history.Terms{Call: ht.Call("a", early+1000, early+1100, ok), Auctions: filtering.Auctions, Filtered: true, Signed: true}
	listing := func(at int, builder byte) history.AddressList {
		return history.AddressList{Call: ht.Call("a", at, at+100, ok), Builders: []history.PublicKey{{builder}}}
	}
	rivals := func(outcome history.Outcome, value uint8) history.Bid {
		b := bid("b", -5000, outcome, value)
		b.Builder = history.PublicKey{rival}
		return b
	}
	untrusted, listed := rivals(history.UntrustedBuilder, 9), rivals(history.ListedAddress, 9)
	wary, pledged := history.Terms{Call: filtering.Call, Auctions: filtering.Auctions, SimulatedOnly: true}, rivals("simulation_failed", 9)
	pledged.Secured, pledged.Invalid = true, history.InvalidBlock
	for name, c := range map[string]struct {
		records    []history.Record
		violations int
	}{
		"kept":                         {[]history.Record{trusting(binding, ok, usual), untrusted}, 0},
		"ignored":                      {[]history.Record{trusting(binding, ok, rival)}, 1},
		"too late to be sure to bind":  {[]history.Record{trusting(racing, ok, rival)}, 0},
		"unconfirmed, and in force":    {[]history.Record{trusting(binding, history.NoAnswer, usual), untrusted}, 0},
		"refused, and in force":        {[]history.Record{trusting(binding, "unauthorized", usual), untrusted}, 1},
		"replaced, and in force":       {[]history.Record{trusting(early, ok, usual), trusting(binding, ok, rival)}, 1},
		"in force before it was sent":  {[]history.Record{trusting(late, ok, usual), untrusted}, 1},
		"never asked for":              {[]history.Record{untrusted}, 1},
		"in force at only some relays": {[]history.Record{trusting(racing, ok, usual), untrusted, rivals(ok, 8)}, 1},
		"served with no answer":        {[]history.Record{trusting(binding, ok, usual), rivals(history.NoAnswer, 9), probe("a", -4000, ok, 9)}, 1},
		"raised the bar":               {[]history.Record{trusting(binding, ok, usual), rivals(history.NoAnswer, 9), bid("a", -4000, history.Outbid, 8)}, 1},
		"kept from a pledge":           {[]history.Record{wary, pledged}, 0},
		"served a pledge":              {[]history.Record{wary, pledged, probe("a", -4990, ok, 9)}, 1},
		"filtered":                     {[]history.Record{filtering, listing(binding, rival), listed}, 0},
		"not filtered":                 {[]history.Record{filtering, listing(binding, usual)}, 1},
		"signed for a list":            {[]history.Record{signed, listing(early, rival), listing(binding, 3), listed}, 0},
		"signed, and hollowed out":     {[]history.Record{signed, listing(early, usual), listing(binding, 3)}, 1},
		"signed after a list had gone": {[]history.Record{signed, listing(early-1000, rival), listing(early, 3), listed}, 1},
		"filtered by an old list":      {[]history.Record{filtering, listing(early, rival), listing(binding, 3), listed}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := ht.Healthy()
			h.Add(c.records...)
			rule := check.Judge(h).Check("terms_kept")
			require.Equal(t, 1, rule.Judged)
			require.Equal(t, c.violations, rule.Violations)
		})
	}
}
