package report

import (
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// A proposer chooses as its slot starts, or up to choosingTime later. Each moment in between counts alike.
const choosingTime, choosingStep = 600 * time.Millisecond, 10 * time.Millisecond

// Gossip is what a proposer that lists no builder had to choose from, in the slots that had a gossiped bid.
type Gossip struct {
	Slots int `json:"slots"`
	// Bids counts those that the gossip network passed on.
	Bids int `json:"bids"`
	// Age is how long ago its builder had sent the best bid that the proposer had.
	Age Latency `json:"age_ms"`
	// Share is that bid's mean share of the best that had been sent by then. A moment with no bid counts as 0.
	Share float64 `json:"value_share"`
	// ShareAtStart is Share as the slot starts, and DelayedShare is against the best of valueDelay before, as for a header.
	ShareAtStart float64 `json:"value_share_at_start"`
	DelayedShare float64 `json:"delayed_value_share"`
}

func gossip(x *evidence.Index) *Gossip {
	var g Gossip
	var ages timings
	var all, atStart, delayed mean
	passed := evidence.Filter(x.Offers, func(o *history.Offer) bool { return o.Gossip != nil && o.Flaw == "" && o.Gossip.Ignored == "" })
	inOrder := evidence.InOrder(passed, func(o *history.Offer) history.Time { return o.At })
	for _, offers := range evidence.GroupBy(inOrder, func(o *history.Offer) uint64 { return o.Slot }) {
		key := offers[len(offers)-1].Key // a reorg leaves the earlier ones useless
		a := x.Auction(key)
		best := contenders(x, a)
		if best.Top() == nil {
			continue
		}
		g.Slots, g.Bids = g.Slots+1, g.Bids+len(offers)
		for into := time.Duration(0); into <= choosingTime; into += choosingStep {
			now := x.Run.SlotStart(key.Slot).Add(into)
			var had history.Rank
			for _, o := range offers {
				if o.Key == key && o.At.Add(history.GossipTime) <= now {
					had = o.Served
				}
			}
			if copies := a.Copies(had); len(copies) > 0 {
				ages.add(now.Sub(evidence.InOrder(copies, (*history.Bid).Began)[0].Began()), true)
			}
			all.addShare(had, best.At(now))
			delayed.addShare(had, best.At(now.Add(-valueDelay)))
			if into == 0 {
				atStart.addShare(had, best.At(now))
			}
		}
	}
	if all.n == 0 {
		return nil
	}
	g.Age, g.Share, g.ShareAtStart, g.DelayedShare = ages.summary(&x.Run), all.value(), atStart.value(), delayed.value()
	return &g
}

type mean struct{ sum, n float64 }

func (m *mean) addShare(had history.Rank, best *history.Bid) {
	if best != nil && best.Value != (history.Value{}) {
		m.sum, m.n = m.sum+min(had.Value.Float()/best.Value.Float(), 1), m.n+1
	}
}

func (m mean) value() float64 { return m.sum / max(m.n, 1) }

func (g *Gossip) summary(slots int) string {
	return fmt.Sprintf("Relays gossiped %d bids in %d of %d slots. In the first %v of those, the best that had reached the proposer was %.0f ms old at the median, and worth %.2f%% of the best sent (%.2f%% as the slot began).",
		g.Bids, g.Slots, slots, choosingTime, g.Age.P50, g.Share*100, g.ShareAtStart*100)
}
