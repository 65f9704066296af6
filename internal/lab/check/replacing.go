package check

import (
	"cmp"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// replacedGone judges a header by its date, or by when it was asked for if it has none.
func replacedGone(x *evidence.Index, c *Check) {
	judge := func(shown history.Record, relay string, key history.Key, served history.Rank, date, answered history.Time) {
		a := x.Auction(key)
		latest := a.LatestCopy(served, answered.Add(x.Skew))
		if latest == nil || latest.Sequence == 0 {
			return
		}
		if by := a.ReplacementOf(latest, date.Add(-evidence.Grace-x.Skew)); by != nil {
			c.fail(key.Slot, fmt.Sprintf("%s served a bid %v after its replacement was answered", relay, between(by.Answered, date)), shown, latest, by)
		} else {
			c.pass()
		}
	}
	for _, s := range showings(x) {
		judge(s.record, s.relay, s.key, s.rank, s.date, s.when)
	}
}

func storedStands(x *evidence.Index, c *Check) {
	for _, ask := range evidence.Filter(x.Asks, evidence.Answered) {
		for _, bid := range x.Auction(ask.Key).Unreplaced(ask.Answered.Add(x.Skew)) {
			switch {
			case bid.Outcome != history.Stored || bid.Answered > min(cmp.Or(ask.Date, ask.Sent), ask.Sent).Add(-evidence.Grace-x.Skew):
			case ask.Outcome == history.OK && ask.Served.CompareHeader(&bid.Rank) >= 0:
				c.pass()
			default:
				c.fail(ask.Slot, fmt.Sprintf("%s served %s, below a stored bid of %s wei that nothing had replaced", ask.Relay, answerOf(ask), bid.Value), ask, bid)
			}
		}
	}
}

func gossipIsFirm(x *evidence.Index, c *Check) {
	for _, o := range x.Offers {
		switch latest := x.Auction(o.Key).LatestCopy(o.Served, o.At.Add(x.Skew)); {
		case o.Gossip == nil || latest == nil:
		case latest.Sequence == 0:
			c.pass()
		default:
			c.fail(o.Slot, o.From+" gossiped a bid that can be replaced", o, latest)
		}
	}
}
