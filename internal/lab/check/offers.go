package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// soundOffers judges each message. A stream's last is also the answer to an Ask, and is judged as of the stream's end.
func soundOffers(x *evidence.Index, c *Check) {
	for _, o := range x.Offers {
		switch floor := x.Auction(o.Key).Acknowledged.At(o.Since.Add(-evidence.Grace - x.Skew)); {
		case o.Flaw != "":
			c.fail(o.Slot, fmt.Sprintf("%s offered a bid that no proposer could take: %s", o.From, o.Flaw), o)
		case len(x.Bids) > 0 && !offered(x, o.Key, o.Served, o.At) && (o.Gossip != nil || !servable(x, o.Key, o.Served, o.At)):
			c.fail(o.Slot, o.From+" offered a bid that matches no valid one sent for that parent by then", o)
		case floor != nil && o.Served.CompareHeader(&floor.Rank) < 0:
			c.fail(o.Slot, fmt.Sprintf("%s streamed a bid below one acknowledged %v before the request", o.From, between(floor.Answered, o.Since)), o, floor)
		default:
			c.pass()
		}
	}
}

func gossipLimit(x *evidence.Index, c *Check) {
	type topic struct {
		history.Key
		root history.Hash
	}
	gossiped := evidence.Filter(x.Offers, func(o *history.Offer) bool { return o.Gossip != nil })
	for _, offers := range evidence.GroupBy(gossiped, func(o *history.Offer) topic { return topic{o.Key, o.Gossip.ParentRoot} }) {
		bids := map[history.Rank]bool{}
		over := slices.IndexFunc(offers, func(o *history.Offer) bool {
			bids[o.Served] = true
			return len(bids) > o.Gossip.Limit
		})
		if over < 0 {
			c.pass()
		} else {
			c.fail(offers[over].Slot, fmt.Sprintf("relays gossiped %d bids on one parent, and the builder's limit was %d", len(bids), offers[over].Gossip.Limit), offers[over])
		}
	}
}
