package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// These rules judge each relay apart, since among a whole network's requests
// one that serves nobody would pass as the odd failure.

// bestAcknowledged leaves it to another rule whether an answer of outbid was true.
func bestAcknowledged(x *evidence.Index, c *Check) {
	for _, a := range x.Auctions() {
		owed := evidence.Filter(a.Bids, func(bid *history.Bid) bool { return x.BidExcuse(bid) == evidence.NoExcuse })
		for _, atRelay := range evidence.GroupBy(owed, func(bid *history.Bid) string { return bid.Relay }) {
			best := slices.MaxFunc(atRelay, func(a, b *history.Bid) int { return a.Compare(&b.Rank) })
			if slices.ContainsFunc(a.Copies(best.Rank), func(bid *history.Bid) bool { return bid.Relay == best.Relay && evidence.Decided(bid) }) {
				c.pass()
			} else {
				c.miss(best.Slot, fmt.Sprintf("%s could reach a working quorum, but its best timely bid ended %q", best.Relay, best.Outcome), best)
			}
		}
	}
}

// keepsServing allows a relay a lone refusal, which the rule on all requests counts.
func keepsServing(x *evidence.Index, c *Check) {
	owed := evidence.Filter(x.Asks, func(ask *history.Ask) bool { return x.AskExcuse(ask) == evidence.NoExcuse })
	owed = evidence.InOrder(owed, func(ask *history.Ask) history.Time { return ask.Sent })
	for _, atRelay := range evidence.GroupBy(owed, func(ask *history.Ask) string { return ask.Relay }) {
		for i, ask := range atRelay[1:] {
			if before := atRelay[i]; evidence.Answered(before) || evidence.Answered(ask) || ask.Sent < before.Answered {
				c.pass()
			} else {
				c.miss(ask.Slot, ask.Relay+" could reach a working quorum, but refused two header requests in a row", before, ask)
			}
		}
	}
}
