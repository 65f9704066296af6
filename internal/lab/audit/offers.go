package audit

import (
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// offers checks the bids that were streamed or gossiped.
func (a *auditor) offers() {
	sound, limited := a.rule("P3-offer", safety), a.rule("gossip-limit", safety)
	type parent struct {
		history.Key
		root history.Hash
	}
	type posted struct {
		parent
		history.Rank
	}
	seen, count := map[posted]bool{}, map[parent]int{}
	for _, o := range a.Offers {
		call := &history.Call{Relay: o.From, Sent: o.At, Answered: o.At}
		better := first(a.byAuction[o.Key], func(b *history.Bid) bool {
			return b.Outcome == history.OK && b.Answered.Add(staleness+a.skew) <= o.Since && b.CompareHeader(&o.Served) > 0
		})
		switch sound.Judged++; {
		case o.Flaw != "":
			a.breach(sound, call, o.Flaw, o)
		case a.source(offerOf(o.Key, o.Served), o.At) == nil && (o.Gossip != nil || !a.servable(offerOf(o.Key, o.Served), o.At)):
			a.breach(sound, call, "offered what no whole, valid bid for this slot and parent had", o)
		case better != nil:
			a.breach(sound, call, "streamed a stale bid", better, o)
		}
		if o.Gossip == nil {
			continue
		}
		limited.Judged++
		if p := (posted{parent{o.Key, o.Gossip.ParentRoot}, o.Served}); !seen[p] {
			seen[p] = true
			if count[p.parent]++; count[p.parent] > o.Gossip.Limit {
				a.breach(limited, call, fmt.Sprintf("gossiped more than the builder's %d bids", o.Gossip.Limit), o)
			}
		}
	}
}
