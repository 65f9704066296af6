package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	// headerLimit is the time within which 99% of header requests must be answered.
	headerLimit = 200 * time.Millisecond
	// clockMemory is how long network time may stay wrong after the clocks are put right.
	clockMemory = 4500 * time.Millisecond
)

// settledAgreement also convicts on a quiet round, but only a round after a burst is evidence that relays settle.
func settledAgreement(x *evidence.Index, c *Check) {
	judgeSettled(x, c, history.Probe)
	c.Judged = 0
	judgeSettled(x, c, history.Settled)
}

func judgeSettled(x *evidence.Index, c *Check, kind history.AskKind) {
	for _, round := range x.Rounds(kind) {
		round = evidence.Filter(round, evidence.Answered)
		bound := x.NoExcuses && kind == history.Settled // whatever became of the last bids
		if len(round) < 2 || !bound && !x.Settled(round) {
			continue
		}
		first, other := round[0], round.Dissenter()
		switch {
		case other == nil && first.Outcome == history.NoBid:
		case other == nil:
			c.pass()
		case bound || !mayDisagree(x, round):
			c.fail(first.Slot, fmt.Sprintf("after bidding had settled, %s served %s and %s served %s",
				first.Relay, answerOf(first), other.Relay, answerOf(other)), first, other)
		}
	}
}

// mayDisagree reports whether a clock was wrong, or the highest winner named was a
// bid left in doubt, which may have landed in the middle of the round.
func mayDisagree(x *evidence.Index, round evidence.Round) bool {
	highest := slices.MaxFunc(round, func(a, b *history.Ask) int { return a.Served.CompareHeader(&b.Served) })
	copies := x.Auction(highest.Key).Copies(highest.Served)
	if slices.ContainsFunc(copies, evidence.Acknowledged) {
		return false
	}
	_, to := round.Span()
	return slices.ContainsFunc(copies, evidence.InDoubt) ||
		len(copies) > 0 && clockExcuses(x, highest.Slot, copies[0].Sent, to)
}

func clockExcuses(x *evidence.Index, slot uint64, from, to history.Time) bool {
	return !x.NoExcuses && x.Network.During(slot, from, to).Has(history.ClockOffset)
}

// burstAgreement compares the answers to requests with one date. Refusals are for other rules to judge.
func burstAgreement(x *evidence.Index, c *Check) {
	var skewed []evidence.Round
	for _, round := range x.Rounds(history.SameDate) {
		round = evidence.Filter(round, func(ask *history.Ask) bool {
			return evidence.Answered(ask) && (x.NoExcuses || x.Chain.Live(&ask.Call, ask.Key))
		})
		if len(round) < 2 || round[0].Outcome == history.NoBid && round.Dissenter() == nil {
			continue
		}
		first, other := round[0], round.Dissenter()
		switch from, to := round.Span(); {
		case clockExcuses(x, first.Slot, from.Add(-clockMemory), to):
			if round = evidence.Filter(round, func(ask *history.Ask) bool { return x.AskExcuse(ask) == evidence.NoExcuse }); len(round) > 1 {
				skewed = append(skewed, round)
			}
		case other != nil:
			c.fail(first.Slot, fmt.Sprintf("for one date, %s served %s and %s served %s", first.Relay, answerOf(first), other.Relay, answerOf(other)), first, other)
		default:
			c.pass()
		}
	}
	// A history cannot show whether a wrong clock put network time out, but it seldom should.
	judged := c.Judged + len(skewed)
	if split := evidence.Filter(skewed, func(round evidence.Round) bool { return round.Dissenter() != nil }); len(split) > (len(skewed)+99)/100 {
		c.fail(split[0][0].Slot, fmt.Sprintf("relays named different winners for one date in %d of %d rounds with some clock wrong", len(split), len(skewed)),
			split[0][0], split[0].Dissenter())
	}
	c.Judged = judged
}

func answered(x *evidence.Index, c *Check) {
	owed := evidence.Filter(x.Asks, func(ask *history.Ask) bool { return x.Owed(ask) })
	failed := evidence.Filter(owed, func(ask *history.Ask) bool {
		return !evidence.Answered(ask) || ask.Answered.Sub(ask.Sent) > headerLimit
	})
	// One in each hundred or part of it may fail, but never all.
	if allowed := min((len(owed)+99)/100, len(owed)-1); len(failed) > 0 && len(failed) > allowed {
		var records []history.Record
		for _, ask := range failed[:min(len(failed), printedExamples)] {
			records = append(records, ask)
		}
		c.miss(failed[0].Slot, fmt.Sprintf("%d of %d header requests to majority-side relays were refused or took over %v",
			len(failed), len(owed), headerLimit), records...)
	}
	c.Judged = len(owed)
}

// prompt times every request on the majority side, from when it was due, however late in the slot and whatever its parent.
func prompt(x *evidence.Index, c *Check) {
	asks := evidence.InOrder(evidence.Filter(x.Asks, func(ask *history.Ask) bool {
		brokeOff := ask.Outcome == history.NoAnswer && ask.Answered.Sub(ask.Sent) < headerLimit
		return !brokeOff && onMajoritySide(x, &ask.Call)
	}), func(ask *history.Ask) history.Time { return ask.Answered - ask.Began() })
	if len(asks) == 0 {
		return
	}
	p99 := asks[(len(asks)*99+99)/100-1]
	if c.Note = fmt.Sprint("it is ", between(p99.Began(), p99.Answered)); p99.Answered.Sub(p99.Began()) > headerLimit {
		c.miss(p99.Slot, "this request is at the 99th percentile", p99)
	}
	c.Judged = len(asks)
}

func onMajoritySide(x *evidence.Index, call *history.Call) bool {
	return x.Network.During(evidence.AnySlot, call.Sent, call.Answered).MajoritySide(call.Relay)
}
