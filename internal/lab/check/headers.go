package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func fresh(x *evidence.Index, c *Check) {
	for _, ask := range evidence.Filter(x.Asks, evidence.Answered) {
		// The relay may have answered as soon as the request left, whatever its date.
		floor := x.Auction(ask.Key).Acknowledged.At(ask.Sent.Add(-evidence.Grace - x.Skew))
		switch {
		case floor == nil:
		case ask.Outcome == history.OK && ask.Served.CompareHeader(&floor.Rank) >= 0:
			c.pass()
		default:
			c.fail(ask.Slot, fmt.Sprintf("%s served %s, below a bid of %s wei acknowledged %v before the request",
				ask.Relay, answerOf(ask), floor.Value, between(floor.Answered, ask.Sent)), ask, floor)
		}
	}
}

func cutOffRefuses(x *evidence.Index, c *Check) {
	for _, ask := range x.Asks {
		conditions := x.Network.Throughout(ask.Sent.Add(-evidence.Grace), ask.Answered)
		switch {
		case !conditions.CutOff(ask.Relay):
		case evidence.Answered(ask):
			c.fail(ask.Slot, fmt.Sprintf("%s served %s after more than %v without a quorum", ask.Relay, answerOf(ask), evidence.Grace),
				append(conditions.Faults(), ask)...)
		default:
			c.pass()
		}
	}
}

func rightParent(x *evidence.Index, c *Check) {
	for _, ask := range x.Asks {
		switch {
		case ask.Outcome == history.BadAnswer:
			c.fail(ask.Slot, fmt.Sprintf("%s served a header that the client rejected: %s", ask.Relay, ask.Detail), ask)
		case ask.Outcome != history.OK:
		case ask.ServedParent == ask.Parent:
			c.pass()
		default:
			c.fail(ask.Slot, ask.Relay+" served a header on another parent than the one requested", ask)
		}
	}
}

func reallyOffered(x *evidence.Index, c *Check) {
	if len(x.Bids) == 0 {
		return // The builders were not recorded.
	}
	judge := func(shown history.Record, relay string, key history.Key, rank history.Rank, at history.Time) {
		if servable(x, key, rank, at) {
			c.pass()
			return
		}
		records := []history.Record{shown}
		if twins := x.Auction(key).WithBlock(rank.BlockHash); len(twins) > 0 {
			records = append(records, twins[0])
		}
		c.fail(key.Slot, relay+" named a winner that matches no valid bid sent for that parent by then", records...)
	}
	for _, ask := range x.Asks {
		if ask.Outcome == history.OK {
			judge(ask, ask.Relay, ask.Key, ask.Served, ask.Answered)
		}
	}
	for _, top := range x.Tops {
		// A frame may show no bid. With no excuses, that takes a bid that can be withdrawn.
		mayFall := func(b *history.Bid) bool { return evidence.Replaceable(b) || b.Secured }
		if top.BlockHash != (history.Hash{}) || x.NoExcuses && (top.Rank != history.Rank{} || !slices.ContainsFunc(x.Auction(top.Key).Bids, mayFall)) {
			judge(top, top.Relay, top.Key, top.Rank, top.At)
		}
	}
}

func abandonedRefused(x *evidence.Index, c *Check) {
	judge := func(request history.Record, call *history.Call, key history.Key, served bool) {
		proof := x.Chain.Abandonment(call, key, served)
		switch {
		case proof == nil:
		case call.Outcome == history.NoBid || call.Outcome.Decided():
			c.fail(key.Slot, fmt.Sprintf("%s answered %q for a parent that it knew to be abandoned", call.Relay, call.Outcome),
				append(proof, request)...)
		default:
			c.pass()
		}
	}
	for _, ask := range x.Asks {
		judge(ask, &ask.Call, ask.Key, ask.Outcome == history.OK)
	}
	for _, bid := range x.Bids {
		judge(bid, &bid.Call, bid.Key, false)
	}
}

func answerOf(ask *history.Ask) string {
	if ask.Outcome == history.NoBid {
		return "no bid"
	}
	return fmt.Sprintf("%s wei in block %.10s", ask.Served.Value, ask.Served.BlockHash)
}
