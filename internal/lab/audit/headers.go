package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// answered reports whether the relay named a winner or said that there is none.
func answered(ask *history.Ask) bool {
	return ask.Outcome == history.OK || ask.Outcome == history.NoBid
}

// freshness checks each answer against the best bid acknowledged 400 ms before the request left.
func (a *auditor) freshness() {
	rule := a.rule("P2-fresh", safety)
	for _, asks := range inOrder(a.Asks, func(ask *history.Ask) history.Key { return ask.Key }) {
		acked := ladderOf(a.byAuction[asks[0].Key], func(b *history.Bid) (history.Time, bool) { return b.Answered, b.Outcome == history.OK })
		for _, ask := range asks {
			floor := acked.at(ask.Sent.Add(-staleness - a.skew))
			if floor == nil || !answered(ask) {
				continue
			}
			rule.Judged++
			if ask.Outcome == history.NoBid || ask.Served.CompareHeader(&floor.Rank) < 0 {
				a.breach(rule, &ask.Call, fmt.Sprintf("answered %s below a bid acknowledged %d ms earlier",
					ask.Outcome, ask.Sent.Sub(floor.Answered).Milliseconds()), floor, ask)
			}
		}
	}
}

// cutOff checks that a relay refuses once it has been cut off for 400 ms.
func (a *auditor) cutOff() {
	rule := a.rule("P2-cut-off", safety)
	for _, ask := range a.Asks {
		if a.net.cutOff(ask.Relay, span{ask.Sent.Add(-staleness), ask.Answered}) {
			rule.Judged++
			if answered(ask) {
				a.breach(rule, &ask.Call, "answered while cut off from the majority", ask)
			}
		}
	}
}

// parents checks that each header is that of a whole, valid bid for the slot and parent asked for.
func (a *auditor) parents() {
	rule := a.rule("P3-parent", safety)
	for _, ask := range a.Asks {
		if ask.Outcome != history.OK {
			continue
		}
		rule.Judged++
		if ask.ServedParent != ask.Parent {
			a.breach(rule, &ask.Call, "served a header for another parent", ask)
		} else if !a.servable(offerOf(ask.Key, ask.Served), ask.Answered) {
			a.breach(rule, &ask.Call, "served a header that no whole, valid bid for this slot and parent had", ask)
		}
	}
}

// reorgs checks that no header is served for a parent that the relay's own
// feed has abandoned, or that most regions' feeds abandoned 400 ms earlier.
func (a *auditor) reorgs() {
	rule := a.rule("P3-abandoned", safety)
	for _, ask := range a.Asks {
		gone := func(region string, grace time.Duration) *history.ChainEvent {
			return a.feedSaid(region, ask.Key, span{ask.Sent.Add(-grace - a.feedDelay()), ask.Answered.Add(a.skew)}, history.Abandoned)
		}
		event := gone(a.net.regionOf[ask.Relay], 0)
		if event == nil {
			var events []*history.ChainEvent
			for _, region := range slices.Sorted(maps.Keys(a.net.regions)) {
				if e := gone(region, staleness); e != nil {
					events = append(events, e)
				}
			}
			if 2*len(events) <= len(a.net.regions) {
				continue
			}
			event = events[0]
		}
		rule.Judged++
		if ask.Outcome == history.OK {
			a.breach(rule, &ask.Call, fmt.Sprintf("served a bid on a parent that %s's feed abandoned %d ms earlier",
				event.Region, ask.Sent.Sub(event.At).Milliseconds()), event, ask)
		}
	}
}

// falseReorgs checks that no parent is called abandoned after every feed has had it on the chain for 400 ms.
func (a *auditor) falseReorgs() {
	rule := a.rule("true-abandoned", safety)
	for _, ask := range a.Asks {
		if ask.Outcome != "abandoned_parent" || a.Run.OutsideChain {
			continue
		}
		rule.Judged++
		if a.feedsWithOpen(ask.Key, span{ask.Sent.Add(-staleness - a.feedDelay()), ask.Answered.Add(a.skew)}) == len(a.net.regions) {
			a.breach(rule, &ask.Call, "called a parent abandoned that every feed had on the chain", ask)
		}
	}
}

// feedDelay bounds the time from a feed's event until its relays have read it.
func (a *auditor) feedDelay() time.Duration {
	return cmp.Or(a.Run.FeedDelay, 100*time.Millisecond) + a.skew
}

// feedsWithOpen counts the regions whose feeds had the auction open for the whole span.
func (a *auditor) feedsWithOpen(key history.Key, during span) (open int) {
	for region := range a.net.regions {
		if a.feedSaid(region, key, during, history.Opened, history.Revived) != nil {
			open++
		}
	}
	return open
}

// feedSaid returns the region's last word on the auction if it was of one of the kinds for the whole span.
func (a *auditor) feedSaid(region string, key history.Key, during span, kinds ...history.ChainEventKind) (last *history.ChainEvent) {
	for _, event := range a.byParent[key.Parent] {
		if event.At > during.to {
			break
		}
		if event.Region != region || event.Kind == history.Opened && event.Slot != key.Slot {
			continue
		}
		if !slices.Contains(kinds, event.Kind) {
			last = nil
		} else if event.At <= during.from {
			last = event
		}
	}
	return last
}

// agreement compares the relays that were asked for the same moment, or after the bidding.
func (a *auditor) agreement() {
	rules := map[history.AskKind]*Rule{
		history.Settled:  a.rule("P5-settled", safety),
		history.SameDate: a.rule("P5-same-moment", safety),
	}
	type round struct {
		history.Key
		kind   history.AskKind
		number int
	}
	for _, asks := range inOrder(a.Asks, func(ask *history.Ask) round { return round{ask.Key, ask.Kind, ask.Round} }) {
		rule := rules[asks[0].Kind]
		asks = slices.DeleteFunc(asks, func(ask *history.Ask) bool { return !answered(ask) })
		if rule == nil || len(asks) < 2 {
			continue
		}
		rule.Judged++
		camps := inOrder(asks, func(ask *history.Ask) history.Rank { return ask.Served })
		if len(camps) > 1 {
			slices.SortStableFunc(camps, func(x, y []*history.Ask) int { return len(y) - len(x) })
			most, odd := camps[0][0], camps[1][0]
			a.breach(rule, &odd.Call, fmt.Sprintf("%d of %d relays named another winner than the rest", len(asks)-len(camps[0]), len(asks)), most, odd)
		}
	}
}

// headerLatency takes the 99th percentile over the relays on the majority side.
func (a *auditor) headerLatency() {
	rule := a.rule("P5-200ms", liveness)
	asks := slices.DeleteFunc(slices.Clone(a.Asks), func(ask *history.Ask) bool {
		return ask.Outcome == history.NoAnswer && ask.Answered.Sub(ask.Sent) < headerDeadline ||
			!a.net.majoritySide(ask.Relay, span{ask.Sent, ask.Answered})
	})
	if rule.Judged = len(asks); rule.Judged == 0 {
		return
	}
	sortBy(asks, func(ask *history.Ask) history.Time { return ask.Answered - ask.Began() })
	p99 := asks[(len(asks)*99+99)/100-1]
	if a.HeaderP99 = p99.Answered.Sub(p99.Began()); a.HeaderP99 > headerDeadline {
		a.breach(rule, &p99.Call, fmt.Sprintf("the 99th percentile is %d ms", a.HeaderP99.Milliseconds()), p99)
	}
}
